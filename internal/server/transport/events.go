package transport

import (
	"fmt"
	"slices"

	"github.com/regrid/regrid/internal/server/engine"
)

// maxTaken bounds the frames of one batch, but for the last read, so that a step is short.
const maxTaken = 256 << 10

// Handler hears what happens on links. *engine.Node is one.
type Handler interface {
	PeerUp(id engine.NodeID, incarnation, run uint64)
	PeerDown(id engine.NodeID)
	// Receive must keep no reference to frame. An error ends the link.
	Receive(from engine.NodeID, frame []byte) error
}

type eventKind uint8

const (
	linkUp eventKind = iota
	linkDown
	linkData
)

type event struct {
	kind eventKind
	link *link
	// frames are the whole ones that a linkData event brings.
	frames buffer
}

// Take sets a batch of what has happened on links aside for Deliver, and reports whether
// more is waiting. It is a call of its own so that the caller can read its clocks in between.
func (t *Transport) Take() (more bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	count := 0
	for size := 0; count < len(t.news) && size < maxTaken; count++ {
		size += len(t.news[count].frames.bytes)
	}
	t.taken = append(t.taken, t.news[:count]...)
	t.news = slices.Delete(t.news, 0, count)
	return len(t.news) > 0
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
			e.link.deliver(e.frames, h)
		}
	}
	clear(t.taken)
	t.taken = t.taken[:0]
}

func (l *link) deliver(frames buffer, h Handler) {
	defer frames.release()
	if l.rejected {
		return
	}
	_, err := cutFrames(frames.bytes, func(frame []byte) error { return h.Receive(l.peer.id, frame) })
	if err != nil {
		l.rejected = true
		l.transport.end(l, fmt.Errorf("bad frame: %w", err))
	}
	size := int64(len(frames.bytes))
	if before := l.undelivered.Add(-size) + size; before >= maxUndelivered {
		l.transport.config.Poller.Schedule(l.socket) // to read again
	}
}
