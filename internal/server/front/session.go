package front

import (
	"errors"
	"io"
	"net"
	"time"

	"github.com/regrid/regrid/internal/creds"
)

// socket is a *poll.Socket, except in the fuzz test.
type socket interface {
	Write(p []byte) (n int, full bool, err error)
	Held() int
	Watch(input, room bool) error
	CloseWrite()
	Close()
}

// session is one client's connection, and its poll.Handler. Its loop's lock guards it.
type session struct {
	loop   *loop
	socket socket
	id     uint64

	input []byte // received but not yet run
	need  int    // the length of input at which its first command may be whole

	arrivals arrivals
	demand   demand // what counts toward the loop's gauge

	calls      callQueue
	inFlight   int
	replyGuess int     // the likely size of the next reply from the backend
	unsent     int     // bytes of the answered calls and of the backlog
	backlog    []chunk // encoded replies that the socket has not taken
	held       int     // what counts toward the loop's heldBytes

	role  creds.Role
	resp3 bool
	// native is set while one of regrid's own commands runs.
	native bool
	dirty  bool
	// full is set from a short write until the socket is writable again.
	full bool
	// reading says that the socket is watched for input.
	reading bool

	// A session ends by stages, and may skip any of them.
	leaving    bool // no more commands are run
	inputEnded bool // the client sends no more
	lingering  bool // all replies are out, and the client has been told so
	closed     bool

	// While either of these is set, later commands wait.
	watch *watch
	job   *job

	transaction *transaction
	guard       *guard
	timer       *time.Timer
	addr        net.Addr
	profile     profile
}

func newSession(l *loop, id uint64, addr net.Addr, socket socket) *session {
	s := &session{loop: l, id: id, addr: addr, socket: socket, replyGuess: firstReplyGuess, reading: true}
	s.profile.connected = l.now
	l.sessions[id] = s
	s.logOut()
	s.touch()
	return s
}

// touch has the session settled at the end of this batch.
func (s *session) touch() {
	if !s.dirty {
		s.dirty = true
		s.loop.dirty = append(s.loop.dirty, s)
	}
}

// stalled reports whether the next command must wait. Each reason ends with an event
// of this session, so no other needs to wake it. As the loop's quotas fill, those
// who use them most wait sooner, which leaves room for the rest.
func (s *session) stalled() bool {
	l, expected := s.loop, s.inFlight*s.replyGuess
	return s.waitsForItself() || l.pacer.holds(s.inFlight, l.inFlight.used, l.gauge.deep) ||
		s.calls.length >= maxPipeline || s.inFlight >= busyPipeline && l.inFlight.halfSpent() ||
		expected >= maxExpectedBytes || expected >= busyExpectedBytes && l.expectedBytes.spent()
}

// waitsForItself reports whether the next command is held back by the client's own
// doing: by a slow command ahead of it, or by replies that it has not read. Such a
// wait counts toward no deadline.
func (s *session) waitsForItself() bool {
	return s.watch != nil || s.job != nil || s.unsent >= maxUnsentBytes ||
		s.full && (s.loop.heldBytes.halfSpent() || s.calls.length >= maxPipeline)
}

// settle sends the replies that are ready, runs the commands for which that makes
// room, and decides what to wait for.
func (s *session) settle() {
	for s.sendReplies(); s.hasCommand() && !s.stalled(); s.sendReplies() {
		s.run(s.input)
	}
	if s.job != nil {
		s.startJob()
	}
	if s.calls.length == 0 && !s.full && s.expectsNothing() {
		s.finish()
	}
	if !s.closed {
		s.account()
		s.updateWatch()
	}
	if !s.closed {
		s.noteWaiting()
	}
}

// expectsNothing reports whether the session should end once it owes no reply.
func (s *session) expectsNothing() bool {
	phase := s.loop.phase
	return s.leaving || s.inputEnded || phase >= closing || phase == draining && len(s.input) == 0
}

func (s *session) account() {
	held := cap(s.input) + s.unsent + s.socket.Held()
	if s.transaction != nil {
		held += s.transaction.bytes
	}
	s.loop.heldBytes.used += held - s.held
	s.held = held
}

func (s *session) updateWatch() {
	s.reading = !s.inputEnded && (len(s.input) < maxReadAhead || !s.stalled())
	if s.socket.Watch(s.reading, s.full) != nil {
		s.close()
	}
}

// Ended is called at the end of the input. The client may still await replies.
func (s *session) Ended(err error) {
	s.inputEnded = true
	if s.touch(); !errors.Is(err, io.EOF) {
		s.close()
	}
}

// leave drops all further input, and closes once the replies so far are out.
func (s *session) leave() {
	s.leaving, s.input, s.transaction = true, nil, nil
}

func (s *session) finish() {
	switch {
	case s.closed:
	case s.inputEnded:
		s.close()
	case !s.lingering:
		s.leave()
		s.lingering = true
		s.socket.CloseWrite()
		s.closeAfter(lingerTime)
	}
}

func (s *session) closeAfter(wait time.Duration) {
	s.stopTimer()
	s.timer = time.AfterFunc(wait, func() { s.loop.do(s.close) })
}

func (s *session) stopTimer() {
	if s.timer != nil {
		s.timer.Stop()
		s.timer = nil
	}
}

// close may be called again. Requests in flight still take effect, and their calls
// are left to the garbage collector.
func (s *session) close() {
	if s.closed {
		return
	}
	s.closed = true
	s.leave()
	s.stopTimer()
	s.cancelJob()
	for s.calls.length > 0 {
		s.calls.pop().next = nil // or one call in flight would keep all later ones
	}
	s.backlog = nil
	s.setDemand(demand{})
	s.socket.Close()
	s.loop.heldBytes.used -= s.held
	delete(s.loop.sessions, s.id)
	s.loop.server.leave()
}
