package register

import (
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
)

// crampedLanes cannot grow, and has only so many free ways in each of its 16 pairs.
func crampedLanes(ways int) *Lanes {
	two := []*lanePage{{}, {}}
	for _, page := range two {
		for i := range pageBuckets {
			for way := range laneWays {
				if 2*way+i%2 >= ways {
					page[i].ways[way] = laneEntry{lane: ownLane{name: math.MaxUint64}, time: math.MaxInt64}
				}
			}
		}
	}
	return &Lanes{pages: slices.Repeat(two, 1<<lanePageBits/len(two))}
}

// The table may forget, but must not invent an acknowledgement or call an old id novel.
func TestLanesErrOnlyByForgetting(t *testing.T) {
	roomy := new(Lanes)
	for _, table := range []*Lanes{crampedLanes(1), crampedLanes(4), roomy} {
		random := rand.New(rand.NewPCG(1, 2))
		latest := map[uint64]int64{}
		for now := range int64(50_000) {
			lane, time := random.Uint64N(500)*0x100_0001_0001, now+1+random.Int64N(2000)
			before, novel := table.note(ownLane{name: lane}, time, 0)
			exact := before == latest[lane] && novel == (time > before)
			if before > latest[lane] || novel && time <= latest[lane] || table == roomy && !exact {
				t.Fatalf("%d after %d: got %d, %v", time, latest[lane], before, novel)
			}
			latest[lane] = max(latest[lane], time)
		}
	}
	if roomy.size() > 1024 {
		t.Errorf("%d buckets", roomy.size())
	}
}

func TestAPageThatIsSplitStillKnowsWhatItHasForgotten(t *testing.T) {
	const forgotten = 300
	var table Lanes
	for lane := range uint64(forgotten) {
		table.note(ownLane{name: lane}, 10+int64(lane), 9+int64(lane))
	}
	for lane := range uint64(5000) {
		table.note(ownLane{name: forgotten + lane}, 1000, 0)
	}
	for lane := range uint64(forgotten) {
		if _, novel := table.note(ownLane{name: lane}, 10+int64(lane), 0); novel {
			t.Fatalf("lane %d's id is novel again", lane)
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
	for i, page := range t.pages {
		if i == 0 || page != t.pages[i-1] {
			buckets += len(page)
		}
	}
	return buckets
}

func TestALargeTableOfLanesGrowsInSmallStepsAndForgetsNone(t *testing.T) {
	const lanes = 40_000
	var table Lanes
	for lane := range uint64(lanes) {
		before := table.size()
		table.note(ownLane{name: lane}, int64(lane)+1, 0)
		if grown := table.size() - before; grown > 4*pageBuckets {
			t.Fatalf("lane %d added %d buckets", lane, grown)
		}
	}
	for lane := range uint64(lanes) {
		if e := table.find(ownLane{name: lane}); e == nil || e.time != int64(lane)+1 {
			t.Fatalf("lane %d has %+v", lane, e)
		}
	}
}

func TestATableOfLanesIsNotMostlyEmptyAndLeavesNoGarbage(t *testing.T) {
	const lanes = 44_000
	var table Lanes
	var before, after runtime.MemStats
	random := rand.New(rand.NewPCG(1, 2))
	runtime.ReadMemStats(&before)
	for range lanes {
		table.note(ownLane{name: random.Uint64()}, 1, 0)
	}
	runtime.ReadMemStats(&after)
	if bytes := after.TotalAlloc - before.TotalAlloc; bytes > 90*lanes {
		t.Errorf("%d bytes were allocated for a lane", bytes/lanes)
	}
}
