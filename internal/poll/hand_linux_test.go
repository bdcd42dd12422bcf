package poll

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestRepliesCarryTheAcksOfInputThatWasReadLate(t *testing.T) {
	p, err := New()
	must(t, err)
	t.Cleanup(p.Close)
	e, _ := serve(t, p, nil, []byte("request"))
	e.full = true // so that it gives no reply, after which the kernel would delay them itself
	w := p.NewWorker(64)
	for e.socket.inputAt.Load() == 0 {
		w.Wait()
	}
	time.Sleep(ackedAloneAfter)
	w.Turn()
	quick, err := unix.GetsockoptInt(e.socket.fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK)
	if err != nil || quick != 0 {
		t.Errorf("TCP_QUICKACK is %d (%v)", quick, err)
	}
}
