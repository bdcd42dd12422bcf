package courier

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/routing"
)

// This file says when a peer that is not open is examined, and what follows from that. The examination itself is the Host's.

const (
	// A reply counts for up to probeLife. On a slower network calls take TCP.
	probeLife = routing.ProbeLife
	// keptProbes bounds those in flight to one peer.
	keptProbes = 16
	// longestGap bounds the wait for a probe before the next step.
	longestGap = 250 * time.Millisecond
	// While calls have another way, or the cluster shows strain, a peer is only probed until it has been shut for slowVerdict.
	slowVerdict = 3 * time.Second
	// strainLasts is how long a sign of overload is remembered.
	strainLasts = 10 * time.Second
	// Among many nodes, the pauses between each one's probes do not bound those of all. So a client earns an
	// examination in each examGap, and one with each reply that comes within probeLife. It saves up to firstProbes.
	examGap = 250 * time.Millisecond
)

// exam is the state of a peer's examinations.
type exam struct {
	// stop is set while one is running.
	stop func()
	// since is when the peer has got its state. rounds counts its examinations from then, and nextAt is the earliest time for another.
	since, nextAt time.Duration
	rounds        int
	// absent is set if the last TCP check got no answer, and nothing has come since.
	absent bool
	// tcpCheck, if set, is under way, or has ended and no examination has seen that yet.
	tcpCheck *tcpCheck
	// addrs are those of the peer's name.
	addrs []netip.AddrPort
	// probes has the latest last.
	probes []*probe
}

type probe struct {
	attempt
	to netip.AddrPort
}

func (e *exam) restart(now time.Duration) {
	if e.stop != nil {
		e.stop()
	}
	e.stop, e.since, e.nextAt, e.rounds, e.absent = nil, now, 0, 0, false
}

func (c *Clerk) gap() time.Duration { return min(c.rules.Silence, longestGap) }

// examine starts an examination of a peer that is not open, unless it is too soon.
func (c *Clerk) examine(p *Peer, now time.Duration) {
	e := &p.exam
	if p.state == open || p.shared || e.stop != nil || now < e.nextAt {
		return
	}
	if p.state == shut && (e.rounds == 0 || now > e.nextAt+slowVerdict) { // The time in which nobody asked shows nothing.
		e.since = now
	}
	if !c.view.index.Sparse() || c.spendExam(now) {
		e.stop = c.host.Examine(p, now)
	}
}

// spendExam reports whether one has been earned. Probes that filled a link would all be late, and so would never end.
func (c *Clerk) spendExam(now time.Duration) bool {
	until := max(c.examsSpentUntil, now) + examGap
	if until > now+firstProbes*examGap {
		return false
	}
	c.examsSpentUntil = until
	return true
}

// firstProbes bounds the nodes that are probed before any call needs them.
const firstProbes = 16

func (c *Clerk) examineSome(now time.Duration) {
	peers := c.view.peers
	start := rand.N(len(peers))
	for i := range min(len(peers), firstProbes) {
		c.examine(peers[(start+i)%len(peers)], now)
	}
}

// finding is the outcome of an examination in which no probe was answered.
type finding uint8

const (
	undecided finding = iota
	absent
	deaf
)

// wantsVerdict follows a first probe that has had no answer.
func (c *Clerk) wantsVerdict(p *Peer, now time.Duration) bool {
	switch {
	case p.place == gone || c.tickets.current == nil || c.tickets.asking:
		return false
	case p.state == blocked:
		return false
	case c.inState[open] > 0:
		return now >= p.exam.since+slowVerdict && !c.sender.Away(p.place, now)
	default:
		return now >= p.exam.since+slowVerdict || now >= c.strainedUntil
	}
}

func (c *Clerk) endExam(p *Peer, found finding, now time.Duration) {
	if found == deaf && !c.tickets.asking {
		c.setState(p, blocked, now)
	}
	e, longest := &p.exam, routing.LastRedial
	if p.state == blocked {
		longest = lastPause
	}
	// Spare addresses are for when all advertised ones are absent.
	if found != undecided && e.absent != (found == absent) {
		e.absent = found == absent
		c.host.Changed()
	}
	e.stop, e.nextAt = nil, now+routing.Jitter(routing.Doubled(routing.FirstRedial, e.rounds, longest))
	e.rounds++
}

// ProbeOnce is a whole examination, for a Host that never checks TCP. It returns the probe for an address of the peer's.
func (c *Clerk) ProbeOnce(p *Peer, to netip.AddrPort, now time.Duration) []Letter {
	p.exam.addrs = append(p.exam.addrs[:0], to)
	c.endExam(p, undecided, now+c.gap())
	return c.sealProbes(p, now)
}

// sealProbes returns a packet of the largest size for each of a peer's addresses.
func (c *Clerk) sealProbes(p *Peer, now time.Duration) (letters []Letter) {
	if c.tickets.current == nil || p.place == gone {
		return nil
	}
	e := &p.exam
	for _, to := range e.addrs {
		if len(e.probes) == keptProbes {
			c.land(&e.probes[0].attempt)
			e.probes = slices.Delete(e.probes, 0, 1)
		}
		next := &probe{attempt{peer: p}, to}
		e.probes = append(e.probes, next)
		letters = append(letters, Letter{c.seal(&next.attempt, nil, nil, datagram.MaxSize, now), to})
	}
	return letters
}

func (c *Clerk) dropProbes(p *Peer) {
	for _, sent := range p.exam.probes {
		c.land(&sent.attempt)
	}
	p.exam.probes = nil
}

// probed takes the sealed reply to a probe.
func (c *Clerk) probed(a *attempt, r *datagram.Reply, now time.Duration) {
	p, took := a.peer, now-a.sentAt
	c.land(a)
	if r.Status != datagram.Probed {
		return
	}
	c.heard(a, 0, r, now)
	if took > c.gap() { // A probe waits only for the node's workers.
		c.strainedUntil = now + strainLasts
	}
	if p.exam.absent = false; took > probeLife {
		p.exam.nextAt = min(p.exam.nextAt, now) // It may have thawed.
		c.host.Changed()
		return
	}
	for _, sent := range p.exam.probes {
		if &sent.attempt == a {
			p.addr = sent.to
		}
	}
	c.dropProbes(p)
	c.begun = true
	c.setState(p, open, now)
}
