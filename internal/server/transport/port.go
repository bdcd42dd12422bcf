package transport

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/shard"
)

// maxTaken bounds the frames of one batch, but for the last read, so that a step is short.
const maxTaken = 256 << 10

var errBypassed = errors.New("silent, though the peer answers through another node")

// Handler hears what happens on links. *shard.Set is one.
type Handler interface {
	PeerUp(shard int, id engine.NodeID, incarnation, run uint64)
	PeerDown(shard int, id engine.NodeID)
	// Receive must keep no reference to frame. An error ends the link.
	Receive(channel int, from engine.NodeID, frame []byte) error
}

// Port is one shard's use of the links. It hears of every link, and gets the frames of the
// channels that the shard reads. Its methods belong to whoever steps that shard, one goroutine
// at a time. They only move buffers: the Poller's workers read and write the sockets.
type Port struct {
	transport *Transport
	shard     int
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

	_ [64]byte // Ports are used on different cores.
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
	// number orders the events of all ports.
	number uint64
	// read is what a linkData event brings, of which size bytes are for this port.
	read *read
	size int
}

// read is the whole frames that were read at one time. The last port to deliver its own releases them.
type read struct {
	frames  buffer
	readers atomic.Int32
}

// Port returns that of a shard.
func (t *Transport) Port(shard int) *Port { return &t.ports[shard] }

// tell queues an event. The caller holds Transport.mu.
func (p *Port) tell(e event) {
	p.transport.events++
	e.number = p.transport.events
	p.news = append(p.news, e)
	p.hasNews.Store(true)
}

// Pending reports whether Take or Jams may have something new.
func (p *Port) Pending() bool { return p.hasNews.Load() || len(p.backlogged) > 0 }

// Take sets a batch of what has happened on links aside for Deliver, and reports whether
// more is waiting. It is a call of its own so that the caller can read its clocks in between.
func (p *Port) Take() (more bool) { return p.TakeAfter(p) }

// TakeAfter is Take, but leaves whatever came later than something that another port has yet to take.
func (p *Port) TakeAfter(first *Port) (more bool) {
	if !p.hasNews.Load() {
		return false
	}
	p.transport.mu.Lock()
	defer p.transport.mu.Unlock()
	count := 0
	for size := 0; count < len(p.news) && size < maxTaken; count++ {
		if first != p && len(first.news) > 0 && first.news[0].number < p.news[count].number {
			break
		}
		size += p.news[count].size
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
			h.PeerUp(p.shard, peer.id, peer.incarnation, peer.run)
		case linkDown:
			delete(p.announced, peer.id)
			h.PeerDown(p.shard, peer.id)
		case linkData:
			p.deliver(e.link, e.read, h)
		}
	}
	clear(p.taken)
	p.taken = p.taken[:0]
}

func (p *Port) deliver(l *link, r *read, h Handler) {
	l.told[p.shard] = l.reads.Load()
	l.delivered[p.shard] = l.told[p.shard]
	_, err := cutFrames(r.frames.bytes, func(f framed) error {
		if shard.Reader(f.channel) != p.shard || l.rejected.Load() {
			return nil
		}
		return h.Receive(f.channel, l.peer.id, f.frame())
	})
	if err != nil {
		l.rejected.Store(true)
		l.transport.end(l, fmt.Errorf("bad frame: %w", err))
	}
	if r.readers.Add(-1) > 0 {
		return
	}
	size := int64(len(r.frames.bytes))
	r.frames.release()
	spareReads.Put(r)
	if before := l.undelivered.Add(-size) + size; before >= maxUndelivered {
		l.transport.config.Poller.Schedule(l.socket) // to read again
	}
}

// Arriving yields the peers from which bytes have come since the last that were delivered or yielded:
// the start of a frame, or frames for other shards. This shard's own may wait long behind either.
func (p *Port) Arriving(yield func(engine.NodeID) bool) {
	for id, l := range p.announced {
		if reads := l.reads.Load(); reads != l.told[p.shard] {
			l.told[p.shard] = reads
			if !yield(id) {
				return
			}
		}
	}
}

// Ahead returns the bytes that are known to lie between this shard's last frame from a peer that Arriving
// has yielded, and the end of its next.
func (p *Port) Ahead(id engine.NodeID) int {
	l := p.announced[id]
	return int(l.told[p.shard]-l.delivered[p.shard]) + int(l.missing.Load())
}

// Send queues a frame on the link that the Handler knows, or drops it if there is
// none. It keeps no reference to frame. Post must follow.
func (p *Port) Send(to engine.NodeID, channel int, frame []byte) {
	t, l := p.transport, p.announced[to]
	if l == nil {
		return
	}
	if err := l.send(channel, frame); err != nil {
		t.end(l, err)
		return
	}
	if l.backlog.Load() >= jamBacklog && !slices.Contains(p.backlogged, to) {
		p.backlogged = append(p.backlogged, to)
	}
	p.unposted = append(p.unposted, l.socket)
	t.sentFrames.Add(1)
}

// Post has the workers write what has been sent. If several ports send and then post, their
// frames for a peer leave in one write.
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
		return p.announced[id] == nil || p.announced[id].backlog.Load() < jamBacklog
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
