package clustermap

import (
	"slices"

	"github.com/regrid/regrid/internal/server/cluster/placement"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
)

// A growth may be held back for any time. Meanwhile slots are repaired by an interim layout,
// which has the active nodes and the earlier number of replicas. It is one more hold.

// Interim returns the slots that have yet to grow, and the members that the interim layout gives them.
func (c *Contents) Interim() (slots slotset.Set, members *placement.Table) {
	for _, h := range c.Holds {
		if c.precedesGrowth(h) {
			slots.AddAll(h.Slots)
		}
	}
	if slots.IsZero() {
		return slots, nil
	}
	return slots, placement.NewTable(c.interim().Layout, placement.Sites{})
}

// ReleaseToInterim lets some of the slots that Interim returns move to those members.
func (d *Editor) ReleaseToInterim(slots slotset.Set) {
	if slots.IsZero() {
		return
	}
	before := d.interim()
	h := Hold{Layout: before.Layout}
	h.Slots.AddAll(before.Slots)
	h.Slots.AddAll(slots)
	d.Release(h.Slots)
	d.Holds = d.bounded(append(d.Holds, h))
}

func (c *Contents) precedesGrowth(h Hold) bool {
	return !slices.ContainsFunc(h.Layout.Groups, func(group []int) bool { return len(group) > c.Growth.From })
}

// interim returns the hold with that layout, which may be a new one.
func (c *Contents) interim() Hold {
	var latest placement.Layout
	active := c.active()
	for _, h := range c.Holds {
		if !c.precedesGrowth(h) {
			continue
		}
		if h.isOf(active) {
			return h
		}
		latest = h.Layout
	}
	return Hold{Layout: placement.Plan(latest, active, c.Growth.From)}
}
