package poll

import (
	"testing"
	"time"
)

func TestALargePoolIsFullWhileItHasLittleTimeToSpareButSome(t *testing.T) {
	phases := []struct {
		percentBusy   time.Duration
		backlog, full bool
		lasts         time.Duration
	}{
		{60, false, false, time.Second},
		{75, false, true, time.Second},
		{60, false, true, time.Second},
		{99, true, true, swampedAfter / 2},
		{99, true, false, time.Second},
		{90, false, false, swampedLasts / 2},
		{90, false, true, swampedLasts},
		{45, false, false, time.Second},
	}
	for _, size := range []int{2, 4} {
		p, now := pool{Poller: new(Poller), size: size}, time.Duration(0)
		for i, phase := range phases {
			if p.queues.length.Store(0); phase.backlog {
				p.queues.length.Store(1)
			}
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
