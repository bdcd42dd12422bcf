package repair

import (
	"math"
	"testing"
	"time"
)

const (
	// A busy driver takes a step in each stepTime, and a page is thought to cost pageCost.
	stepTime, pageCost = 100 * time.Microsecond, 20 * time.Microsecond
)

// spender takes all the time that it is given.
type spender struct {
	SpareTime
	now time.Duration
	// longest is the most that any step has spent since it was last cleared.
	longest time.Duration
}

func (s *spender) take(preferred bool) (spent time.Duration) {
	for ; !s.usedUp(s.now, preferred); spent += pageCost {
		s.spend(pageCost)
	}
	return spent
}

// spell follows a note with steps until the next, and returns the share of that time which they have spent.
func (s *spender) spell(busy float64, cores int) float64 {
	s.noteQueue()
	s.Note(busy, false, cores, SpareEvery)
	var all time.Duration
	for range SpareEvery / stepTime {
		s.now += stepTime
		spent := s.take(false)
		all, s.longest = all+spent, max(s.longest, spent)
	}
	return float64(all) / float64(SpareEvery)
}

func TestCatchUpsTakeWhatIsSpareWhateverTheyAreThoughtToCost(t *testing.T) {
	for _, requests := range []float64{0, 0.5, 0.95} {
		for _, trueCost := range []float64{0.1, 1, 1.5} {
			var s spender
			var share float64
			for range 2 * assuredAfter / SpareEvery {
				share = trueCost * s.spell(min(requests+share, 1), 1)
			}
			if want := max(busyEnough-requests, trueCost*assuredShare); math.Abs(share-want) > 0.01 {
				t.Errorf("beside %v for requests, and at %v times the cost, they take %v and not %v", requests, trueCost, share, want)
			}
		}
	}
}

func TestCatchUpsTakeOnlyOneCoresSpareTime(t *testing.T) {
	const cores = 4
	for _, requests := range []float64{0, 0.5, 0.75} {
		var s spender
		var share float64
		for range time.Second / SpareEvery {
			share = s.spell(requests+share/cores, cores)
		}
		if want := busyEnough - requests; math.Abs(share-want) > 0.01 {
			t.Errorf("beside %v of each core for requests, they take %v of the driver and not %v", requests, share, want)
		}
	}
}

func TestSpareTimeComesInEvenly(t *testing.T) {
	var s spender
	var share float64
	for range time.Second / SpareEvery {
		share = s.spell(0.7+share, 1)
	}
	if s.longest > pageCost || share < 0.1 {
		t.Errorf("catch-ups take %v of the time, and up to %v in a step", share, s.longest)
	}
}

func TestPreferredWorkLeavesNoTimeForTheRest(t *testing.T) {
	var s spender
	var preferred, rest time.Duration
	s.Note(0.65, false, 4, SpareEvery)
	for ; s.now < time.Second; s.now += stepTime {
		rest += s.take(false)
		preferred += s.take(true)
	}
	if rest > 0 || preferred < time.Second/6 {
		t.Errorf("preferred work gets %v, and the rest %v", preferred, rest)
	}
}

func TestUnusedTimeDoesNotAddUp(t *testing.T) {
	var s SpareTime
	var now time.Duration
	for ; now < 100*time.Second; now += time.Second {
		s.Note(0, false, 4, time.Second)
		s.usedUp(now, true)
	}
	if s.Note(1, false, 4, SpareEvery); !s.usedUp(now, true) {
		t.Errorf("full cores have %v to spare", s.left)
	}
}

func TestLullsDoNotCostCatchUpsTheirAssuredShare(t *testing.T) {
	var s spender
	for i := range 2 * assuredAfter / SpareEvery {
		s.noteQueue()
		s.Note(1, false, 1, SpareEvery)
		if s.now += SpareEvery; i%2 != 0 {
			s.take(true)
		}
	}
	if s.share < 0.9*assuredShare {
		t.Errorf("they get %v of full cores", s.share)
	}
}
