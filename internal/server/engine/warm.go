package engine

import (
	"github.com/regrid/regrid/internal/server/table"
)

// This file is only for speed. Most of the core's time would go to waiting for
// memory, one miss after another, since each message is for another slot and
// register. So inputs are taken in groups, and what a group will need is loaded
// first, in loops whose loads overlap. That changes no state.

// groupSize is enough to keep the memory busy, and little enough to stay cached.
const groupSize = 32

type warmer struct {
	slots   []*slot
	leads   []*lead
	targets []table.Target
	// seen keeps the compiler from dropping the loads.
	seen uint64
}

// expectUse notes that the group concerns a slot, and perhaps one of its keys.
func (n *Node) expectUse(id uint16, key []byte) {
	s, w := n.slots[id%Slots], &n.warmer
	if s == nil {
		return
	}
	if len(w.slots) == 0 || w.slots[len(w.slots)-1] != s {
		w.slots = append(w.slots, s)
	}
	if key != nil {
		w.targets = append(w.targets, table.Target{Slot: &s.registers, Hash: table.HashOf(key)})
	}
}

// expectMessage is expectUse for a message. Whether that is well formed is for its
// handler to find out.
func (n *Node) expectMessage(m *message) {
	r := m.body
	switch m.kind {
	case msgAccept:
		r.Uvarint()
		n.expectUse(m.slot, table.PeekKey(r))
	case msgRepair:
		n.expectUse(m.slot, table.PeekKey(r))
	case msgForward:
		n.expectUse(m.slot, peekForwardedKey(r))
	case msgProbe, msgPrepare:
		n.expectUse(m.slot, headerKey)
	case msgReply, msgRelay, msgRelayed:
	default:
		n.expectUse(m.slot, nil)
	}
}

// warm loads what has been expected.
func (n *Node) warm() {
	w := &n.warmer
	if len(w.slots) > 1 {
		w.warmSlots()
	}
	if len(w.targets) > 1 {
		n.table.Warm(w.targets)
	}
	w.slots, w.targets = w.slots[:0], w.targets[:0]
}

func (w *warmer) warmSlots() {
	seen, leads := w.seen, w.leads[:0]
	for _, s := range w.slots {
		seen += uint64(s.id) + s.droppedAt.Seq + s.header.version + s.through.Seq + uint64(s.vacancy.tries)
	}
	for _, s := range w.slots {
		if s.lead != nil {
			leads = append(leads, s.lead)
			seen += s.lead.seq + s.lead.asked + s.lead.headerSeq + s.lead.operations
			for i := range s.header.members {
				seen += s.header.members[i].incarnation
			}
		}
	}
	for _, l := range leads {
		for i := range l.followers {
			seen += l.followers[i].stored
		}
	}
	clear(leads)
	w.seen, w.leads = seen, leads
}

// SubmitAll is Submit for each request in turn, but faster.
func (n *Node) SubmitAll(requests []*Request) {
	for len(requests) > 0 {
		group := requests[:min(len(requests), groupSize)]
		for _, r := range group {
			if rt := n.router.routes[r.Slot%Slots]; rt != nil {
				n.warmer.seen += uint64(rt.epoch) + uint64(rt.askAt)
			}
		}
		for _, r := range group {
			if rt := n.router.routes[r.Slot%Slots]; rt != nil && rt.owner == n.self {
				n.expectUse(r.Slot, r.Key)
			}
		}
		n.warm()
		for _, r := range group {
			n.Submit(r)
		}
		requests = requests[len(group):]
	}
}
