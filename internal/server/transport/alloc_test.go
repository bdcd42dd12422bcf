// The race detector makes sync.Pool drop buffers at random, crypto/tls's included.

//go:build !race

package transport

import "testing"

func TestSendAllocatesNothing(t *testing.T) {
	plainAndTLS(t, func(t *testing.T, a, b *end) {
		connect(t, a, b)
		frame := make([]byte, 100)
		if n := testing.AllocsPerRun(500, func() { a.Send(2, frame); a.serve() }); n > 0 {
			t.Errorf("%v allocations a frame", n)
		}
	})
}
