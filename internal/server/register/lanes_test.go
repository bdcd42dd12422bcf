package register

import (
	"math/rand/v2"
	"testing"
	"unsafe"
)

// The table may forget, but must not invent an acknowledgement or call an old id novel.
func TestLanesErrOnlyByForgetting(t *testing.T) {
	for _, doublingsLeft := range []int{0, 3, maxLaneDoublings} {
		table, random := Lanes{fewerDoublings: maxLaneDoublings - doublingsLeft}, rand.New(rand.NewPCG(1, 2))
		latest := map[uint64]int64{}
		for now := range int64(50_000) {
			lane, time := random.Uint64N(500)*0x100_0001_0001, now+1+random.Int64N(2000)
			before, novel := table.note(ownLane{name: lane}, time, 0)
			exact := before == latest[lane] && novel == (time > before)
			if before > latest[lane] || novel && time <= latest[lane] || doublingsLeft == maxLaneDoublings && !exact {
				t.Fatalf("%d after %d: got %d, %v", time, latest[lane], before, novel)
			}
			latest[lane] = max(latest[lane], time)
		}
		if table.size() > min(1<<doublingsLeft, 1024) {
			t.Errorf("%d buckets", table.size())
		}
	}
}

func TestLanesThatHaveGoneMakeRoom(t *testing.T) {
	var table Lanes
	for now := range int64(100_000) {
		table.note(ownLane{name: uint64(now)}, now+1, now-100)
	}
	if table.size() > 256 {
		t.Errorf("%d buckets for 100 lanes", table.size())
	}
}

func (t *Lanes) size() (buckets int) {
	for _, segment := range t.segments {
		buckets += len(segment)
	}
	return buckets
}

func TestALargeTableOfLanesGrowsInSmallStepsAndForgetsNone(t *testing.T) {
	const lanes = 40_000
	var table Lanes
	for lane := range uint64(lanes) {
		before := table.size()
		table.note(ownLane{name: lane}, int64(lane)+1, 0)
		if grown := table.size() - before; grown > laneSegments {
			t.Fatalf("lane %d added %d buckets", lane, grown)
		}
	}
	for lane := range uint64(lanes) {
		if e := table.find(ownLane{name: lane}); e == nil || e.time != int64(lane)+1 {
			t.Fatalf("lane %d has %+v", lane, e)
		}
	}
}

func TestATableOfLanesIsNotMostlyEmpty(t *testing.T) {
	const lanes = 44_000
	var table Lanes
	random := rand.New(rand.NewPCG(1, 2))
	for range lanes {
		table.note(ownLane{name: random.Uint64()}, 1, 0)
	}
	if bytes := table.size() * int(unsafe.Sizeof(laneBucket{})); bytes > 110*lanes {
		t.Errorf("a lane takes %d bytes", bytes/lanes)
	}
}
