package execute

import (
	"slices"

	"github.com/regrid/regrid/internal/server/bundle"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file collects the registers that the hand has found. Each is a change like any other. One that is left
// empty is removed as soon as a chosen header covers it, and a sweep then lets the members forget it.

// mostUnswept tombstones are swept before the hand is through their slot, so that a large one makes no long step.
const mostUnswept = 2048

// haul is the keys that one look has found due.
type haul struct {
	leader *paxos.Leader
	keys   [][]byte
	// covered says that the header has been raised for them, and last that the look reached the slot's end.
	covered, last bool
}

// hauls are those that await a header, oldest first.
type hauls struct {
	list []haul
	// keys counts theirs. The hand stops at Limits.Waiting.
	keys int
}

// collect finishes a haul now if it can, and otherwise in a later batch.
func (x *Executor) collect(h haul) {
	if !x.finish(&h) {
		x.hauls.list, x.hauls.keys = append(x.hauls.list, h), x.hauls.keys+len(h.keys)
	}
}

// collectWaiting goes on with the hauls that earlier batches have left.
func (x *Executor) collectWaiting() {
	waiting := x.hauls.list
	x.hauls = hauls{list: waiting[:0]}
	for _, h := range waiting {
		x.collect(h)
	}
	clear(waiting[len(x.hauls.list):])
}

// finish reports false if the haul awaits a header. A key that is written while it waits is left to the next lap.
func (x *Executor) finish(h *haul) bool {
	l := h.leader
	if !l.Serves() || !l.HeaderChosen() {
		return !l.Serves()
	}
	t := x.tenure(l.Slot().ID())
	var needed quorum.Bases
	h.keys = slices.DeleteFunc(h.keys, func(key []byte) bool {
		left, done := x.tidyKey(t, key)
		needed = needed.Max(left)
		return done
	})
	x.sealAll()
	if len(h.keys) > 0 && !h.covered {
		h.covered = true
		l.Cover(needed)
		return false
	}
	if h.last && t.unswept > 0 || t.unswept >= mostUnswept {
		t.unswept = 0
		l.SweepTombstones()
	}
	return true
}

// tidyKey tidies a register, or removes it if that leaves it empty. If the header does not cover
// it yet, it changes nothing, and returns what must be covered.
func (x *Executor) tidyKey(t *tenure, key []byte) (_ quorum.Bases, done bool) {
	if string(key) == bundle.MarkKey {
		x.tidyMark(t, key)
		return quorum.Bases{}, true
	}
	if x.awaitsFirmLease(t, key) {
		return quorum.Bases{}, true
	}
	o := x.openKey(t, key)
	if o.register.Tidy(); o.pinned { // Its end may rest on a lease's, so that is proposed first, and its removal in a later lap.
		return quorum.Bases{}, true
	}
	remains, empty := o.register.Removable()
	if !empty || t.book.Has(key) {
		x.seal(o)
		return quorum.Bases{}, true
	}
	endsLease := o.register.EndedLease()
	x.bench.free(o)
	left := quorum.Bases{Version: remains.Version, Horizon: remains.Horizon, Fence: remains.Fence, Ended: remains.Ended}
	x.setAsideRemoved(t, key)
	if !t.leader.Remove(key, left) {
		return left, false
	}
	t.unswept, t.firmFrom = t.unswept+1, t.leader.Seq()
	if endsLease {
		x.afterLease(t, key)
	}
	x.wakeWatches(t, key)
	return quorum.Bases{}, true
}
