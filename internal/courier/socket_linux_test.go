package courier

import (
	"net"
	"net/netip"
	"os"
	"os/exec"
	"testing"

	"github.com/regrid/regrid/internal/datagram"
)

// The test runs itself again in a network of its own, whose only link takes a byte a second.
func TestAFullUplinkOnlyLosesPackets(t *testing.T) {
	const inside = "COURIER_TEST_NARROW"
	if os.Getenv(inside) == "" {
		t.Parallel()
		const narrow = `ip link set lo up && tc qdisc add dev lo root tbf rate 8bit burst 2000 limit "$0" && exec "$@"`
		if err := exec.Command("unshare", "--net", "sh", "-c", narrow, "1", "true").Run(); err != nil {
			t.Skip("it needs root, and tc:", err)
		}
		for _, queue := range []string{"3000", "100000000"} { // The first overflows, and the second fills the socket's buffer.
			cmd := exec.Command("unshare", "--net", "sh", "-c", narrow, queue, os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=1m")
			cmd.Env = append(os.Environ(), inside+"=1")
			if out, err := cmd.CombinedOutput(); err != nil {
				t.Errorf("with a queue of %s bytes: %v\n%.500s", queue, err, out)
			}
		}
		return
	}
	node, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort("127.0.0.1:0")))
	must(t, err)
	defer node.Close()
	c, f := New(t.Context(), Config{}), newQuietFleet(t, 5)
	c.mu.Lock()
	c.clerk.Init(f, f.rules)
	c.clerk.SetIndex(f.view.index, f.now)
	to := node.LocalAddr().(*net.UDPAddr).AddrPort()
	c.clerk.Resume(f.tickets.current, []netip.AddrPort{to, to, to, to, to}, f.now)
	must(t, c.openSocket(f.now))
	call := NewCall()
	next, _, _ := c.clerk.Advance(call, nil, f.now)
	c.mu.Unlock()
	for range 10 << 20 / datagram.UsualSize {
		c.post(c.socket.conn, next.Letter, new(outlet))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	same(t, c.clerk.inState[open], 5)
}

func TestSendingAllocatesNothing(t *testing.T) {
	conn, err := net.ListenUDP("udp", nil)
	must(t, err)
	defer conn.Close()
	to := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), conn.LocalAddr().(*net.UDPAddr).AddrPort().Port())
	by, letter := new(outlet), Letter{make([]byte, datagram.UsualSize), to}
	same(t, testing.AllocsPerRun(100, func() { must(t, by.send(conn, letter)) }), 0)
}
