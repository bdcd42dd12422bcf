package engine

import (
	"cmp"
	"math"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file is for a node with several engines, each of which has some of the slots. Package
// shard runs them.

// Use returns how much the engine holds of the things that are bounded for a whole node.
func (n *Node) Use() Use { return n.executor.Use() }

// Share tells the engine how many the node runs, and what the others use. It may use all the room
// that they leave, since one slot can have most of a node's data and work. Background work is
// spread over the slots, so each engine does an equal part of that.
func (n *Node) Share(engines int, others Use) {
	n.engines, n.executor.Others = engines, others
	n.shareMemory()
	l, whole := &n.cfg.Limits, &n.nodeLimits
	l.Pending, l.PendingBytes = whole.Pending-others.Pending, whole.PendingBytes-others.PendingBytes
	l.Waiting, l.WaitingBytes = whole.Waiting-others.Waiting, whole.WaitingBytes-others.WaitingBytes
	l.DeferredBytes, l.Watches = whole.DeferredBytes-others.DeferredBytes, whole.Watches-others.Watches

	part := func(limit int) int { return (limit + engines - 1) / engines }
	l.Campaigns, l.Moves, l.TidyRecords = part(whole.Campaigns), part(whole.Moves), part(whole.TidyRecords)
	l.CatchUps, l.CatchUpBytes = part(whole.CatchUps), part(whole.CatchUpBytes)
}

func (n *Node) shareMemory() {
	m := n.memory
	n.executor.MemoryLimit, n.paxos.MemoryLimit = m.Full, m.Brim-n.executor.Others.Memory
	n.executor.Window = int(cmp.Or(m.Window, math.MaxInt))
	for _, t := range n.paxos.Tables {
		t.CacheBytes = m.Cache / int64(max(n.engines, len(n.paxos.Tables)))
	}
}

// PrepareToYield warns the peers that Yield will keep this node silent for tens of milliseconds.
func (n *Node) PrepareToYield() { n.links.ExpectPause(true) }

// Drained reports whether all requests have ended, but for watches.
func (n *Node) Drained() bool { return n.router.Drained() }

// Yield passes each of so many slots, with its requests, to the engine that Config.Home names. This
// one is the first of those, and the others have no slots yet. Config.Has must say so already. All
// have been advanced, and must be flushed.
func (n *Node) Yield(engines []*Node, slots int) {
	if n.cfg.Notes != nil {
		n.heedSign() // The others may have done so already, and would not again.
	}
	n.executor.EndBatch() // No register may be open.
	n.dispatch()
	n.disk.Flush()
	for _, heir := range engines[1:] {
		heir.dispatch()
		heir.links.Inherit(n.links)
	}
	for slot := range uint16(slots) {
		if heir := engines[n.cfg.Home(slot)]; heir != n {
			n.yieldSlot(slot, heir)
		}
	}
	for _, heir := range engines[1:] {
		n.paxos.ReturnTable(heir.paxos)
		heir.disk.Inherit(n.disk)
		heir.dispatch()
		heir.links.AgreeOnTime()
	}
	n.disk.ForgetYielded()
	n.links.ExpectPause(false)
}

func (n *Node) yieldSlot(slot uint16, heir *Node) {
	if s := n.paxos.Slot(slot); s != nil {
		doubtful := n.dater.Doubtful(s)
		adopted := s.Yield(heir.paxos, func(p *quorum.Peer) bool { return heir.links.SameRun(n.links, p) })
		if doubtful {
			heir.dater.Doubt(adopted)
		}
		n.dispatch()
	}
	n.router.Yield(slot, heir.router)
}
