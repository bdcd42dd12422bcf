package share

import "testing"

func TestOneSmallThingDoesNotDoubleThePriceOfALargeOne(t *testing.T) {
	const small, large, limit = 1, 1000, 2000
	for _, order := range [][2]int64{{small, large}, {large, small}} {
		var p Pool
		if p.Add("rides", order[0]); !p.Allows("rides", order[1], limit) {
			t.Errorf("a user who holds %d of %d may not take %d", order[0], limit, order[1])
		}
	}
}

func TestAUserLeavesRoomForOneMoreOfWhatItKeepsTaking(t *testing.T) {
	const limit = 8000
	for _, each := range []int64{1, 1000, 4000} {
		var p Pool
		for p.Allows("rides", each, limit) {
			p.Add("rides", each)
		}
		if p.Total() < limit/2 || p.Total() > limit*7/8+1 || !p.Allows("fares", each, limit) {
			t.Errorf("%d at a time, it has taken %d of %d", each, p.Total(), limit)
		}
	}
}
