package front

import (
	"crypto/tls"
	"io"
	"net"
	"sync"
	"testing"

	"github.com/regrid/regrid/internal/server/front/stats"
)

func (r *rig) awaitLobby(waiting int) {
	r.t.Helper()
	r.await("connections to wait", func(stats.Stats) bool {
		l := &r.server.lobby
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.waiting.Len() != waiting {
			return false
		}
		spoken, _ := l.waiting.Back().Value.(*newcomer).peek()
		return spoken
	})
}

func TestACrowdComesInNewestFirstWithoutThoseWhoLeft(t *testing.T) {
	for _, v := range variants[:2] {
		r := v.start(t, Config{})
		l, begun := &r.server.lobby, make(chan string, 8)
		if v.tls {
			r.server.config.TLS.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
				begun <- hello.Conn.RemoteAddr().String()
				return nil, nil
			}
		}
		l.mu.Lock()
		l.free = 0
		l.mu.Unlock()
		var clients [3]*testClient
		var sending sync.WaitGroup
		for i := range clients {
			clients[i] = r.dial()
			sending.Go(func() { _, _ = io.WriteString(clients[i], "PING\r\n") }) // a failure shows in the replies
			r.awaitLobby(i + 1)
		}
		clients[1].Close()
		l.mu.Lock()
		left := l.waiting.Front().Next().Value.(*newcomer)
		left.accepted = left.accepted.Add(-leastPatience)
		l.mu.Unlock()
		r.await("one to leave", func(stats.Stats) bool { return left.gaveUp() })
		r.paused(func() { // so that the first plain one keeps the turn
			r.server.passTurn()
			l.mu.Lock()
			defer l.mu.Unlock()
			if !v.tls && l.waiting.Back().Value != left {
				t.Error("the newest did not go first")
			}
		})
		if sending.Wait(); v.tls && <-begun != clients[2].LocalAddr().String() {
			t.Error("the newest did not shake hands first")
		}
		clients[2].expect("PONG")
		clients[0].expect("PONG")
		r.await("the one that left to be forgotten", func(s stats.Stats) bool { return s.Clients == 2 && s.Commands == 2 })
	}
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
