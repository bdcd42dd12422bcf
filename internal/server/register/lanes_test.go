package register

import (
	"math/rand/v2"
	"testing"
)

// The table may forget, but must not invent an acknowledgement or call an old id novel.
func TestLanesErrOnlyByForgetting(t *testing.T) {
	for _, doublingsLeft := range []int{0, 3, maxLaneDoublings} {
		table, random := Lanes{doublings: maxLaneDoublings - doublingsLeft}, rand.New(rand.NewPCG(1, 2))
		latest := map[uint64]int64{}
		for now := range int64(50_000) {
			lane, time := random.Uint64N(500)*0x100_0001_0001, now+1+random.Int64N(2000)
			before, novel := table.note(lane, time, 0)
			exact := before == latest[lane] && novel == (time > before)
			if before > latest[lane] || novel && time <= latest[lane] || doublingsLeft == maxLaneDoublings && !exact {
				t.Fatalf("%d after %d: got %d, %v", time, latest[lane], before, novel)
			}
			latest[lane] = max(latest[lane], time)
		}
		if len(table.buckets) > min(1<<doublingsLeft, 1024) {
			t.Errorf("%d buckets", len(table.buckets))
		}
	}
}

func TestLanesThatHaveGoneMakeRoom(t *testing.T) {
	var table Lanes
	for now := range int64(100_000) {
		table.note(uint64(now), now+1, now-100)
	}
	if len(table.buckets) > 256 {
		t.Errorf("%d buckets for 100 lanes", len(table.buckets))
	}
}
