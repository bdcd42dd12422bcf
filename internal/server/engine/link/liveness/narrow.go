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
	// ahead is how many lie between the peer's last frame and the end of its next, at least.
	ahead int
	// carriedAt is when a frame that comes through a relay last may have been on its way.
	carriedAt time.Duration
	// cloggedUntil is set if only they have lately kept either end from being lost.
	cloggedUntil time.Duration
}

// Arriving is for bytes that have come since the peer's last frame.
func (d *Detector) Arriving(from *quorum.Peer, ahead int) {
	c, now := d.of(from), d.clock.Awake
	if c.bytesAt <= c.arrivedAt {
		c.bytesSince = now
	}
	c.bytesAt, c.ahead = now, ahead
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

// Clogs takes a peer's word that this node's frames take that long, and another's would not.
func (d *Detector) Clogs(to *quorum.Peer) { d.of(to).cloggedUntil = d.clock.Awake + shortestProbation }

// Remote reports whether a neighbour's round trip is one that no request can wait for, and a majority's is not.
func (d *Detector) Remote(p *quorum.Peer) bool {
	return d.Neighbour(p) && d.pacer.Remote(p, d.Neighbours)
}

// Trickle returns for how long bytes have been coming from a peer with no frame, and how many that frame takes.
// Both are zero if they have stopped.
func (d *Detector) Trickle(p *quorum.Peer) (lasted time.Duration, ahead int) {
	c := d.of(p)
	if c.bytesAt <= c.arrivedAt || d.clock.Awake-c.bytesAt >= UnheardAfter {
		return 0, 0
	}
	return c.bytesAt - c.bytesSince, c.ahead
}

// HeldUp reports whether a peer's heartbeat is overdue while its bytes come.
func (d *Detector) HeldUp(p *quorum.Peer) bool {
	_, ahead := d.Trickle(p)
	return ahead > 0 && d.clock.Awake-d.of(p).arrivedAt >= 2*heartbeatAfter
}

// Carried is for a peer behind a relay, when either hop is held up. The peer's frame may be the one that takes so long.
func (d *Detector) Carried(p *quorum.Peer) { d.of(p).carriedAt = d.clock.Awake }

// quiet returns for how long a peer has been silent, if bytes count too.
func (d *Detector) quiet(p *quorum.Peer) time.Duration {
	c := d.of(p)
	if d.Deaf(p) {
		return d.clock.Awake - c.heardAt
	}
	return d.clock.Awake - max(c.heardAt, c.bytesAt, c.carriedAt)
}

// Narrow reports whether a neighbour's frame has lately taken long to come in.
func (d *Detector) Narrow() bool { return d.clock.Awake < d.narrowUntil }

// Clogged reports whether frames have lately taken too long on the links to most neighbours. The narrow place is then at this node.
func (d *Detector) Clogged(neighbours []*quorum.Peer) bool {
	clogged := 0
	for _, p := range neighbours {
		if d.clock.Awake < d.of(p).cloggedUntil {
			clogged++
		}
	}
	return 2*clogged > len(neighbours)
}
