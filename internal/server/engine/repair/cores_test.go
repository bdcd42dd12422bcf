package repair

import (
	"math"
	"testing"
	"time"
)

func TestCatchUpsTakeWhatIsSpareWhateverTheyAreThoughtToCost(t *testing.T) {
	for _, requests := range []float64{0, 0.5, 0.95} {
		for _, trueCost := range []float64{0.1, 1, 1.5} {
			var s SpareTime
			var share float64
			for range 2 * assuredAfter / SpareEvery {
				s.noteQueue()
				s.Note(min(requests+share, 1), false, 1, SpareEvery)
				granted := time.Duration(s.left.Load())
				s.spend(granted)
				share = trueCost * float64(granted) / float64(SpareEvery)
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
		var s SpareTime
		var share float64
		for range time.Second / SpareEvery {
			s.noteQueue()
			s.Note(requests+share/cores, false, cores, SpareEvery)
			granted := time.Duration(s.left.Load())
			s.spend(granted)
			share = float64(granted) / float64(SpareEvery)
		}
		if want := busyEnough - requests; math.Abs(share-want) > 0.01 {
			t.Errorf("beside %v of each core for requests, they take %v of the driver and not %v", requests, share, want)
		}
	}
}

func TestUnusedTimeDoesNotAddUp(t *testing.T) {
	var s SpareTime
	for range 100 {
		s.Note(0, false, 4, time.Second)
	}
	if s.Note(1, false, 4, SpareEvery); !s.usedUp() {
		t.Errorf("full cores have %v to spare", time.Duration(s.left.Load()))
	}
}

func TestLullsDoNotCostCatchUpsTheirAssuredShare(t *testing.T) {
	var s SpareTime
	for i := range 2 * assuredAfter / SpareEvery {
		s.noteQueue()
		if s.Note(1, false, 1, SpareEvery); i%2 != 0 {
			s.spend(time.Duration(s.left.Load()))
		}
	}
	if share := float64(s.granted) / float64(SpareEvery); share < 0.9*assuredShare {
		t.Errorf("they get %v of full cores", share)
	}
}
