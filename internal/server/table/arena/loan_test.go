package arena

import (
	"bytes"
	"runtime"
	"testing"
)

func filled(a *Arena, b byte) Ref {
	ref := a.Alloc(2 * LeastLent)
	copy(a.Cell(ref), bytes.Repeat([]byte{b}, 2*LeastLent))
	return ref
}

func TestALentCellLastsUntilItsLastLoanEnds(t *testing.T) {
	var a Arena
	ref := filled(&a, 1)
	first, second := a.Lend(ref, 0, LeastLent), a.Lend(ref, 1, 2*LeastLent)
	moved := a.Move(ref)
	first.End()
	first.End()
	a.Reclaim()
	other := filled(&a, 2)
	if !bytes.Equal(second.Bytes(), bytes.Repeat([]byte{1}, 2*LeastLent-1)) {
		t.Fatal("the cell has been used again")
	}
	second.End()
	a.Lend(moved, 0, LeastLent).End() // This cell is not freed with its loan.
	a.Reclaim()
	a.Free(moved)
	if a.Free(other); a.Used() != 0 {
		t.Errorf("%d bytes are still in use", a.Used())
	}
}

func TestALoanThatIsDroppedEnds(t *testing.T) {
	var a Arena
	ref := filled(&a, 1)
	a.Lend(ref, 0, LeastLent)
	a.Free(ref)
	for tries := 0; a.Used() > 0; tries++ {
		if tries == 10_000 {
			t.Fatal("the cell is still in use")
		}
		runtime.GC()
		a.Reclaim()
	}
}
