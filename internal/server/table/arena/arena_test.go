package arena

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"
	"unsafe"
)

// tenant holds cells, each filled with a byte of its own.
type tenant struct {
	t      *testing.T
	random *rand.Rand
	arena  Arena
	cells  []held
}

type held struct {
	ref  Ref
	fill byte
}

func newTenant(t *testing.T, seed uint64) *tenant {
	return &tenant{t: t, random: rand.New(rand.NewPCG(seed, 1))}
}

func (n *tenant) grow(to int64, size func() int) {
	for n.arena.Used() < to {
		want := size()
		h := held{n.arena.Alloc(want), byte(n.random.Uint32())}
		cell := n.arena.Cell(h.ref)
		if len(cell) < want || uintptr(unsafe.Pointer(&cell[0]))%8 != 0 {
			n.t.Fatalf("asked for %d bytes and got %d at %p", want, len(cell), cell)
		}
		cell[0] = h.fill
		for done := 1; done < len(cell); done *= 2 {
			copy(cell[done:], cell[:done])
		}
		n.cells = append(n.cells, h)
	}
}

func (n *tenant) shrink(to int64) {
	for n.arena.Used() > to {
		i, last := n.random.IntN(len(n.cells)), len(n.cells)-1
		n.arena.Free(n.cells[i].ref)
		n.cells[i], n.cells = n.cells[last], n.cells[:last]
	}
}

// compact returns the most that was held meanwhile.
func (n *tenant) compact() (peak int64) {
	for n.arena.BeginCompaction() {
		for i, h := range n.cells {
			if n.arena.Leaving(h.ref) {
				n.cells[i].ref = n.arena.Move(h.ref)
			}
		}
		peak = max(peak, n.arena.Held())
		for !n.arena.EndCompaction() {
		}
	}
	return peak
}

func (n *tenant) check() {
	n.t.Helper()
	var used int64
	for _, h := range n.cells {
		cell := n.arena.Cell(h.ref)
		if bytes.Count(cell, []byte{h.fill}) != len(cell) {
			n.t.Fatalf("a cell of %d bytes was overwritten", len(cell))
		}
		used += int64(len(cell))
	}
	if used != n.arena.Used() {
		n.t.Fatalf("the cells take %d bytes, and the arena counts %d", used, n.arena.Used())
	}
}

func (n *tenant) upTo(limit int) func() int { return func() int { return n.random.IntN(limit) } }

func TestClassesFitClosely(t *testing.T) {
	lastIndex, lastCell := classOf(0)
	for size := range 3 << 20 {
		index, cell := classOf(size)
		if cell < size || cell%8 != 0 || cell > max(size+7, size+size/8, minCell) || (index == lastIndex) != (cell == lastCell) {
			t.Fatalf("size %d has class %d of %d bytes, after class %d of %d", size, index, cell, lastIndex, lastCell)
		}
		if index != lastIndex && unitsFor(cell) > regionUnits {
			t.Fatalf("a span of %d-byte cells does not fit a region", cell)
		}
		lastIndex, lastCell = index, cell
	}
}

func TestSmallArenaMapsNothing(t *testing.T) {
	n := newTenant(t, 1)
	n.grow(2000, n.upTo(100))
	if n.arena.Held() > 8<<10 {
		t.Errorf("%d bytes are held for %d", n.arena.Held(), n.arena.Used())
	}
	n.grow(heapBytes/3, n.upTo(2000))
	if len(n.arena.regions.list) > 0 {
		t.Errorf("a region is mapped for %d bytes", n.arena.Used())
	}
}

func TestMemoryFollowsUse(t *testing.T) {
	const full = 96 << 20
	for _, largest := range []int{600, 20 << 10, 1 << 20} {
		n := newTenant(t, uint64(largest))
		n.grow(full, n.upTo(largest))
		for _, left := range []int64{full * 2 / 3, full / 4, 0} {
			before := n.arena.Held()
			n.shrink(left)
			if peak := n.compact(); peak > before+before/8 {
				t.Errorf("cells to %d: a compaction took memory from %d to %d", largest, before, peak)
			}
			n.check()
			// Each size class may have a span that is partly empty.
			if limit := left + left/4 + toleratedWaste + min(left, 12*int64(largest)); n.arena.Held() > limit {
				t.Errorf("cells to %d: %d bytes are held for %d", largest, n.arena.Held(), left)
			}
		}
		if n.arena.Mapped() != 0 {
			t.Errorf("cells to %d: %d bytes stay mapped for nothing", largest, n.arena.Mapped())
		}
	}
}

func TestTheProcessCountsWhatItsArenasHaveMapped(t *testing.T) {
	expect := func(want int64) {
		t.Helper()
		for end := time.Now().Add(time.Minute); AllMapped() != want; runtime.GC() {
			if time.Now().After(end) {
				t.Fatalf("%d bytes are counted, and not %d", AllMapped(), want)
			}
		}
	}
	kept, dropped := newTenant(t, 1), newTenant(t, 2)
	kept.grow(40<<20, kept.upTo(20<<10))
	dropped.grow(40<<20, dropped.upTo(20<<10))
	expect(kept.arena.Mapped() + dropped.arena.Mapped())
	runtime.KeepAlive(dropped)
	kept.shrink(10 << 20)
	kept.compact()
	expect(kept.arena.Mapped())
	runtime.KeepAlive(kept)
}

func TestCellLargerThanARegion(t *testing.T) {
	n := newTenant(t, 1)
	n.grow(1, func() int { return regionBytes + 1 })
	n.check()
}
