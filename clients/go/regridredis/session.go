package regridredis

import (
	"slices"
	"strings"
	"sync/atomic"
)

// A batch is written whole before its replies are read, so it must fit in the socket's buffers.
const maxBatch, maxBatchBytes = 1024, 64 << 10

// session turns one connection's commands into calls that any node can run, and keeps
// the state that a node would.
type session struct {
	inbox    *inbox
	nodes    *nodes
	greeting *greeting
	// entry is set for a cluster client. It gives the one node that the client is to see.
	entry func() string
	// over is set if the connection should close once it owes no reply.
	over bool
	// unread has what earlier batches have given up.
	unread unreadBatches

	// greeted is set from the first command that go-redis does not send by itself on a new connection.
	greeted bool
	// failure is that of go-redis's greeting or of the request for the catalog, while it is held for the caller's command.
	failure atomic.Pointer[string]

	// denied says whether the user lacks the right to EVAL, and to EVAL_RO, once that has been tried.
	denied map[string]bool

	transaction  []command // MULTI and the steps so far
	guards       command   // the keys and stamps of WATCH
	watchRefused atomic.Bool
}

// nextBatch returns the calls to send together. The last batch must be settled, since
// this one uses its lanes again.
func (s *session) nextBatch() (batch []*call) {
	size, end := 0, s.unread.advance(s.inbox.position())
	for c := s.inbox.peek(); c != nil && len(batch) < maxBatch; c = s.inbox.peek() {
		for _, word := range c {
			size += len(word)
		}
		alone := c.standsAlone()
		if len(batch) > 0 && (size > maxBatchBytes || alone || s.lacks(c) || s.mustTryRight(c)) {
			break
		}
		s.greeted = s.greeted || !c.greets(len(s.greeting.settings) == 0)
		if !s.denied[c.nameWithSource()] {
			s.nodes.scripts.spellOut(c)
		}
		batch = append(batch, s.translate(s.inbox.take()))
		if alone || s.inbox.position() >= end {
			break
		}
	}
	s.identify(batch)
	s.passOnFailure(batch)
	s.unread.stopWrites(batch)
	return batch
}

// lacks reports whether the catalog must be asked for before a command.
func (s *session) lacks(c command) bool { return s.held() == "" && s.nodes.catalog.lacks(c) }

// mustTryRight reports whether a right must be tried before a command is spelled out.
func (s *session) mustTryRight(c command) bool {
	_, tried := s.denied[c.nameWithSource()]
	return !tried && c.nameWithSource() != "" && s.held() == ""
}

func (s *session) held() string {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return ""
}

// passOnFailure spares a batch the wait that led to the held failure.
func (s *session) passOnFailure(batch []*call) {
	failure := s.held()
	if failure == "" {
		return
	}
	for _, c := range stillOpen(batch) {
		c.giveUp(failure)
	}
	if s.greeted && s.transaction == nil {
		s.failure.Store(nil)
	}
}

// identify gives out the lanes.
func (s *session) identify(batch []*call) {
	written, lane := keySet{}, 0
	for _, c := range slices.Backward(batch) {
		if c.kind == write {
			written.add(c)
		}
		switch {
		case c.id != "":
		case c.kind == write:
			lane++
			c.lane = lane
		case c.kind == read && c.isStep && len(c.keys) == 1 && written.meets(c):
			lane++
			c.spareLane = lane
		}
	}
}

func (s *session) translate(c command) *call {
	switch name := c.lower(0); {
	case name == "quit":
		s.over = true
	case name == "reset":
		s.endTransaction()
		return s.setUp(c)
	case s.transaction != nil:
		return s.queue(c)
	case name == "multi":
		s.transaction = []command{c}
	case name == "readonly" && !s.greeted: // which a node only confirms
	case name == "unwatch":
		s.endTransaction()
	case name == "watch":
		return s.watch(c)
	case name == "reg.wait":
		return s.nodes.catalog.newWait(c)
	case name == "script" && c.lower(1) == "exists":
		question := s.nodes.catalog.newCall(c)
		question.finish = func(reply string) string { return s.nodes.scripts.vouch(c[2:], reply) }
		return question
	case c.setsUp():
		return s.setUp(c)
	case s.entry != nil && c.asksForRoutes():
		return s.routes(c)
	default:
		return s.nodes.catalog.newCall(c)
	}
	return answered("+OK")
}

// setUp confirms a part of go-redis's greeting that has failed, and holds the failure. go-redis would give that to
// its caller without having shown the command, which may have an id. The link sends the greeting before all else.
func (s *session) setUp(c command) *call {
	setting, undo := s.nodes.catalog.newCall(c), s.greeting.note(c)
	setting.setsUp = true
	clear(s.denied)
	setting.finish = func(reply string) string {
		text := errorOf(reply)
		if !s.greeted && (hasCode(text, refused...) || hasCode(text, "WRONGPASS")) {
			s.failure.Store(&text)
			if c.lower(0) == "hello" {
				return "*2\r\n" + bulk("proto") + ":" + c.word(1) + "\r\n"
			}
			return "+OK\r\n"
		}
		if text != "" {
			undo()
		}
		s.over = s.over || hasCode(text, refused...)
		return reply
	}
	return setting
}

// watch asks for a stamp, which unlike a WATCH outlives the connection.
func (s *session) watch(c command) *call {
	keys := slices.Compact(slices.Clone(c[1:]))
	stamp := s.nodes.catalog.newCall(slices.Concat(command{"REG.STAMP"}, keys))
	stamp.finish = func(reply string) string {
		if errorOf(reply) != "" {
			s.watchRefused.Store(true)
			return reply
		}
		for i, number := range strings.Split(reply, ":")[1:] {
			s.guards = append(s.guards, keys.word(i), strings.TrimSpace(number))
		}
		return "+OK\r\n"
	}
	return stamp
}

func (s *session) queue(c command) *call {
	name := c.inner().lower(0)
	if name == "multi" {
		return answered("-ERR MULTI calls can not be nested")
	}
	if name != "exec" && name != "discard" {
		s.transaction = append(s.transaction, c)
		return answered("+QUEUED")
	}
	defer s.endTransaction()
	switch {
	case name == "discard":
		return answered("+OK")
	case s.watchRefused.Load():
		return answered("-EXECABORT Transaction discarded because its WATCH was refused.")
	}
	return s.nodes.catalog.newTransaction(s.transaction, slices.Concat(c, s.guards))
}

func (s *session) endTransaction() {
	s.transaction, s.guards = nil, nil
	s.watchRefused.Store(false)
}
