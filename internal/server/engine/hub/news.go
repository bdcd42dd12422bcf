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

// passNews must follow each call that can change what the links know of their peers.
func (h *Hub) passNews() {
	for _, p := range h.links.Changed {
		h.tell(h.cfg.Layout.All(), Input{Kind: flagsOnly, from: p.ID, flags: h.links.Health.Said(p)})
	}
	for _, e := range h.links.Liveness.Events {
		far := h.of(e.Peer)
		switch e.Kind {
		case liveness.Connected:
			h.serials++
			far.serial, far.incarnation = h.serials, e.Incarnation
		case liveness.Broken:
			far.serial = 0
			h.links.Lanes.Close(e.Peer)
		}
		h.tell(h.cfg.Layout.All(), Input{Kind: Link, from: e.Peer.ID, Event: e.Kind, Incarnation: far.incarnation, serial: far.serial})
	}
	h.links.Changed, h.links.Liveness.Events = h.links.Changed[:0], h.links.Liveness.Events[:0]
}
