package hub

import (
	"time"

	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/link/liveness"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file is what a shard is told, and in which order: a link's beginning before its first
// frame, and its end before the next link.

// Input is one thing that has happened on the links.
type Input struct {
	Kind InputKind
	// From is set for all kinds but Sign. The rest is set for Messages.
	frame.Inbound
	// Count is how many messages it has. They are the next so many of those that came with the inputs.
	Count int
	// Event and Incarnation are set for Link.
	Event       liveness.EventKind
	Incarnation uint64

	from quorum.NodeID
	// serial is that of a link which begins.
	serial    uint64
	flags     frame.Flags
	arrivedAt time.Duration
	// batch, unless nil, awaits the shard's tally of these messages.
	batch *batch
	hold  Hold
}

// InputKind says what an Input is.
type InputKind byte

const (
	// Messages are those of one frame for this shard, up to the end of a batch.
	Messages InputKind = iota
	// Link is a change in how a peer is heard.
	Link
	// Health says that a peer may have become fit or unfit to own slots.
	Health
	// Lost says that a peer has been declared lost. Its link has ended.
	Lost
	// Sign says that a peer has contradicted the Notes.
	Sign
	// flagsOnly concerns the port alone.
	flagsOnly
)

// Hold keeps the memory of a frame from being used again, from each Keep until its Release.
type Hold interface {
	Keep()
	Release()
}

// queue is a shard's inputs. The hub fills one while the shard reads another.
type queue struct {
	inputs   []Input
	messages [][]byte
	// own holds the bytes of the messages that the node has sent to itself.
	own []byte
}

// tell queues an input for some shards.
func (h *Hub) tell(shards Mask, in Input) {
	for shard := range shards.Each {
		h.ports[shard].push(&in)
	}
}

func (p *Port) push(in *Input) {
	p.shared.queue.inputs = append(p.shared.queue.inputs, *in)
	p.Wake()
}

// passNews must follow each call that can change what a channel knows of its peers. Direct is the
// serial number for a link that has begun, or zero if that is a tunnel.
func (h *Hub) passNews(c *channel, direct uint64) {
	for _, p := range c.Changed {
		h.tell(c.shards, Input{Kind: flagsOnly, from: p.ID, flags: c.Health.Said(p)})
	}
	for _, e := range c.Liveness.Events {
		far := c.of(e.Peer)
		switch e.Kind {
		case liveness.Connected:
			if far.serial, far.incarnation = direct, e.Incarnation; direct == 0 {
				h.links++
				far.serial = h.links
			}
		case liveness.Broken:
			far.serial = 0
			c.Lanes.Close(e.Peer)
		}
		h.tellLink(c.shards, e.Peer.ID, e.Kind, far)
	}
	c.Changed, c.Liveness.Events = c.Changed[:0], c.Liveness.Events[:0]
}

func (h *Hub) tellLink(shards Mask, id quorum.NodeID, event liveness.EventKind, far *farEnd) {
	h.tell(shards, Input{Kind: Link, from: id, Event: event, Incarnation: far.incarnation, serial: far.serial})
}
