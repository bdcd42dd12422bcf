package liveness

import (
	"slices"

	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// A node is adrift if it has needed peers, or been needed, for timing.CutOffAfter, and neither
// it nor any that it hears has owned a slot in that time. It says so in its frames. That one
// flag stands for all slots, so a node without copies need not ask about each.

// newsLasts is how long a frame's flag is believed. A peer that is needed sends another sooner.
const newsLasts = 2 * timing.IdleTick

// ResetAdrift notes that an owner is in touch, or that none has been looked for.
func (d *Detector) ResetAdrift() { d.notAdriftAt = d.clock.Awake }

func (d *Detector) tickAdrift() {
	// A peer that has just been heard asks for no heartbeats, so its frames alone may show that it needs this node.
	involved := func(p *quorum.Peer) bool { return d.inTouch(p) || d.clock.Awake-d.of(p).arrivedAt < listeningLasts }
	if d.Owner || !slices.ContainsFunc(d.watched, involved) {
		d.ResetAdrift()
	}
}

// Adrift reports whether a node, which may be this one, is known to be in touch with no owner.
func (d *Detector) Adrift(p *quorum.Peer) bool {
	if p == d.self {
		return !d.Owner && d.clock.Awake-d.notAdriftAt >= timing.CutOffAfter
	}
	c := d.of(p)
	return c.flags.Has(frame.Adrift) && d.clock.Awake-c.arrivedAt < d.pacer.Slowed(newsLasts)
}
