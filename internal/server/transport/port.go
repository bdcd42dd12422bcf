package transport

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/engine/hub"
	"github.com/regrid/regrid/internal/server/engine/link/lane"
	"github.com/regrid/regrid/internal/server/scratch"
)

// maxTaken bounds the frames of one batch, but for the last read, so that a step is short.
const maxTaken = 256 << 10

var errBypassed = errors.New("silent, though the peer answers through another node")

// Handler hears what happens on links. *hub.Hub is one.
type Handler interface {
	Up(id engine.NodeID, incarnation, run uint64)
	Down(id engine.NodeID)
	// Receive must keep no reference to frame, but through hold. An error ends the link.
	Receive(from engine.NodeID, frame []byte, hold hub.Hold) error
}

// Port is the core's use of the links. Its methods belong to one goroutine at a time, but for Pending.
// They only move buffers: the Poller's workers read and write the sockets.
type Port struct {
	transport *Transport
	// Transport.mu guards news. hasNews says that there is some.
	news    []event
	hasNews atomic.Bool

	taken []event
	// announced lags Transport.links: it is what the Handler has been told, so that a frame
	// meant for an old link never enters a new one.
	announced map[engine.NodeID]*link
	// jams are those of the backlogged peers whose output a worker has tried to write.
	backlogged, jams []engine.NodeID
	// unposted are the sockets that have been sent something since Post.
	unposted []*poll.Socket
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
	// read is what a linkData event brings.
	read *read
}

// read is the whole frames that were read at one time, and a hub.Hold for them.
type read struct {
	link    *link
	frames  scratch.Buffer
	holders atomic.Int32
}

var spareReads = sync.Pool{New: func() any { return new(read) }}

func (r *read) Keep() { r.holders.Add(1) }

func (r *read) Release() {
	if r.holders.Add(-1) > 0 {
		return
	}
	l, size := r.link, int64(len(r.frames.Bytes))
	r.frames.Release()
	r.link = nil
	spareReads.Put(r)
	if before := l.undelivered.Add(-size) + size; before >= maxUndelivered {
		l.transport.config.Poller.Schedule(l.socket) // to read again
	}
}

// Port returns the core's.
func (t *Transport) Port() *Port { return &t.port }

// tell queues an event. The caller holds Transport.mu.
func (p *Port) tell(e event) {
	p.news = append(p.news, e)
	p.hasNews.Store(true)
}

// Pending reports whether Take has something.
func (p *Port) Pending() bool { return p.hasNews.Load() }

// Take sets a batch of what has happened on links aside for Deliver, and reports whether
// more is waiting. It is a call of its own so that the caller can read its clocks in between.
func (p *Port) Take() (more bool) {
	if !p.hasNews.Load() {
		return false
	}
	p.transport.mu.Lock()
	defer p.transport.mu.Unlock()
	count := 0
	for size := 0; count < len(p.news) && size < maxTaken; count++ {
		if r := p.news[count].read; r != nil {
			size += len(r.frames.Bytes)
		}
	}
	p.taken = append(p.taken, p.news[:count]...)
	p.news = slices.Delete(p.news, 0, count)
	p.hasNews.Store(len(p.news) > 0)
	return len(p.news) > 0
}

// Deliver passes the batch from Take to h.
func (p *Port) Deliver(h Handler) {
	for _, e := range p.taken {
		peer := e.link.peer
		switch e.kind {
		case linkUp:
			p.announced[peer.id] = e.link
			h.Up(peer.id, peer.incarnation, peer.run)
		case linkDown:
			delete(p.announced, peer.id)
			h.Down(peer.id)
		case linkData:
			p.deliver(e.link, e.read, h)
		}
	}
	clear(p.taken)
	p.taken = p.taken[:0]
}

func (p *Port) deliver(l *link, r *read, h Handler) {
	defer r.Release()
	l.told = l.reads.Load()
	if l.refused {
		return
	}
	_, err := cutFrames(r.frames.Bytes, func(f framed) error {
		if f.channel != 0 {
			return nil
		}
		return h.Receive(l.peer.id, f.frame(), r)
	})
	if err != nil {
		p.Refuse(l.peer.id, fmt.Errorf("bad frame: %w", err))
	}
}

// Refuse ends the link that the Handler knows. None of its later frames is delivered.
func (p *Port) Refuse(id engine.NodeID, cause error) {
	if l := p.announced[id]; l != nil {
		l.refused = true
		p.transport.end(l, cause)
	}
}

// Arriving yields the peers from which bytes have come since the last that were delivered or yielded.
func (p *Port) Arriving(yield func(id engine.NodeID) bool) {
	for id, l := range p.announced {
		if reads := l.reads.Load(); reads != l.told {
			l.told = reads
			if !yield(id) {
				return
			}
		}
	}
}

// Send queues a frame on the link that the Handler knows, or drops it if there is
// none. It keeps no reference to frame. Post must follow.
func (p *Port) Send(to engine.NodeID, frame []byte) {
	t, l := p.transport, p.announced[to]
	if l == nil {
		return
	}
	if err := l.send(frame); err != nil {
		t.end(l, err)
		return
	}
	if l.backlog.Load() >= lane.JamBacklog && !slices.Contains(p.backlogged, to) {
		p.backlogged = append(p.backlogged, to)
	}
	p.unposted = append(p.unposted, l.socket)
	t.sentFrames.Add(1)
}

// Post has the workers write what has been sent.
func (p *Port) Post() {
	if len(p.unposted) > 0 {
		p.transport.config.Poller.Schedule(p.unposted...)
		clear(p.unposted)
		p.unposted = p.unposted[:0]
	}
}

// Jams returns the peers for which much output awaits the kernel.
func (p *Port) Jams() []engine.NodeID {
	p.backlogged = slices.DeleteFunc(p.backlogged, func(id engine.NodeID) bool {
		return p.announced[id] == nil || p.announced[id].backlog.Load() < lane.JamBacklog
	})
	p.jams = p.jams[:0]
	for _, id := range p.backlogged {
		if p.announced[id].jammed() {
			p.jams = append(p.jams, id)
		}
	}
	return p.jams
}

// HangUp ends the link that the Handler knows, if there is one.
func (p *Port) HangUp(id engine.NodeID) {
	if l := p.announced[id]; l != nil {
		p.transport.end(l, errBypassed)
	}
}
