package script

import "testing"

// Under the race detector, this also shows that a paused script leaves the counts alone.
func TestTheWorkOfALongScriptsSlicesAddsUp(t *testing.T) {
	l := NewLong()
	defer l.Stop()
	l.Start(Job{Source: []byte("for _ = 1, 2e6 do end return 1")}, nil)
	slices := 0
	for reply, work := l.Continue(); reply == nil; reply, work = l.Continue() {
		if slices++; work < workOf(sliceSteps, 0)/2 || work > 2*workOf(sliceSteps, 0) {
			t.Fatalf("slice %d takes %v", slices, work)
		}
	}
	if slices < 10 {
		t.Errorf("it took %d slices", slices)
	}
}
