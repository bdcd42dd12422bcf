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
	// bytesAt is when bytes last came that ended no frame.
	bytesAt time.Duration
	// carriedAt is when a frame that comes through a relay last may have been on its way.
	carriedAt time.Duration
}

// Arriving is for bytes that have come since the peer's last frame.
func (d *Detector) Arriving(from *quorum.Peer) {
	d.of(from).bytesAt = d.clock.Awake
}

// HeldUp reports whether a peer's heartbeat is overdue while its bytes come.
func (d *Detector) HeldUp(p *quorum.Peer) bool {
	c, now := d.of(p), d.clock.Awake
	return c.bytesAt > c.arrivedAt && now-c.bytesAt < UnheardAfter && now-c.arrivedAt >= 2*heartbeatAfter
}

// Stuck reports whether a peer's link is about to fail requests, though it works.
func (d *Detector) Stuck(p *quorum.Peer) bool {
	c := d.of(p)
	due := min(d.pacer.RoundTrip(p), longestPath) + UnheardAfter + c.slack + d.clock.Starved()
	// A link that loses packets may be prompt most of the time, and so never hopeless. A full queue loses them on any link.
	overdue := d.pacer.Calm() && d.unanswered(p) > 0 && d.clock.Awake-c.unechoed.Nth(0).awakeAt >= due
	return c.hopeless || overdue || d.HeldUp(p) && d.clock.Awake-c.arrivedAt >= UnheardAfter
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
