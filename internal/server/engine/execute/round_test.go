package execute

import "testing"

func TestFreeRoundsKeepLittleMemory(t *testing.T) {
	var rs rounds
	for range 2 {
		var taken []*round
		for range 4 * mostSpareBytes / largestSpare {
			r := rs.take()
			r.replies = append(r.replies, make([]byte, largestSpare)...)
			taken = append(taken, r)
		}
		kept := 0
		for _, r := range taken {
			rs.give(r)
			kept += r.capacity()
		}
		if kept != rs.spareBytes || kept < mostSpareBytes/2 || kept > mostSpareBytes*9/8 {
			t.Errorf("%d bytes are kept, and %d counted", kept, rs.spareBytes)
		}
	}
}
