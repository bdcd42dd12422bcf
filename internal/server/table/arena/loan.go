package arena

import (
	"runtime"
	"sync"
)

// LeastLent is the size of the smallest cell that can be lent.
const LeastLent = largestRecent + 1

// Loan lets any goroutine read a cell. If that is freed or moved meanwhile, its memory stays in use until the loan ends.
type Loan struct {
	bytes   []byte
	ending  ending
	cleanup runtime.Cleanup
}

// ending also keeps the arena's memory mapped.
type ending struct {
	arena *Arena
	ref   Ref
}

type loans struct {
	cells map[Ref]lentCell

	// ended has the cell of each loan that has ended since Reclaim.
	mu    sync.Mutex
	ended []Ref
}

type lentCell struct {
	loans int
	freed bool
}

// Lend returns a loan of some of a cell's bytes.
func (a *Arena) Lend(ref Ref, from, to int) *Loan {
	if to < LeastLent {
		panic("arena: a small cell is lent")
	}
	if a.Reclaim(); a.loans.cells == nil {
		a.loans.cells = map[Ref]lentCell{}
	}
	a.loans.cells[ref] = lentCell{loans: a.loans.cells[ref].loans + 1}
	l := &Loan{bytes: a.Cell(ref)[from:to:to], ending: ending{a, ref}}
	l.cleanup = runtime.AddCleanup(l, ending.end, l.ending)
	return l
}

// Bytes lie in the cell, and must not be changed. A nil loan has none.
func (l *Loan) Bytes() []byte {
	if l == nil {
		return nil
	}
	return l.bytes
}

// End ends a loan, which may be nil. One that is left to the garbage collector ends by itself.
func (l *Loan) End() {
	if l.Bytes() != nil {
		l.cleanup.Stop()
		l.ending.end()
		l.bytes = nil
	}
}

func (e ending) end() {
	all := &e.arena.loans
	all.mu.Lock()
	defer all.mu.Unlock()
	all.ended = append(all.ended, e.ref)
}

// Reclaim frees the cells that only a loan had kept.
func (a *Arena) Reclaim() {
	all := &a.loans
	if len(all.cells) == 0 {
		return
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, ref := range all.ended {
		cell := all.cells[ref]
		if cell.loans--; cell.loans > 0 {
			all.cells[ref] = cell
		} else if delete(all.cells, ref); cell.freed {
			a.Free(ref)
		}
	}
	all.ended = all.ended[:0]
}

// putOff reports whether a cell is lent, and then has it freed later.
func (l *loans) putOff(ref Ref) bool {
	cell, lent := l.cells[ref]
	if lent {
		l.cells[ref] = lentCell{cell.loans, true}
	}
	return lent
}
