package courier

import (
	"context"
	"net"
	"net/netip"

	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/wait"
)

// This file finds out why a peer does not answer. A dead, frozen or overloaded node must not be taken for one to
// which datagrams do not pass: all its clients would then greet it with a handshake, at the worst time.

const (
	// mostAddresses bounds those of one host name that are tried.
	mostAddresses = 4
	// The verdict takes more probes for lastProbes times the gap or the TCP check's wait, and then lastGaps times as long for the last. A node keeps no packet waiting for as long.
	lastProbes, lastGaps = 10, 5
)

// examine needs mu.
func (c *Courier) examine(p *Peer) (stop func()) {
	ctx, stop := context.WithCancel(c.life)
	go func() {
		defer stop()
		found := c.runExam(ctx, p)
		c.mu.Lock()
		defer c.mu.Unlock()
		if ctx.Err() == nil { // Otherwise its state has changed.
			c.clerk.endExam(p, found, c.now())
		}
	}()
	return stop
}

func (c *Courier) runExam(ctx context.Context, p *Peer) finding {
	c.resolve(ctx, p)
	c.probe(ctx, p)
	if !wait.For(ctx, c.clerk.gap()) || !c.wantsVerdict(p) {
		return undecided
	}
	check := c.awaitTCPCheck(ctx, p)
	if check == nil {
		return undecided
	} else if !check.answered {
		return absent
	}
	if !c.wantsVerdict(p) {
		return undecided
	}
	if c.changePort(); !check.prompt {
		return undecided
	}
	// The link has room, so these are free.
	gap := min(max(c.clerk.gap(), check.took), longestGap)
	pace := min(gap, 2*routing.Silence) // A starved node may run only for moments, which sparse probes would miss.
	for range int(lastProbes * gap / pace) {
		c.probe(ctx, p)
		wait.For(ctx, pace)
	}
	wait.For(ctx, lastGaps*gap)
	return deaf
}

func (c *Courier) wantsVerdict(p *Peer) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.clerk.wantsVerdict(p, c.now())
}

// resolve looks the peer's name up, unless its known address has yet to fail a probe. What it knew stays if that fails.
func (c *Courier) resolve(ctx context.Context, p *Peer) {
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

func (c *Courier) probe(ctx context.Context, p *Peer) {
	var letters []Letter
	c.mu.Lock()
	if ctx.Err() == nil {
		letters = c.clerk.sealProbes(p, c.now())
	}
	from := c.socket.conn
	c.mu.Unlock()
	for _, l := range letters {
		c.post(from, l, new(outlet))
	}
}
