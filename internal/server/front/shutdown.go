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
	// drainTime is how long a busy connection is served if all its commands can be repeated.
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
// awaits no reply. One that stays busy is in the end read no further, and closed once all
// that it has begun is answered. The backend and the workers must keep working
// until Shutdown returns. If ctx ends first, what is left is cut.
func (s *Server) Shutdown(ctx context.Context) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.enter(draining) // This comes first, so that no datagram starts while its port drains.
	s.beginClosing()
	defer time.AfterFunc(s.drainTime, func() { s.enter(closing) }).Stop()
	defer time.AfterFunc(s.drainTime+s.pipelineTime, func() { s.enter(cutting) }).Stop()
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
	phase := s.phase()
	return s.stage == running && (phase < closing || phase == closing && s.unrepeatable)
}

// mayEndPipeline reports whether the connection is to close, and would be between pipelines of
// writes without ids if the client stayed silent from now on.
func (s *session) mayEndPipeline() bool {
	return s.unrepeatable && (s.withdrawn || s.phase() != serving) && s.takesInput() && s.hasBegunAll()
}

// hasBegunAll reports whether no command that has arrived has yet to start.
func (s *session) hasBegunAll() bool {
	return len(s.input) == 0 && !s.jam.pending() && !s.transaction.IsOpen() && !s.holdsCommand()
}

// drain takes no more input once such a connection has fallen quiet. Nothing less shows the end
// of a pipeline, since a node that is quicker than the link runs all its input after each packet.
func (s *session) drain() {
	if !s.mayEndPipeline() || s.socket.InputPending() {
		return
	}
	if left := s.heardAt + s.server.quietTime - s.worker.now; left > 0 {
		s.after(left, func() {})
	} else {
		s.reach(drained)
		s.sendReplies()
	}
}

// keepsLastReply reports whether the client must go on waiting, so that it begins no
// other pipeline before drain has seen this one end. One that sends a command at a time
// is between pipelines wherever it is cut, and might give up on a reply that is late.
func (s *session) keepsLastReply() bool {
	return s.calls.length == 1 && s.pipelines && s.mayEndPipeline() && !s.inputEnded
}

// expectsNothing reports whether the session should end once it owes no reply.
func (s *session) expectsNothing() bool {
	return !s.takesInput() || s.inputEnded || s.phase() == draining && !s.unrepeatable && len(s.input) == 0
}
