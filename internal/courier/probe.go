package courier

import (
	"cmp"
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
)

// exam is the state of a peer's examinations.
type exam struct {
	// stop is set while one is running.
	stop func()
	// since is when the peer has got its state. rounds counts its examinations from then, and nextAt is the earliest time for another.
	since, nextAt time.Duration
	rounds        int
	// lastAt is when the last began.
	lastAt time.Duration
	// absent is set if the last TCP check got no answer, and nothing has come since.
	absent bool
	// tcpCheck, if set, is under way.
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

// examine starts an examination of a peer that is not open, unless it is too soon or the budget has nothing left.
func (c *Clerk) examine(p *Peer, now time.Duration) {
	if p.isDue(now) && c.rules.Budget.Recovery.Spend(p.probeSize()*max(len(p.exam.addrs), 1), now) {
		c.beginExam(p, now)
	}
}

// examineInTurn is examine for several. The one that has waited longest is first, or a dead one could take all of a small budget.
func (c *Clerk) examineInTurn(places []int, now time.Duration) {
	var room [8]*Peer
	due := room[:0]
	for _, place := range places {
		if p := c.view.peers[place]; p.isDue(now) {
			due = append(due, p)
		}
	}
	slices.SortStableFunc(due, func(a, b *Peer) int { return cmp.Compare(a.exam.lastAt, b.exam.lastAt) })
	for _, p := range due {
		c.examine(p, now)
	}
}

func (p *Peer) isDue(now time.Duration) bool {
	return p.state != open && !p.shared && p.exam.stop == nil && now >= p.exam.nextAt
}

func (c *Clerk) beginExam(p *Peer, now time.Duration) {
	e := &p.exam
	if e.lastAt = now; p.state == shut && e.rounds == 0 {
		e.since = now
	}
	e.stop = c.host.Examine(p, now)
}

// probeSize is large only while it is in doubt whether such packets pass.
func (p *Peer) probeSize() int {
	if p.carriesLarge {
		return datagram.MinSize
	}
	return datagram.MaxSize
}

// firstProbes bounds the nodes that are probed before any call needs them.
const firstProbes = 16

// examineSome is free, since it follows a ticket or a table that has come over TCP.
func (c *Clerk) examineSome(now time.Duration) {
	peers := c.view.peers
	start := rand.N(len(peers))
	for i := range min(len(peers), firstProbes) {
		if p := peers[(start+i)%len(peers)]; p.isDue(now) {
			c.beginExam(p, now)
		}
	}
}

// finding is the outcome of an examination in which no probe was answered.
type finding uint8

const (
	undecided finding = iota
	absent
	deaf
)

func (c *Clerk) endExam(p *Peer, found finding, now time.Duration) {
	if found == deaf && !c.tickets.asking {
		c.setState(p, blocked, now)
	}
	e, longest := &p.exam, routing.LastRedial
	if p.state == blocked {
		longest = lastPause
	}
	if found == absent {
		c.setAbsent(p, true)
	}
	e.stop, e.nextAt = nil, now+routing.Jitter(routing.Doubled(routing.FirstRedial, e.rounds, longest))
	e.rounds++
}

// setAbsent wakes the calls that wait, since spare addresses are for when the advertised ones are absent.
// A peer that is back has thawed or restarted, and so is worth the next probe.
func (c *Clerk) setAbsent(p *Peer, absent bool) {
	e := &p.exam
	if e.absent == absent {
		return
	}
	if e.absent = absent; !absent {
		e.nextAt, e.lastAt = 0, 0
		c.rules.Budget.Recovery.Passed(datagram.MinSize / 2)
	}
	c.host.Changed()
}

// ProbeOnce is a whole examination, for a Host that never checks TCP. It returns the probe for an address of the peer's.
func (c *Clerk) ProbeOnce(p *Peer, to netip.AddrPort, now time.Duration) []Letter {
	p.exam.addrs = append(p.exam.addrs[:0], to)
	c.endExam(p, undecided, now+c.gap())
	return c.sealProbes(p, now)
}

// sealProbes returns a packet for each of a peer's addresses.
func (c *Clerk) sealProbes(p *Peer, now time.Duration) (letters []Letter) {
	if c.tickets.current == nil || p.place == gone {
		return nil
	}
	e := &p.exam
	c.drought.probes++
	for _, to := range e.addrs {
		if len(e.probes) == keptProbes {
			c.land(&e.probes[0].attempt)
			e.probes = slices.Delete(e.probes, 0, 1)
		}
		next := &probe{attempt{peer: p}, to}
		e.probes = append(e.probes, next)
		letters = append(letters, Letter{c.seal(&next.attempt, nil, nil, p.probeSize(), now), to})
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
	if !c.isPrompt(p, took) { // A probe waits only for the node's workers.
		c.strainedUntil = now + strainLasts
	}
	if c.setAbsent(p, false); took > probeLife || int(a.size) < p.probeSize() {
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
	c.begun, p.carriesLarge = true, true
	c.setState(p, open, now)
}
