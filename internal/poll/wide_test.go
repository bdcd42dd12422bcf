package poll

import (
	"testing"
	"time"
)

func TestALargePoolIsFullWhileItsWorkersHaveLittleTimeToSpare(t *testing.T) {
	for size, full := range map[int][]bool{4: {false, true, true, false}, 2: {false, false, false, false}} {
		p, now := pool{Poller: new(Poller), size: size}, time.Duration(0)
		for i, busy := range []time.Duration{60, 75, 60, 45} {
			for range 1000 {
				for range size {
					p.addLoad(now, now+busy*time.Microsecond)
				}
				now += 100 * time.Microsecond
			}
			if p.Full() != full[i] {
				t.Errorf("%d workers, in phase %d: full is %t", size, i, p.Full())
			}
		}
	}
}
