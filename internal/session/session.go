package session

import (
	"cmp"
	"context"
	"io"
	"os"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/relay"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/wait"
)

// Library is what a session knows of a client in the same process.
type Library struct {
	// Entry is set for a cluster client. It gives the address of the one node that the client is to see, or "" if it needs Hub.Cluster for that.
	Entry func() string
	// Inherit is called for each pattern that is new to the session. It gives the versions of the keys that the
	// subscriber may have from an earlier connection, and whether that surely lacks none.
	Inherit func(pattern string) (versions map[string]uint64, whole bool)
	// Strict is set if deadlines are those of contexts. Otherwise the time starts anew with each reply.
	Strict bool
}

// Session is one connection of a Redis client. One goroutine calls Next and Close, and any other may call the rest.
type Session struct {
	hub *Hub
	// library is nil for a client behind a socket.
	library *Library
	// hungUp, if set, is asked before commands are sent.
	hungUp func() bool
	// life ends when no command may be sent any more, and patience when none may wait for a change.
	life, patience context.Context
	drain          context.CancelFunc
	// wake says that Next may have something to do.
	wake     chan struct{}
	deadline atomic.Pointer[time.Time]
	inbox    inbox

	// login is nil until it is needed. pipeline is then nil, or the closed one of the last login.
	credentials credentials
	login       *login
	pipeline    relay.Pipeline
	partings    uint64
	bars        relay.Bars
	// admitted is set once the nodes have taken that login.
	admitted atomic.Bool
	// lostLogin is set by failLogin.
	lostLogin bool

	profile       profile
	transaction   transaction
	batch         batch
	subscriptions subscriptions
	// farewell is set once the connection is to close. It is the error of each command that is still owed a reply.
	farewell string
	// messagesFirst lets messages and commands take turns.
	messagesFirst bool
}

// Open starts a session for a client behind a socket. It sends nothing once life has ended, or hungUp has reported true.
func (h *Hub) Open(life context.Context, hungUp func() bool) *Session {
	s := &Session{hub: h, hungUp: hungUp, life: life, wake: make(chan struct{}, 1), bars: h.relays.NewBars()}
	s.patience, s.drain = context.WithCancel(life)
	s.inbox.backlog, s.profile.id, s.batch.window = &h.Stats.Backlog, h.lastID.Add(1), firstWindow
	s.transaction.backlog = &h.Stats.Backlog
	s.deadline.Store(new(time.Time))
	return s
}

// OpenFor starts one for a library in this process, which has written all of a pipeline before it reads.
// It gets a subscription's messages one at a time, and errors between them.
func (h *Hub) OpenFor(life context.Context, library Library) *Session {
	s := h.Open(life, nil)
	s.library, s.inbox.answersBlanks = &library, true
	return s
}

// Write takes the client's bytes. It never waits, so its caller must heed HasRoom.
func (s *Session) Write(p []byte) {
	s.inbox.add(p)
	wait.Signal(s.wake)
}

// Backlog returns the bytes that have been written and not yet taken up, and whether the session can do nothing without more.
func (s *Session) Backlog() (size int, starved bool) { return s.inbox.level() }

// Received returns the position of the next byte to be written, and whether that will be within a command.
func (s *Session) Received() (end int64, midway bool) { return s.inbox.received() }

// Bars returns what keeps its writes behind its failed reads. For a client behind a socket, the caller must end those.
func (s *Session) Bars() relay.Bars { return s.bars }

// Answered returns the position of the first command whose reply Next has yet to give. Only the caller of Next may ask.
func (s *Session) Answered() int64 {
	if len(s.batch.commands) > 0 {
		return s.batch.commands[0].At
	}
	return s.inbox.front()
}

// SetDeadline sets when the commands that are owed get an error for their reply, and when Next stops waiting for one.
// With the zero time, each command has the Hub's timeout.
func (s *Session) SetDeadline(t time.Time) {
	s.deadline.Store(&t)
	wait.Signal(s.wake)
}

// Drain ends the session as soon as it owes nothing. A REG.WAIT or a pop that waits gets an error at once.
func (s *Session) Drain() { s.drain() }

