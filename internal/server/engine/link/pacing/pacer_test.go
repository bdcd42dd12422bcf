package pacing

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/engine/limit"
	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// Busy peers make frames wait as a network's queue does. Only the path's length tells the two apart.
func TestQueuesThatComeAndGoPaceOnlyARealNetwork(t *testing.T) {
	for path, paced := range map[time.Duration]bool{60 * time.Microsecond: false, 2 * time.Millisecond: true} {
		clock := timing.Clock{Now: time.Second, Awake: time.Second}
		pacer, peer := New(&clock, &limit.Limits{Delay: time.Second}), &quorum.Peer{}
		arrive := func(trip time.Duration) {
			clock.Now, clock.Awake = clock.Now+time.Millisecond, clock.Awake+time.Millisecond
			pacer.Admit(peer, true, 0)
			pacer.Read(peer, &frame.Prefix{Echo: timestamp(&clock) - uint32(trip.Microseconds())})
		}
		arrive(path)
		for i := range 10_000 {
			arrive(path + time.Duration(1+i%4)*300*time.Microsecond)
		}
		if gap := pacer.Gap(peer, true); gap > 0 != paced {
			t.Errorf("a path of %v has a gap of %v", path, gap)
		}
	}
}
