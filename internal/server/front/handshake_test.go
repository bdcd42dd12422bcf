package front

import (
	"crypto/tls"
	"net"
	"testing"

	"github.com/regrid/regrid/internal/server/front/stats"
)

func (r *rig) awaitHandshakesInLine(n int) {
	r.t.Helper()
	r.await("handshakes in line", func(stats.Stats) bool {
		g := &r.server.handshakes
		g.mu.Lock()
		defer g.mu.Unlock()
		return g.waiting.Len() == n
	})
}

func TestHandshakesGoNewestFirstAndSkipThoseWhoLeft(t *testing.T) {
	r := variants[1].start(t, Config{})
	begun := make(chan string, 3)
	r.server.config.TLS.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		begun <- hello.Conn.RemoteAddr().String()
		return nil, nil
	}
	r.server.handshakes.enter(new(greeter)) // takes the only turn
	var clients [3]*testClient
	for i := range clients {
		clients[i] = r.dial()
		go func() { _ = clients[i].Conn.(*tls.Conn).Handshake() }() // a failure shows in the replies
		r.awaitHandshakesInLine(i + 1)
	}
	clients[1].Conn.(*tls.Conn).NetConn().Close()
	r.awaitHandshakesInLine(2)
	r.server.handshakes.pass()
	for _, c := range []*testClient{clients[2], clients[0]} {
		c.converse("PING -> PONG")
		if addr := <-begun; addr != c.LocalAddr().String() {
			t.Errorf("%s had the turn of %s", addr, c.LocalAddr())
		}
	}
	r.await("the one that left to be forgotten", func(s stats.Stats) bool { return s.Clients == 2 })
}

func TestSlowHandshakeHoldsUpNoOther(t *testing.T) {
	r := variants[1].start(t, Config{})
	for _, sent := range []string{"", "\x16\x03\x01\x02\x00\x01"} {
		conn, err := net.Dial("tcp", r.addr)
		must(t, err)
		defer conn.Close()
		_, err = conn.Write([]byte(sent))
		must(t, err)
	}
	r.dial().converse("PING -> PONG")
	if s := r.server.Stats(); s.Rejected > 0 {
		t.Error("it waited for the slow ones to time out")
	}
}
