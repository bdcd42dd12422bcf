package tidy

import (
	"slices"

	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file collects the registers that the hand has found. Each is a change like any other. One that is left
// empty is removed as soon as a chosen header covers it, and a sweep then lets the members forget it.

// mostUnswept tombstones are swept before the hand is through their slot, so that a large one makes no long step.
const mostUnswept = 2048

// dueKeys is the keys that one look has found due.
type dueKeys struct {
	leader *paxos.Leader
	keys   [][]byte
	// covered says that the header has been raised for them, and last that the look reached the slot's end.
	covered, last bool
}

// dueQueue has the dueKeys that await a header, oldest first.
type dueQueue struct {
	list []dueKeys
	// keys counts theirs. The hand stops at Limits.Waiting.
	keys int
}

// collect collects due keys now if it can, and otherwise in a later batch.
func (p *Tidier) collect(h dueKeys) {
	if !p.finish(&h) {
		p.dueQueue.list, p.dueQueue.keys = append(p.dueQueue.list, h), p.dueQueue.keys+len(h.keys)
	}
}

// collectWaiting goes on with the keys that earlier batches have left.
func (p *Tidier) collectWaiting() {
	waiting := p.dueQueue.list
	p.dueQueue = dueQueue{list: waiting[:0]}
	for _, h := range waiting {
		p.collect(h)
	}
	clear(waiting[len(p.dueQueue.list):])
}

// finish reports false if the keys await a header. A key that is written while it waits is left to the next lap.
func (p *Tidier) finish(h *dueKeys) bool {
	l := h.leader
	if !l.Serves() || !l.HeaderChosen() {
		return !l.Serves()
	}
	s := p.Owner.Slot(l.Slot().ID())
	var needed quorum.Bases
	h.keys = slices.DeleteFunc(h.keys, func(key []byte) bool {
		left, done := p.Owner.Collect(l, key)
		needed = needed.Max(left)
		return done
	})
	p.Owner.Seal()
	if len(h.keys) > 0 && !h.covered {
		h.covered = true
		l.Cover(needed)
		return false
	}
	if h.last && s.unswept > 0 || s.unswept >= mostUnswept {
		s.unswept = 0
		l.SweepTombstones()
	}
	return true
}