// Next appends the next replies or messages, and waits if there are none. It fails with io.EOF once the connection
// is over, and with os.ErrDeadlineExceeded only if nothing is owed. The first never leaves a whole command without its reply.
func (s *Session) Next(dst []byte) ([]byte, error) {
	for start := len(dst); len(dst) == start; {
		head, err := s.inbox.peek()
		if s.messagesFirst = !s.messagesFirst; s.messagesFirst || head.words == nil || s.subscriptions.goFirst() {
			if dst = s.appendMessages(dst); len(dst) > start {
				break
			}
		}
		switch {
		case len(s.batch.commands) > 0:
			dst, err = s.send(s.life, dst, s.deadlineOf(request{cameAt: time.Now()})), nil
		case s.subscriptions.waiting() && (s.isLeaving() || s.life.Err() != nil):
			s.quit(errClosing)
			s.subscriptions.abandon(s.farewell)
		case s.subscriptions.waiting():
			err = s.await()
		case head.words != nil && s.isLeaving():
			dst, err = s.turnAwayRest(dst, head), nil
		case head.words != nil:
			dst, err = s.answer(dst, head), nil
		case err != nil && !s.isLeaving():
			s.quit(errClosing)
			dst, err = resp.AppendError(dst, "ERR "+err.Error()), nil
		case s.life.Err() != nil || s.Over():
			assert(head.words == nil && len(s.batch.commands) == 0 && !s.subscriptions.goFirst(), "no command is owed a reply as its connection ends")
			return dst, io.EOF
		case s.refusesUnfinished():
		default:
			err = s.await()
		}
		if err != nil {
			return dst, err
		}
	}
	return dst, nil
}

// errClosing has no code at which a library would send its pipeline again.
const errClosing = "ERR the connection is closing, so this command did not take effect"

// quit runs no more commands. At a bare end, a library would send those that have run again.
func (s *Session) quit(farewell string) { s.farewell = cmp.Or(s.farewell, farewell) }

func (s *Session) isLeaving() bool { return s.farewell != "" }

func (s *Session) turnAwayRest(dst []byte, head request) []byte {
	for start := len(dst); head.words != nil && len(dst) < start+maxBatchBytes; head, _ = s.inbox.peek() {
		s.inbox.take()
		dst = resp.AppendError(dst, unsent(head.words, s.farewell))
	}
	return dst
}

func assert(holds bool, what string) {
	if !holds {
		panic("session: it must hold that " + what)
	}
}

// Over reports whether Next would fail with io.EOF, unless more is written. Only the caller of Next may ask.
func (s *Session) Over() bool {
	if len(s.batch.commands) > 0 || s.subscriptions.goFirst() {
		return false
	}
	unread, _ := s.inbox.level()
	if s.isLeaving() { // A library writes the rest of a command that it has begun.
		head, malformed := s.inbox.peek()
		return head.words == nil && (unread == 0 || malformed != nil || s.library == nil)
	}
	if unread > 0 {
		return false
	}
	if s.transaction.open || len(s.transaction.guards) > 0 { // Some libraries would go on with it on their next connection.
		return false
	}
	return s.patience.Err() != nil || s.login != nil && s.login.isRetired() || s.bars.IsStuck()
}

// await returns when there may be more to do.
func (s *Session) await() error {
	deadline, ended := *s.deadline.Load(), s.patience.Done()
	if !deadline.IsZero() && !time.Now().Before(deadline) {
		return os.ErrDeadlineExceeded
	}
	if s.life.Err() != nil {
		return nil
	} else if s.patience.Err() != nil { // It is draining, and has part of a command or of a transaction.
		ended = s.life.Done()
	}
	if due := s.subscriptions.pongBy; !due.IsZero() && (deadline.IsZero() || due.Before(deadline)) {
		deadline = due
	}
	var retired <-chan struct{}
	if s.login != nil && !s.login.isRetired() {
		retired = s.login.retired
	}
	var expired <-chan time.Time
	if !deadline.IsZero() {
		expired = time.After(time.Until(deadline))
	}
	select {
	case <-s.wake:
	case <-expired:
	case <-ended:
	case <-retired:
	}
	return nil
}

// HasLostANode reports whether one has ended a connection since the session took its login, as they do when
// the password is retired. Only the caller of Next may ask.
func (s *Session) HasLostANode() bool {
	return s.login != nil && (s.login.relay.IsParting() || s.login.relay.Partings() != s.partings)
}

// Close follows the last Next and the last Write.
func (s *Session) Close() {
	s.drain()
	s.inbox.discard()
	s.transaction.end()
	s.endSubscriptions()
	s.become(credentials{}, nil)
}
