package liveness

import (
	"time"

	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file finds a failure soon on a link that is not brisk, and costs nothing while answers come. If a request awaits a neighbour
// and nothing arrives, the neighbour is sent a frame.Probe. It answers that at once, so from then on its silence counts as a brisk one's would.

// probeAfter is longer than most requests take.
const probeAfter = briskHeartbeat

// probe is cleared by any frame from the peer.
type probe struct {
	awaited, probed bool
	// probeAt is when one is due, or was sent.
	probeAt time.Duration
}

// Await notes that a request depends on whether a peer still works.
func (d *Detector) Await(p *quorum.Peer) {
	if c := d.of(p); d.Probes && c.neighbour && !c.awaited && !c.flags.Has(frame.Brisk) && d.pacer.Calm() {
		c.probe = probe{awaited: true, probeAt: d.clock.Awake + probeAfter}
		d.clock.TickBy(c.probeAt)
	}
}

// probeDue reports whether the next frame is one. If that is yet to come, it asks for a tick then.
func (d *Detector) probeDue(c *contact) bool {
	if !c.awaited || c.probed {
		return false
	}
	if d.clock.Awake < c.probeAt {
		d.clock.TickBy(c.probeAt)
	}
	return d.clock.Awake >= c.probeAt
}

// sendProbe is for each frame that leaves, and returns its flag.
func (d *Detector) sendProbe(c *contact) frame.Flags {
	if !d.probeDue(c) {
		return 0
	}
	c.probed, c.probeAt = true, d.clock.Awake
	d.rouse(c)
	d.clock.TickBy(c.probeAt + d.limits.Suspicion)
	return frame.Probe
}

// ignoresProbe reports whether the answer to one is overdue. If it is yet to be, it asks for a tick then.
func (d *Detector) ignoresProbe(p *quorum.Peer) bool {
	c := d.of(p)
	if !c.probed {
		return false
	}
	path := d.pacer.Usual(p) + d.pacer.Allowance(p, c.neighbour) + max(d.pacer.Gap(p, c.neighbour), 0)
	due := c.probeAt + path + max(d.briskPatience(c), d.excuse)
	if d.clock.Awake < due {
		d.clock.TickBy(due)
	}
	return d.clock.Awake >= due
}
