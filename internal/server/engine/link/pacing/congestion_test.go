package pacing

import (
	"testing"
	"time"
)

// work has frames come for a while, each after a chore of so many bytes, if any.
func (w wire) work(period, trip time.Duration, chore int) {
	const gap = 10 * time.Millisecond
	for range period / gap {
		if chore > 0 {
			w.Charge(w.peer, 0, 1, chore)
		}
		w.exchange(gap, trip)
	}
}

func TestCongestionOutlastsItsLinkButALongerPathIsNone(t *testing.T) {
	const long = 500 * time.Millisecond
	w := newWire(time.Millisecond)
	w.work(time.Second, long/2, 0)
	if w.work(time.Second, long, 0); w.Congested(w.peer) {
		t.Error("a link without chores is congested")
	}
	if w.work(time.Second, long, 1); w.Congested(w.peer) {
		t.Error("a level delay is taken for congestion")
	}
	w.work(time.Second, long+2*fullQueue, 1)
	w.Reset(w.peer)
	if credit := w.Credit(w.peer, 0, 1); !w.Congested(w.peer) || credit > 2*leastCredit {
		t.Errorf("the next link has forgotten the queue, and has %d bytes of credit", credit)
	}
	if w.work(2*drainSpan+congestionLasts, long, 1); w.Congested(w.peer) {
		t.Error("a longer path is congested for good")
	}
}
