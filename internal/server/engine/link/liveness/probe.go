package liveness

import (
	"time"

	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file finds a failure soon on a link that is not brisk, and costs nothing while answers come. If a request awaits a neighbour
// and nothing arrives, the neighbour is sent a frame.Probe. It answers that at once, so from then on its silence counts as a brisk one's would.
// If that lasts, the other neighbours are probed too: they may have failed with it, and unless most answer, the fault may be the network's.

// probeAfter is longer than most requests take.
const probeAfter = briskHeartbeat

// probe is cleared by any frame from the peer.
type probe struct {
	// compared says that the other neighbours have been probed because of it.
	awaited, probed, compared bool
	// probeAt is when one is due, or was sent.
	probeAt time.Duration
}

// Await notes that a request depends on whether a peer still works.
func (d *Detector) Await(p *quorum.Peer) {
	d.plan(p, probe{awaited: true, probeAt: d.clock.Awake + probeAfter + d.pacer.Usual(p)})
}

func (d *Detector) plan(p *quorum.Peer, next probe) {
	if c := d.of(p); d.sparing() && c.neighbour && !c.awaited && !c.flags.Has(frame.Brisk) && p.Heard() && d.pacer.Calm() {
		c.probe = next
		d.clock.TickBy(c.probeAt)
	}
}

// reached reports whether a time has come, and otherwise asks for a tick then.
func (d *Detector) reached(at time.Duration) bool {
	if d.clock.Awake < at {
		d.clock.TickBy(at)
	}
	return d.clock.Awake >= at
}

func (d *Detector) probeDue(c *contact) bool { return c.awaited && !c.probed && d.reached(c.probeAt) }

// sendProbe is for each frame that leaves, and returns its flag.
func (d *Detector) sendProbe(c *contact) frame.Flags {
	if !d.probeDue(c) {
		return 0
	}
	c.probed, c.probeAt = true, d.clock.Awake
	d.rouse(c)
	d.clock.TickBy(c.probeAt + probeAfter)
	return frame.Probe
}

// ignoresProbe is for each tick, and reports whether the peer is to be suspected for that.
func (d *Detector) ignoresProbe(p *quorum.Peer) bool {
	c := d.of(p)
	if !c.probed {
		return false
	}
	expected := c.probeAt + d.pacer.Usual(p) + d.pacer.Allowance(p, c.neighbour) + max(d.pacer.Gap(p, c.neighbour), 0) + d.excuse
	if !c.compared && d.reached(expected+probeAfter) {
		c.compared = true
		for _, other := range d.watched {
			d.plan(other, probe{awaited: true, compared: true, probeAt: d.clock.Awake})
		}
	}
	answers := func(other *quorum.Peer) (time.Duration, bool) { return 0, other.Heard() && !d.of(other).compared }
	return d.reached(expected+d.briskPatience(c)) && d.ofMajority(d.Neighbours(), answers) != timing.Never
}
