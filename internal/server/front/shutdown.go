package front

import (
	"context"
	"time"
)

// A client whose connection ends in the middle of a pipeline may send all of it again,
// writes that took effect included. So a shutdown ends each connection between pipelines.
// RESP does not mark where one ends, but a client that has sent all of one falls quiet
// until it has the last reply.
const (
	// quietTime is the silence after which a client is taken to have sent its whole pipeline.
	quietTime = 200 * time.Millisecond
	// drainTime is how long a connection is served in the hope that it falls quiet.
	drainTime = 500 * time.Millisecond
	// PipelineTime is how long a shutdown waits for the end of a pipeline of writes without ids.
	PipelineTime = 20 * time.Second
)

// phase is how far the server has come in shutting down.
type phase int32

const (
	serving  phase = iota
	draining       // each connection closes when it falls quiet
	closing        // input is dropped, unless it goes on with a pipeline that must not be repeated
	cutting        // all input is dropped
	stopped        // every connection is closed
)

// Shutdown stops accepting clients, and closes each connection at a moment when it
// awaits no reply. One that stays busy is soon read no further, and closed once all
// that was taken from it is answered. The backend and the workers must keep working
// until Shutdown returns. If ctx ends first, what is left is cut.
func (s *Server) Shutdown(ctx context.Context) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.beginClosing()
	s.enter(draining)
	defer time.AfterFunc(s.drainTime, func() { s.enter(closing) }).Stop()
	defer time.AfterFunc(s.drainTime+PipelineTime, func() { s.enter(cutting) }).Stop()
	stopCutting := context.AfterFunc(ctx, func() { s.enter(stopped) })
	s.open.Wait()
	inTime := stopCutting()
	s.enter(stopped)
	if !inTime {
		return ctx.Err()
	}
	return nil
}

func (s *Server) phase() phase { return phase(s.reached.Load()) }

// enter has every connection look at the new phase.
func (s *Server) enter(next phase) {
	for now := s.phase(); now < next; now = s.phase() {
		s.reached.CompareAndSwap(int32(now), int32(next))
	}
	s.wakeSessions()
}

// takesInput reports whether new commands are still run.
func (s *session) takesInput() bool {
	phase := s.server.phase()
	return !s.leaving && !s.drained && (phase < closing || phase == closing && s.unrepeatable)
}

// drain looks for the end of a pipeline that must not be repeated, and takes no input
// beyond it. A connection that many callers share may never fall quiet, so after
// drainTime it is enough that all its input has been run.
func (s *session) drain() {
	phase := s.server.phase()
	if !s.unrepeatable || !s.takesInput() || len(s.input) > 0 || s.transaction != nil || s.socket.Unread() > 0 {
		return
	}
	if left := s.heardAt + quietTime - s.worker.now; left > 0 && phase == draining {
		s.after(left, func() {})
	} else {
		s.drained = true
	}
}

// keepsLastReply reports whether the client must go on waiting, so that it begins no
// other pipeline before drain has seen this one end.
func (s *session) keepsLastReply() bool {
	return s.calls.length == 1 && s.server.phase() == draining && s.unrepeatable && s.takesInput() && !s.inputEnded
}

// expectsNothing reports whether the session should end once it owes no reply.
func (s *session) expectsNothing() bool {
	return !s.takesInput() || s.inputEnded || s.server.phase() == draining && !s.unrepeatable && len(s.input) == 0
}
