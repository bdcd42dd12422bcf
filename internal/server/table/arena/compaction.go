package arena

import "slices"

// A page can go back to the system only when all of its cells are free, which removals at
// random hardly ever bring about. So when much is held and unused, a compaction marks the
// highest spans as leaving, as far as there is free room below for their cells. The arena does
// not know who holds a cell, so its user goes over all Refs and calls Move.

type compaction struct {
	// held and spanned are as the compaction found them.
	held, spanned int64
	// stuck is the waste that the last compaction could do nothing about.
	stuck int64
}

const (
	// toleratedWaste is what a large arena may waste beside a quarter of what is used.
	toleratedWaste = 2 * hugePage
	// releasedAtOnce pages take about a tenth of a millisecond to give back.
	releasedAtOnce = 4
)

// BeginCompaction starts one if enough is wasted, and reports whether it has.
func (a *Arena) BeginCompaction() bool {
	c, held := &a.compaction, a.Held()
	waste := held - a.used
	c.stuck = min(c.stuck, waste)
	if waste <= c.stuck+a.used/4+min(held/2, toleratedWaste) {
		return false
	}
	c.held, c.spanned = held, a.spanned
	a.forgetRecent()
	a.markLeaving()
	return true
}

func (a *Arena) markLeaving() {
	// spare counts each class's free cells, and holes the free units below the one in hand.
	spare, holes := make([]int64, len(a.classes)), int64(0)
	for index, c := range a.classes {
		for _, s := range c.open {
			spare[index] += int64(s.cells - s.count)
		}
	}
	for _, r := range a.regions.list {
		for _, taken := range r.taken {
			holes += int64(1 - taken)
		}
	}
	othersHaveRoom := func(s *span) bool { return spare[s.class] >= int64(s.cells) }
	var leaving []*span
	for _, r := range slices.Backward(a.regions.list) {
		for unit := regionUnits - 1; unit >= 0; unit-- {
			switch s := r.first[unit]; {
			case s == nil:
				holes -= int64(1 - r.taken[unit])
			case othersHaveRoom(s):
				spare[s.class] -= int64(s.cells)
				leaving = append(leaving, s)
			case holes >= s.bytes/unitBytes:
				holes -= s.bytes / unitBytes
				leaving = append(leaving, s)
			}
		}
	}
	for _, s := range slices.Backward(a.spans) {
		if s != nil && s.unit == noUnit && othersHaveRoom(s) {
			spare[s.class] -= int64(s.cells)
			leaving = append(leaving, s)
		}
	}
	for _, s := range leaving {
		if s.count < s.cells {
			a.close(s)
		}
		a.views[s.number].leaving = true
		if s.count == 0 {
			a.dropSpan(s)
		}
	}
}

// Leaving reports whether the compaction wants a cell moved.
func (a *Arena) Leaving(ref Ref) bool { return a.views[ref>>cellBits].leaving }

// Move copies a cell to a new one of the same size, and frees it.
func (a *Arena) Move(ref Ref) Ref {
	old := a.Cell(ref)
	moved := a.Alloc(len(old))
	copy(a.Cell(moved), old)
	a.Free(ref)
	return moved
}

// EndCompaction gives a few empty pages back. Call it until it reports that it is done.
// Cells that were not moved stay where they are.
func (a *Arena) EndCompaction() (done bool) {
	if a.regions.release(releasedAtOnce) {
		return false
	}
	a.endMoves()
	if c := &a.compaction; a.Held() >= c.held && a.spanned >= c.spanned {
		c.stuck = a.Held() - a.used
	}
	return true
}

func (a *Arena) endMoves() {
	for number := range a.views {
		if !a.views[number].leaving {
			continue
		}
		a.views[number].leaving = false
		if s := a.spans[number]; s.count < s.cells {
			a.open(s)
		}
	}
}
