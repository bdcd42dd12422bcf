package link

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/engine/timing"
)

// Busy peers make frames wait as a network's queue does. Only the path's length tells the two apart.
func TestQueuesThatComeAndGoPaceOnlyARealNetwork(t *testing.T) {
	for path, paced := range map[time.Duration]bool{60 * time.Microsecond: false, 2 * time.Millisecond: true} {
		var s Set
		var l link
		clock := timing.Clock{Now: time.Second, Awake: time.Second}
		arrive := func(trip time.Duration) {
			clock.Now, clock.Awake = clock.Now+time.Millisecond, clock.Awake+time.Millisecond
			var stamps [timestampBytes]byte
			binary.LittleEndian.PutUint32(stamps[4:], timestamp(&clock)-uint32(trip.Microseconds()))
			l.delay.demand++
			l.delay.read(stamps[:], &clock, time.Second)
		}
		arrive(path)
		for i := range 10_000 {
			arrive(path + time.Duration(1+i%4)*300*time.Microsecond)
		}
		if gap := s.gap(&l); gap > 0 != paced {
			t.Errorf("a path of %v has a gap of %v", path, gap)
		}
	}
}
