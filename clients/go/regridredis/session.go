package regridredis

import (
	"bytes"
	"crypto/rand"
	"slices"
	"strconv"
	"strings"
)

// A batch is written whole before its replies are read, so it must fit in the socket's buffers.
const maxBatch, maxBatchBytes = 1024, 64 << 10

// session turns one connection's commands into calls that any node can run, and keeps
// the state that a node would.
type session struct {
	// greeting sets a new connection up like this one. Each command has one of topics.
	greeting []command
	topics   []string
	// over is set if the connection should close once it owes no reply.
	over bool

	scripts      *scripts
	input        bytes.Buffer
	head         string    // the next whole command
	transaction  []command // MULTI and the steps so far
	guards       command   // the keys and stamps of WATCH
	watchRefused bool
	lanePrefix   string
}

func newSession(scripts *scripts) *session {
	return &session{scripts: scripts, lanePrefix: rand.Text()[:15]}
}

func (s *session) add(p []byte) {
	s.input.Write(p)
	if s.head == "" {
		s.head = nextValue(&s.input)
	}
}

func (s *session) idle() bool { return s.head == "" && s.input.Len() == 0 }

// subscribing reports whether the next command starts a subscription, whose replies come unasked.
func (s *session) subscribing() bool {
	name := wordsOf(s.head).lower(0)
	return name == "subscribe" || name == "ssubscribe" || name == "psubscribe"
}

// nextBatch returns the calls to send together. The last batch must be settled, since
// this one uses its lanes again.
func (s *session) nextBatch() (batch []*call) {
	for size := 0; s.head != "" && len(batch) < maxBatch; s.head = nextValue(&s.input) {
		size += len(s.head)
		if len(batch) > 0 && (size > maxBatchBytes || batch[len(batch)-1].endsBatch) {
			break
		}
		c := wordsOf(s.head)
		s.scripts.spellOut(c)
		batch = append(batch, s.translate(c))
	}
	s.identify(batch)
	return batch
}

// identify gives a read an id too if a write of its key follows, which it would
// otherwise see when sent again.
func (s *session) identify(batch []*call) {
	written, lane := map[string]bool{}, 0
	for _, c := range slices.Backward(batch) {
		if c.kind == write {
			written[c.key] = true
		}
		if c.kind != repeatable && written[c.key] && c.id == "" {
			c.identify(s.lanePrefix + strconv.Itoa(lane))
			lane++
		}
	}
}

func (s *session) translate(c command) *call {
	switch name := c.lower(0); {
	case name == "quit":
		s.over = true
	case name == "reset":
		s.endTransaction()
		return s.setUp(c, func() { s.greeting, s.topics = nil, nil })
	case s.transaction != nil:
		return s.queue(c)
	case name == "multi":
		s.transaction = []command{c}
	case name == "unwatch":
		s.endTransaction()
	case name == "watch":
		return s.watch(c)
	case name == "auth" || name == "hello" && len(c) > 1:
		return s.setUp(c, func() { s.remember(name, c) })
	case name == "client" && (c.lower(1) == "setname" || c.lower(1) == "setinfo"):
		return s.setUp(c, func() { s.remember(strings.Join(c[1:len(c)-1], " "), c) })
	default:
		return newCall(c)
	}
	return answered("+OK")
}

func (s *session) remember(topic string, c command) {
	if i := slices.Index(s.topics, topic); i >= 0 {
		s.greeting[i] = c
	} else {
		s.topics, s.greeting = append(s.topics, topic), append(s.greeting, c)
	}
}

func (s *session) setUp(c command, remember func()) *call {
	setting := newCall(c)
	setting.endsBatch = true
	setting.finish = func(reply string) string {
		if errorOf(reply) == "" {
			remember()
		}
		s.over = s.over || isRefusal(unmask(errorOf(reply)))
		return reply
	}
	return setting
}

// watch asks for a stamp, which unlike a WATCH outlives the connection.
func (s *session) watch(c command) *call {
	stamp := newCall(slices.Concat(command{"REG.STAMP"}, c[1:]))
	stamp.endsBatch = true
	stamp.finish = func(reply string) string {
		if errorOf(reply) != "" {
			s.watchRefused = true
			return reply
		}
		s.guards = append(s.guards, c.word(1), strings.Trim(reply, ":\r\n"))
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
	case s.watchRefused:
		return answered("-EXECABORT Transaction discarded because its WATCH was refused.")
	}
	return newTransaction(s.transaction, slices.Concat(c, s.guards))
}

func (s *session) endTransaction() { s.transaction, s.guards, s.watchRefused = nil, nil, false }
