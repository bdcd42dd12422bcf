package persist

import "testing"

// A revert with memory gives a machine another clock's id, and the loss of its marker gives it the first again.
func TestEachStayOnAClockHasABootOfItsOwn(t *testing.T) {
	const home, away = 0x1111111122222222, 0x3333333344444444
	commitUnder := func(boot uint64) []byte { return (&lifetime{boot: boot}).appendRecord([]byte("records")) }
	first := Stay(home, nil, 10)
	second := Stay(home, commitUnder(Stay(away, commitUnder(first), 20)), 30)
	if uint32(first)|1 == uint32(second)|1 {
		t.Errorf("both stays go by %x", first)
	}
	for _, boot := range []uint64{home, first, second} { // Earlier releases went by the clock's id.
		if got := Stay(home, commitUnder(boot), 40); got != boot {
			t.Errorf("a restart has turned %x into %x", boot, got)
		}
	}
}
