package transport

import (
	"slices"

	"github.com/regrid/regrid/internal/paxos"
)

// takeBytes bounds the frames in one batch, so that a catch-up cannot keep the
// core from its heartbeats. A single larger frame is a batch of its own.
const takeBytes = 2 << 20

// Handler hears what happens on links. *paxos.Node is one.
type Handler interface {
	PeerUp(id paxos.NodeID, incarnation, run uint64)
	PeerDown(id paxos.NodeID)
	// Receive must keep no reference to frame. An error ends the link.
	Receive(from paxos.NodeID, frame []byte) error
}

type eventKind uint8

const (
	linkUp eventKind = iota
	linkDown
	linkData
)

type event struct {
	kind  eventKind
	link  *link
	chunk chunk
}

func (t *Transport) post(l *link, c chunk) {
	t.receivedBytes.Add(uint64(len(c)))
	t.mu.Lock()
	if t.links[l.peer.id] == l {
		t.events = append(t.events, event{kind: linkData, link: l, chunk: c})
	}
	t.mu.Unlock()
	t.config.Notify()
}

// Take sets a batch aside for Deliver, and reports whether it left any events
// behind. It is a step of its own so that the caller can read its clocks in between.
func (t *Transport) Take() (more bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	count, size := 0, 0
	for ; count < len(t.events) && size < takeBytes; count++ {
		size += len(t.events[count].chunk)
	}
	t.taken = append(t.taken, t.events[:count]...)
	t.events = slices.Delete(t.events, 0, count)
	return len(t.events) > 0
}

// Deliver passes the batch from Take to h.
func (t *Transport) Deliver(h Handler) {
	for _, e := range t.taken {
		peer := e.link.peer
		switch e.kind {
		case linkUp:
			t.sessions[peer.id] = e.link
			h.PeerUp(peer.id, peer.incarnation, peer.run)
		case linkDown:
			delete(t.sessions, peer.id)
			h.PeerDown(peer.id)
		case linkData:
			e.link.deliver(e.chunk, h)
		}
	}
	clear(t.taken)
	t.taken = t.taken[:0]
}
