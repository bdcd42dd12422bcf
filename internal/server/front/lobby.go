package front

import (
	"container/list"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/regrid/regrid/internal/poll"
)

// New connections come in a few at a time. If a crowd shared the processors, each greeting would take so long
// that its client gave up, and the work would be for nothing. For the same reason the newest goes first: its
// client has the most patience left. See journal/crowds.md.

const (
	// plainTurns is how many connections without TLS may await their first visit by a worker.
	plainTurns = 64
	// A client that has hung up after a wait of leastPatience has gone. Sooner, it may only have finished sending.
	leastPatience = 250 * time.Millisecond
)

// lobby has the connections that await a turn.
type lobby struct {
	mu sync.Mutex
	// free is the number of turns that no one has.
	free    int
	waiting list.List // of *newcomer, oldest first
}

// newcomer is a connection that has been counted, and is no session yet.
type newcomer struct {
	*net.TCPConn
	raw      syscall.RawConn
	id       uint64
	port     Port
	accepted time.Time
	place    place
}

func (n *newcomer) peek() (input, hungUp bool) {
	_ = n.raw.Control(func(fd uintptr) { input, hungUp = poll.Peek(fd) }) // if it is closed, its next use says so
	return input, hungUp
}

func (n *newcomer) gaveUp() (hungUp bool) {
	if time.Since(n.accepted) > leastPatience {
		_, hungUp = n.peek()
	}
	return hungUp
}

// arrive gives n a turn, or a place. It also drops the oldest if it has gone, so that those who keep trying do not pile up.
func (s *Server) arrive(n *newcomer) {
	l := &s.lobby
	var gone *newcomer
	l.mu.Lock()
	if oldest := l.waiting.Front(); oldest != nil && oldest.Value.(*newcomer).gaveUp() {
		gone = l.waiting.Remove(oldest).(*newcomer)
	}
	if l.free > 0 {
		l.free--
		go s.letIn(n)
	} else {
		l.waiting.PushBack(n)
	}
	l.mu.Unlock()
	if gone != nil {
		s.drop(gone)
	}
}

// passTurn gives one that has ended to the newest who waits.
func (s *Server) passTurn() {
	l := &s.lobby
	l.mu.Lock()
	defer l.mu.Unlock()
	if newest := l.waiting.Back(); newest != nil {
		go s.letIn(l.waiting.Remove(newest).(*newcomer))
	} else {
		l.free++
	}
}

// letIn uses n's turn.
func (s *Server) letIn(n *newcomer) {
	switch {
	case n.gaveUp():
		s.passTurn()
		s.drop(n)
	case s.config.TLS != nil:
		s.admitTLS(n)
	case !s.attach(n, poll.Wrap(n.TCPConn, nil, nil)): // or else its session passes the turn
		s.passTurn()
	}
}

func (s *Server) drop(n *newcomer) {
	if s.config.TLS != nil {
		s.returnFootprint(awaitingFootprint)
	}
	s.places.leave(&n.place)
	n.Close()
	s.rejected.Add(1)
	s.leave()
}
