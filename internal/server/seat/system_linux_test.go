package seat

import (
	"runtime"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func ownCPUs(t *testing.T) []int {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		t.Fatal(err)
	}
	return list(&set)
}

func TestThreadIsConfinedAndGetsAllItsCPUsBack(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	l, p, before := new(linux), part{index: 1, of: 2}, ownCPUs(t)
	if len(before) < 2 || !l.canWatch() {
		t.Skip("no seats here")
	}
	if !l.confine(p) || !slices.Equal(ownCPUs(t), p.among(before)) {
		t.Errorf("confined to %v of %v", ownCPUs(t), before)
	}
	if l.release(); !slices.Equal(ownCPUs(t), before) {
		t.Errorf("released to %v, not %v", ownCPUs(t), before)
	}
}

func TestVisitorUsesTheSeatsCPUsOnlyMeanwhile(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	s, before := Row(2)[1], ownCPUs(t)
	if len(before) < 2 || !new(linux).canWatch() {
		t.Skip("no seats here")
	}
	for s, want := range map[*Seat][]int{s: slices.Sorted(slices.Values(s.part.among(before))), nil: before} {
		var during []int
		s.Visit(func() { during = ownCPUs(t) })
		if !slices.Equal(during, want) || !slices.Equal(ownCPUs(t), before) {
			t.Errorf("visited on %v, want %v; then on %v of %v", during, want, ownCPUs(t), before)
		}
	}
}
