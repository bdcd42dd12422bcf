package courier

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"github.com/regrid/regrid/internal/routing"
)

const (
	// checkBytes is about what a TCP check sends.
	checkBytes = 320
	// A client that has nothing to spare checks an absent peer again in one examination of rarely.
	rarely = 6
)

// tcpCheck shows whether a running process serves TCP at a peer's address. It is as patient as a connection, so that it is
// answered wherever one would be. It therefore outlives examinations, whose probes must not wait so long. The Courier's mu guards it.
type tcpCheck struct {
	// done is closed once the rest is set.
	done             chan struct{}
	took             time.Duration
	answered, prompt bool
}

// awaitTCPCheck waits for up to probeLife. A check that takes longer still counts when it ends. It returns nil if there is to be none.
func (c *Courier) awaitTCPCheck(ctx context.Context, p *Peer) *tcpCheck {
	select {
	case c.checking <- struct{}{}:
		defer func() { <-c.checking }()
	case <-time.After(c.clerk.gap()): // One slow check shows as much as five.
		return nil
	}
	k := c.checkTCP(ctx, p)
	if k == nil {
		return nil
	}
	select {
	case <-k.done:
		return k
	case <-time.After(probeLife):
	case <-ctx.Done():
	}
	return new(tcpCheck)
}

// checkTCP starts one, unless one is under way.
func (c *Courier) checkTCP(ctx context.Context, p *Peer) *tcpCheck {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p.exam.tcpCheck != nil || ctx.Err() != nil {
		return p.exam.tcpCheck
	}
	began, budget := c.now(), &c.config.Budget.Recovery
	if !budget.Spend(checkBytes, began) {
		if p.exam.absent && rand.N(rarely) > 0 {
			return nil
		}
		budget.Charge(checkBytes, began) // Otherwise the probe before it would always take what there is.
	}
	k := &tcpCheck{done: make(chan struct{})}
	p.exam.tcpCheck = k
	go func() {
		k.answered = hangsUp(c.life, p.name)
		c.mu.Lock()
		defer c.mu.Unlock()
		now := c.now()
		p.exam.tcpCheck, k.took = nil, now-began
		k.prompt = k.answered && c.clerk.checked(p, k.took, now)
		close(k.done)
	}()
	return k
}

// hangsUp connects and ends its side at once, and reports whether the node then ends its own.
// That takes no handshake of TLS, and a frozen node's kernel would do only the first.
func hangsUp(ctx context.Context, addr string) bool {
	dialer := net.Dialer{Timeout: routing.ConnectTimeout}
	conn, err := dialer.DialContext(ctx, "tcp", addr)
	if err != nil {
		return false
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, routing.ConnectTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Unix(1, 0)) })()
	if err := conn.(*net.TCPConn).CloseWrite(); err != nil {
		return false
	}
	_, err = conn.Read(make([]byte, 1))
	return err == nil || errors.Is(err, io.EOF)
}
