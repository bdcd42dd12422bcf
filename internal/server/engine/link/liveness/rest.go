package liveness

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file makes an idle node of a large cluster cheap. It says frame.Resting to a neighbour for which it has had no message of late,
// and while both ends say so, they send a heartbeat only at each timing.RestTick. No request is the slower to find a
// failure, since it has the peer probed. Any trouble among a node's neighbours ends the rest of all its links.

const (
	// restAfter leaves time for the heartbeats that end a chore's credit.
	restAfter = 500 * time.Millisecond
	// restSlack is how much later than otherwise a heartbeat is due.
	restSlack = timing.RestTick - timing.IdleTick
)

type rest struct {
	// restsAt is when this end has had no message for long enough.
	restsAt time.Duration
	// slack is the part of the present silence that the link's rest explains.
	slack time.Duration
}

// Rouse ends the rest of all links, since the neighbours should soon have some news.
func (d *Detector) Rouse() {
	d.restsAt = d.clock.Awake + restAfter
	d.clock.Rouse()
}

// rouse ends that of one. A frame must follow.
func (d *Detector) rouse(c *contact) {
	c.restsAt, c.slack = d.clock.Awake+restAfter, min(c.slack, d.clock.Awake-c.heardAt)
	d.clock.Rouse()
}

// Crowded reports whether a node of a large cluster keeps waiting for a CPU. Its neighbours' troubles probably
// have the same cause, which more heartbeats and knocks would only make worse.
func (d *Detector) Crowded() bool { return d.sparing() && d.clock.Crowded() > 0 }

// mayRest reports whether this end of a link says so.
func (d *Detector) mayRest(c *contact) bool {
	return d.sparing() && c.neighbour && (d.clock.Awake >= max(c.restsAt, d.restsAt) || d.Crowded())
}

// Slack returns how much later than otherwise each end of a link now sends its heartbeats.
func (d *Detector) Slack(p *quorum.Peer) time.Duration {
	if c := d.of(p); d.mayRest(c) && c.flags.Has(frame.Resting) {
		return restSlack
	}
	return 0
}

// tickRest lets the node's own timers rest too, if all its links do.
func (d *Detector) tickRest() {
	troubled := func(p *quorum.Peer) bool {
		lags := d.of(p).occasional() > harmlessLag+d.clock.Starved()/lateFactor
		return d.Neighbour(p) && !p.Decommissioned && (lags || !p.Heard())
	}
	active := func(p *quorum.Peer) bool {
		return d.Slack(p) == 0 || d.clock.Awake-d.of(p).heardAt > timing.RestTick+timing.BusyTick
	}
	switch {
	case !d.sparing():
		d.clock.Rouse()
	case d.Adrift(d.self) || slices.ContainsFunc(d.watched, troubled):
		d.Rouse()
	case slices.ContainsFunc(d.watched, active):
		d.clock.Rouse()
	default:
		d.clock.Resting = true
	}
}
