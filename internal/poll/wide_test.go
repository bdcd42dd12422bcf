package poll

import (
	"testing"
	"time"
)

func TestALargePoolIsFullWhileItHasLittleTimeToSpareButSome(t *testing.T) {
	phases := []struct {
		percentBusy time.Duration
		waiting     int32
		lasts       time.Duration
		full        bool
	}{
		{60, 0, time.Second, false},
		{75, 0, time.Second, true},
		{60, 0, time.Second, true},
		{99, swampedBy, time.Second, true},
		{99, swampedBy + 1, time.Millisecond, false},
		{90, 0, swampedLasts / 2, false},
		{90, 0, swampedLasts, true},
		{45, 0, time.Second, false},
	}
	for _, size := range []int{2, 4} {
		p, now := pool{Poller: new(Poller), size: size}, time.Duration(0)
		for i, phase := range phases {
			p.queues.length.Store(phase.waiting)
			for end := now + phase.lasts; now < end; now += 100 * time.Microsecond {
				for range size {
					p.noteTurn(now, now+phase.percentBusy*time.Microsecond, false)
				}
			}
			if p.Full() != (phase.full && size > 2) {
				t.Errorf("%d workers, in phase %d: full is %t", size, i, p.Full())
			}
		}
	}
}
