package courier

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/wait"
)

const (
	// bufferBytes is asked of the kernel. The 416 KB that it usually allows hold the replies to mostCalls.
	bufferBytes = 1 << 20
	// portLasts is the least time between changes of the source port.
	portLasts = 2 * time.Second
	// errorPause follows a failure to read that names no packet, so that a lasting one takes no core.
	errorPause = time.Millisecond
)

// socket is the one from which all packets leave. The Courier's mu guards it.
type socket struct {
	conn  *net.UDPConn
	close context.CancelFunc
	// changeAt is the earliest time for another.
	changeAt time.Duration
}

// openSocket serves IPv4 and IPv6, as far as the machine has them. It needs mu.
func (c *Courier) openSocket(now time.Duration) error {
	conn, err := net.ListenUDP("udp", nil)
	if err != nil {
		return err
	}
	_ = conn.SetReadBuffer(bufferBytes) // A smaller one only loses packets.
	askForBounces(conn)
	life, stop := context.WithCancel(c.life)
	context.AfterFunc(life, func() { _ = conn.Close() })
	if old := c.socket; old.conn != nil {
		time.AfterFunc(routing.LongestPatience, old.close) // Its replies still count.
		c.socket.changeAt = now + portLasts
	}
	c.socket.conn, c.socket.close = conn, stop
	go c.read(conn)
	return nil
}

// changePort gets round a stale entry of a NAT or of connection tracking.
func (c *Courier) changePort() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now := c.now(); now >= c.socket.changeAt {
		_ = c.openSocket(now) // The old one stays.
	}
}

func (c *Courier) read(conn *net.UDPConn) {
	packet, reply := make([]byte, datagram.MaxSize), new(datagram.Reply)
	for {
		switch size, err := conn.Read(packet); {
		case err == nil:
			c.receive(packet[:size], reply)
		case errors.Is(err, net.ErrClosed):
			return
		case takeBounces(conn, c.bounced) == 0:
			time.Sleep(errorPause)
		}
	}
}

func (c *Courier) receive(packet []byte, r *datagram.Reply) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if call := c.clerk.Receive(packet, r, c.now()); call != nil {
		wait.Signal(call.wake)
	}
	if c.clerk.sender.Outdated() {
		c.refreshLater()
	}
}

func (c *Courier) bounced(to netip.AddrPort) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.clerk.bounced(to, c.now())
	c.wakeAll()
}

// post sends a packet, and never waits. The kernel reports a bounce to whichever call comes next, and that then sends nothing.
func (c *Courier) post(from *net.UDPConn, l Letter, by *outlet) {
	const tries = 3
	for range tries {
		if by.send(from, l) == nil {
			return
		}
		takeBounces(from, c.bounced)
	}
	c.bounced(l.To)
}
