package courier

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/wait"
)

// This file finds out why a peer does not answer. A dead, frozen or overloaded node must not be taken for one to
// which datagrams do not pass: all its clients would then greet it with a handshake, at the worst time.

const (
	// A reply counts for up to probeLife. On a slower network calls take TCP.
	probeLife = routing.ProbeLife
	// keptProbes bounds those in flight to one peer, and mostAddresses those of one host name that are tried.
	keptProbes, mostAddresses = 16, 4
	// longestGap bounds the wait for a probe before the next step.
	longestGap = 250 * time.Millisecond
	// The verdict takes more probes for lastProbes times that wait or the knock's, and then lastGaps times as long for the last. A node keeps no packet waiting for as long.
	lastProbes, lastGaps = 10, 5
	// While calls have another way, or the cluster shows strain, a peer is only probed until it has been shut for slowVerdict.
	slowVerdict = 3 * time.Second
	// strainLasts is how long a sign of overload is remembered.
	strainLasts = 10 * time.Second
)

// exam is the state of a peer's examinations. The Courier's mu guards it.
type exam struct {
	// stop is set while one is running.
	stop context.CancelFunc
	// since is when the peer has got its state. rounds counts its examinations from then, and nextAt is the earliest time for another.
	since, nextAt time.Duration
	rounds        int
	// absent is set if the last knock got no answer, and nothing has come since.
	absent bool
	// knock, if set, is under way, or has ended and no examination has seen that yet.
	knock *knock
	// addrs are those of the peer's name.
	addrs []netip.AddrPort
	// probes is a ring.
	probes    *[keptProbes]probe
	nextProbe int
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

func (c *Courier) gap() time.Duration { return min(c.config.Silence, longestGap) }

// examine starts an examination of a peer that is not open, unless it is too soon. It needs mu.
func (c *Courier) examine(p *peer, now time.Duration) {
	e := &p.exam
	if p.state == open || p.shared || e.stop != nil || now < e.nextAt {
		return
	}
	if p.state == shut && (e.rounds == 0 || now > e.nextAt+slowVerdict) { // The time in which nobody asked shows nothing.
		e.since = now
	}
	ctx, stop := context.WithCancel(c.life)
	e.stop = stop
	go func() {
		defer stop()
		found := c.runExam(ctx, p)
		c.mu.Lock()
		defer c.mu.Unlock()
		if ctx.Err() == nil { // Otherwise its state has changed.
			c.endExam(p, found, c.now())
		}
	}()
}

// finding is the outcome of an examination in which no probe was answered.
type finding uint8

const (
	undecided finding = iota
	absent
	deaf
)

func (c *Courier) runExam(ctx context.Context, p *peer) finding {
	c.resolve(ctx, p)
	c.probe(ctx, p)
	if !wait.For(ctx, c.gap()) || !c.wantsVerdict(p) {
		return undecided
	}
	answered, took := c.awaitKnock(ctx, p)
	if took > 2*c.gap() { // It takes two round trips.
		c.noteStrain()
	}
	if !answered {
		return absent
	}
	if !c.wantsVerdict(p) {
		return undecided
	}
	c.changePort()
	gap := min(max(c.gap(), took), longestGap)
	pace := min(gap, 2*routing.Silence) // A starved node may run only for moments, which sparse probes would miss.
	for range int(lastProbes * gap / pace) {
		c.probe(ctx, p)
		wait.For(ctx, pace)
	}
	wait.For(ctx, lastGaps*gap)
	return deaf
}

func (c *Courier) noteStrain() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.strainedUntil = c.now() + strainLasts
}

// wantsVerdict follows a first probe that has had no answer.
func (c *Courier) wantsVerdict(p *peer) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.now()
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

// endExam needs mu.
func (c *Courier) endExam(p *peer, found finding, now time.Duration) {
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
		c.announce()
	}
	e.stop, e.nextAt = nil, now+routing.Jitter(routing.Doubled(routing.FirstRedial, e.rounds, longest))
	e.rounds++
}

// resolve looks the peer's name up, unless its known address has yet to fail a probe. What it knew stays if that fails.
func (c *Courier) resolve(ctx context.Context, p *peer) {
	c.mu.Lock()
	known := len(p.exam.addrs) > 0 && p.exam.rounds == 0
	c.mu.Unlock()
	if known {
		return
	}
	addrs, err := lookUp(ctx, p.name)
	if err != nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	p.exam.addrs = addrs
}

func lookUp(ctx context.Context, name string) ([]netip.AddrPort, error) {
	ctx, cancel := context.WithTimeout(ctx, routing.ConnectTimeout)
	defer cancel()
	host, service, err := net.SplitHostPort(name)
	if err != nil {
		return nil, err
	}
	port, err := net.DefaultResolver.LookupPort(ctx, "tcp", service)
	if err != nil {
		return nil, err
	}
	hosts, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	var addrs []netip.AddrPort
	for _, ip := range hosts[:min(len(hosts), mostAddresses)] {
		addrs = append(addrs, netip.AddrPortFrom(ip.Unmap(), uint16(port)))
	}
	return addrs, err
}

// probe sends a packet of the largest size to each of a peer's addresses.
func (c *Courier) probe(ctx context.Context, p *peer) {
	for _, l := range c.sealProbes(ctx, p) {
		c.post(l)
	}
}

func (c *Courier) sealProbes(ctx context.Context, p *peer) (letters []letter) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e, now := &p.exam, c.now()
	if ctx.Err() != nil || c.tickets.current == nil || p.place == gone {
		return nil
	}
	if e.probes == nil {
		e.probes = new([keptProbes]probe)
	}
	for _, to := range e.addrs {
		next := &e.probes[e.nextProbe%keptProbes]
		e.nextProbe++
		c.land(&next.attempt)
		*next = probe{attempt{peer: p}, to}
		letters = append(letters, letter{c.socket.conn, c.seal(&next.attempt, nil, nil, datagram.MaxSize, now), to})
	}
	return letters
}

// dropProbes needs mu.
func (c *Courier) dropProbes(p *peer) {
	if p.exam.probes == nil {
		return
	}
	for i := range p.exam.probes {
		c.land(&p.exam.probes[i].attempt)
	}
	p.exam.probes = nil
}

// probed takes the sealed reply to a probe. It needs mu.
func (c *Courier) probed(a *attempt, r *datagram.Reply, now time.Duration) {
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
		c.announce()
		return
	}
	for i := range p.exam.probes {
		if sent := &p.exam.probes[i]; &sent.attempt == a {
			p.addr = sent.to
		}
	}
	c.dropProbes(p)
	c.begun = true
	c.setState(p, open, now)
}
