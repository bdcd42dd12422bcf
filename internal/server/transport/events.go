package transport

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/regrid/regrid/internal/server/engine"
)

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
}

// Take reads what the links have received, and sets it aside for Deliver with the
// news of links. It is a call of its own so that the caller can read its clocks in between.
func (t *Transport) Take() {
	// Reading comes first, so that a link's last frames precede its end.
	t.config.Poller.Turn()
	for _, e := range t.takeNews() {
		t.taken = append(t.taken, e)
		if e.kind == linkDown {
			e.link.socket.Abort()
			t.logEnd(e.link)
		} else if err := t.config.Poller.Add(e.link.socket, e.link); err != nil {
			e.link.fail(err)
		}
	}
}

func (t *Transport) takeNews() (news []event) {
	t.mu.Lock()
	defer t.mu.Unlock()
	news, t.news = t.news, nil
	return news
}

// logEnd leaves the writing to another goroutine, since a log can block.
func (t *Transport) logEnd(l *link) {
	// Silence is how every on-demand link ends, so it is no news.
	level := slog.LevelInfo
	if errors.Is(l.cause, errSilent) {
		level = slog.LevelDebug
	}
	t.workers.Go(func() {
		t.config.Log.Log(t.ctx, level, "peer link ended", "peer", hexID(l.peer.id), "addr", l.addr.String(), "cause", l.cause)
	})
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
			if err := e.link.deliver(func(frame []byte) error { return h.Receive(peer.id, frame) }); err != nil {
				e.link.fail(fmt.Errorf("bad frame: %w", err))
			}
		}
	}
	clear(t.taken)
	t.taken = t.taken[:0]
}
