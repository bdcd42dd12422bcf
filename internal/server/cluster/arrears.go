package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
)

// This file finds the members that are heard, and yet never catch up, as behind a network that drops large packets.

// stuckAfter is for how long one must have been heard meanwhile. Its links may break again and again, so silence restarts nothing.
// But a node that has just returned from a long absence is not stuck.
const stuckAfter = 30 * time.Second

// arrears has what one owner knows of each member that is behind. The zero value is empty.
type arrears struct {
	members map[engine.NodeID]*backlog
	scanned time.Time
}

type backlog struct {
	// slots have lacked the member at every scan, and since is when one of them last got it back. Under load
	// other slots lack it for a moment, which says nothing of these.
	slots slotset.Set
	since time.Time
	// heardFor is the part of that time in which it could have caught up.
	heardFor time.Duration
	// These are from the scan under way.
	lacking       slotset.Set
	gained, heard bool
}

// note takes one slot of a scan.
func (a *arrears) note(r *engine.SlotReport) {
	for _, m := range r.Members {
		b := a.members[m.ID]
		switch {
		case !m.Sound():
			b = a.of(m.ID)
			b.lacking.Add(r.Slot)
			b.heard = m.Reachable && !m.Stalled
		case b != nil && b.slots.Has(r.Slot):
			b.gained = true
		}
	}
}

func (a *arrears) of(id engine.NodeID) *backlog {
	if a.members == nil {
		a.members = map[engine.NodeID]*backlog{}
	}
	if a.members[id] == nil {
		a.members[id] = &backlog{gained: true}
	}
	return a.members[id]
}

// endScan follows the last note. A slot that has gone to another owner, or left the member, is no progress.
func (a *arrears) endScan(now time.Time) {
	maps.DeleteFunc(a.members, func(_ engine.NodeID, b *backlog) bool { return b.lacking.IsZero() })
	for _, b := range a.members {
		if b.gained {
			b.since, b.heardFor = now, 0
		} else if b.heard {
			b.heardFor += min(now.Sub(a.scanned), 2*scanEvery) // This node may have been paused.
		}
		b.slots = b.slots.Without(b.lacking.Complement())
		if b.slots.IsZero() {
			b.slots = b.lacking
		}
		b.lacking, b.gained = slotset.Set{}, false
	}
	a.scanned = now
}

// stuck returns the members that have made no progress for at least so long.
func (a *arrears) stuck(least time.Duration) (ids []engine.NodeID) {
	for id, b := range a.members {
		if b.heardFor >= stuckAfter && a.scanned.Sub(b.since) >= least {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}
