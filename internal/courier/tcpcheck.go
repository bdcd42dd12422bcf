package courier

import (
	"context"
	"errors"
	"io"
	"net"
	"time"

	"github.com/regrid/regrid/internal/routing"
)

// tcpCheck shows whether a running process serves TCP at a peer's address. It is as patient as a connection, so that it is
// answered wherever one would be. It therefore outlives examinations, whose probes must not wait so long. The Courier's mu guards it.
type tcpCheck struct {
	// done is closed once endedAt and answered are set.
	done             chan struct{}
	beganAt, endedAt time.Duration
	answered         bool
}

// awaitTCPCheck waits for up to probeLife. A TCP check that takes longer is left to a later examination.
func (c *Courier) awaitTCPCheck(ctx context.Context, p *Peer) (answered bool, took time.Duration) {
	k := c.checkTCP(p)
	select {
	case <-k.done:
	case <-time.After(probeLife):
	case <-ctx.Done():
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if k.endedAt == 0 {
		return false, c.now() - k.beganAt
	}
	if p.exam.tcpCheck == k {
		p.exam.tcpCheck = nil
	}
	return k.answered, k.endedAt - k.beganAt
}

// checkTCP starts one, unless the last is still of use. One that had ended before the peer's present silence is not.
func (c *Courier) checkTCP(p *Peer) *tcpCheck {
	c.mu.Lock()
	defer c.mu.Unlock()
	if k := p.exam.tcpCheck; k != nil && (k.endedAt == 0 || k.endedAt >= p.exam.since) {
		return k
	}
	k := &tcpCheck{done: make(chan struct{}), beganAt: c.now()}
	p.exam.tcpCheck = k
	go func() {
		answered := hangsUp(c.life, p.name)
		c.mu.Lock()
		defer c.mu.Unlock()
		k.answered, k.endedAt = answered, c.now()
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
