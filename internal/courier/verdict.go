package courier

import "time"

// This file says when datagrams count as not passing. That they are late or lost is no proof: a full link does that too, and
// handshakes would keep it full. Only a TCP check that meets no queue shows that the link has room and the node has time.

const (
	// While calls have another way, or the cluster shows strain, a peer is only probed until it has been shut for slowVerdict.
	slowVerdict = 3 * time.Second
	// strainLasts is how long a sign of overload is remembered.
	strainLasts = 10 * time.Second
	// Where checks pass only slowly, it takes lateVerdict and lateProbes with no timely datagram from any node.
	lateVerdict, lateProbes = 10 * time.Second, 6
)

// drought lasts from an answered TCP check until a datagram comes within probeLife.
type drought struct {
	// since is zero if there is none.
	since  time.Duration
	probes int
}

// isPrompt reports whether a reply from a peer has met no queue to speak of.
func (c *Clerk) isPrompt(p *Peer, took time.Duration) bool { return took <= 2*p.fastest+c.gap() }

// wantsVerdict follows a first probe that has had no answer.
func (c *Clerk) wantsVerdict(p *Peer, now time.Duration) bool {
	switch {
	case p.place == gone || c.tickets.current == nil || c.tickets.asking:
		return false
	case p.state != shut:
		return false
	case c.inState[open] > 0:
		return now >= p.exam.since+slowVerdict && !c.sender.Away(p.place, now)
	default:
		return now >= p.exam.since+slowVerdict || now >= c.strainedUntil
	}
}

// checked takes a TCP check that a peer has answered, and reports whether that was prompt.
func (c *Clerk) checked(p *Peer, took, now time.Duration) (prompt bool) {
	c.setAbsent(p, false)
	if c.isPrompt(p, took/2) { // It takes two round trips.
		return true
	}
	c.strainedUntil = now + strainLasts
	switch d := &c.drought; {
	case d.since == 0:
		*d = drought{since: now}
	case now-took >= d.since+lateVerdict && d.probes >= lateProbes && c.wantsVerdict(p, now):
		c.setState(p, blocked, now)
	}
	return false
}
