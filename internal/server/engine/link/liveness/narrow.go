package liveness

import (
	"time"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file is for links on which one frame takes longer than a peer may be silent. Its sender is suspected
// like any other that no request can wait for. But while bytes come it keeps its link and is not lost, or
// the same frame would be cut off and sent again for good.

// narrowness is what is known of a link beside its whole frames.
type narrowness struct {
	// bytesAt is when bytes last came that ended no frame, and bytesSince when those began.
	bytesAt, bytesSince time.Duration
	// cloggedUntil is set if only they have lately kept the peer from being lost.
	cloggedUntil time.Duration
}

// Arriving is for bytes that have come since the peer's last frame.
func (d *Detector) Arriving(from *quorum.Peer) {
	c, now := d.of(from), d.clock.Awake
	if c.bytesAt <= c.arrivedAt {
		c.bytesSince = now
	}
	c.bytesAt = now
	if !c.neighbour || now-c.bytesSince < UnheardAfter {
		return
	}
	d.narrowUntil = now + shortestProbation
	if now-c.bytesSince >= loseAfter {
		if now >= c.cloggedUntil {
			d.prolongProbation(c)
		}
		c.cloggedUntil, c.steadySince = now+shortestProbation, now
	}
}

// quiet returns for how long a peer has been silent, if bytes count too.
func (d *Detector) quiet(p *quorum.Peer) time.Duration {
	c := d.of(p)
	if d.Deaf(p) {
		return d.clock.Awake - c.heardAt
	}
	return d.clock.Awake - max(c.heardAt, c.bytesAt)
}

// Narrow reports whether a neighbour's frame has lately taken long to come in.
func (d *Detector) Narrow() bool { return d.clock.Awake < d.narrowUntil }

// Clogged reports whether only bytes have lately kept most neighbours alive. The narrow place is then at this node.
func (d *Detector) Clogged(neighbours []*quorum.Peer) bool {
	clogged := 0
	for _, p := range neighbours {
		if d.clock.Awake < d.of(p).cloggedUntil {
			clogged++
		}
	}
	return 2*clogged > len(neighbours)
}
