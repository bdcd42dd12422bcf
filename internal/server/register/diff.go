package register

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/regrid/regrid/internal/wire"
)

const (
	// gap is the run of equal bytes that ends an edit in place.
	gap = 8
	// anchor is the run of equal bytes that ends an edit of another length. It is
	// longer, because it is searched for, and texts repeat short runs.
	anchor = 32
	// searchSlack is how much further than an insertion a removal is looked for.
	searchSlack = 256
	// cheapEdits is a cost that a second attempt is not worth trying to beat.
	cheapEdits = 128
)

// differ works out the edits between two values, whatever commands led from one
// to the other. It is built for a few changed fields, and gives up early on a
// rewrite. Any result is correct; a poor match only makes it longer.
type differ struct {
	inPlace, shifted []byte
}

// diff returns edits for applyEdits, valid until the next call, and their cost.
// It fails if that is over the budget.
func (d *differ) diff(old, next []byte, budget int) (edits []byte, cost int, ok bool) {
	// If half of the value is new, it is cheaper to store it whole, which also clears the
	// chain's debt.
	budget = min(budget, len(next)/2)
	sameSize := len(old) == len(next)
	suffix := commonSuffix(old, next)
	old, next = old[:len(old)-suffix], next[:len(next)-suffix]
	if sameSize {
		d.inPlace, cost = appendEdits(d.inPlace[:0], old, next, 0, budget, endInPlace)
		if cost <= budget {
			edits, ok, budget = d.inPlace, true, cost-1
		}
		if cost <= cheapEdits {
			return edits, cost, ok
		}
	}
	var shiftedCost int
	d.shifted, shiftedCost = appendEdits(d.shifted[:0], old, next, suffix, budget, endShifted)
	if shiftedCost <= budget {
		return d.shifted, shiftedCost, true
	}
	return edits, cost, ok
}

// An editEnd gets two texts that differ at their first byte, and says how much
// of each to pass over to bring them in step again.
type editEnd func(old, next []byte) (remove, insert int)

// appendEdits stops once the cost is over the budget. Both texts are followed
// by suffix more bytes.
func appendEdits(dst, old, next []byte, suffix, budget int, end editEnd) (_ []byte, cost int) {
	for {
		keep := commonPrefix(old, next)
		old, next = old[keep:], next[keep:]
		if len(old)+len(next) == 0 {
			return dst, cost
		}
		remove, insert := end(old, next)
		if cost+insert > budget {
			return dst, cost + insert
		}
		start := len(dst)
		dst = wire.AppendBytes(appendUvarints(dst, keep, remove), next[:insert])
		old, next, cost = old[remove:], next[insert:], cost+len(dst)-start
		if remove != insert {
			cost += (len(old) + suffix) / movedPerDebt
		}
	}
}

func endInPlace(old, next []byte) (remove, insert int) {
	for at := 1; at+gap <= len(old); at += gap {
		if binary.LittleEndian.Uint64(old[at:]) == binary.LittleEndian.Uint64(next[at:]) {
			at -= commonSuffix(old[:at], next[:at])
			return at, at
		}
	}
	return len(old), len(next)
}

// endShifted takes anchors from the new text at doubling distances, and looks
// for each in the old. So its time follows the size of the edit.
func endShifted(old, next []byte) (remove, insert int) {
	for at := anchor / 2; at+anchor <= len(next); at *= 2 {
		found := nearest(old[:min(len(old), 2*at+searchSlack)], next[at:at+anchor], at)
		if found >= 0 {
			back := commonSuffix(old[:found], next[:at])
			return found - back, at - back
		}
	}
	return len(old), len(next)
}

// nearest returns the place of needle in text that is closest to the given one.
func nearest(text, needle []byte, to int) int {
	to = min(to, len(text))
	from := 0
	after := bytes.Index(text[to:], needle)
	if after >= 0 {
		from = max(to-after, 0)
	}
	before := text[from:min(to+len(needle)-1, len(text))]
	switch {
	case bytes.Contains(before, needle): // much quicker than LastIndex when it is not there
		return from + bytes.LastIndex(before, needle)
	case after >= 0:
		return to + after
	}
	return -1
}

// block is how much is compared at once by the runtime's vector code.
const block = 512

func commonPrefix(a, b []byte) (n int) {
	size := min(len(a), len(b))
	for n+block <= size && bytes.Equal(a[n:n+block], b[n:n+block]) {
		n += block
	}
	for ; n+8 <= size; n += 8 {
		if x := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); x != 0 {
			return n + bits.TrailingZeros64(x)/8
		}
	}
	for n < size && a[n] == b[n] {
		n++
	}
	return n
}

func commonSuffix(a, b []byte) (n int) {
	size := min(len(a), len(b))
	a, b = a[len(a)-size:], b[len(b)-size:]
	for n+block <= size && bytes.Equal(a[size-n-block:size-n], b[size-n-block:size-n]) {
		n += block
	}
	for n < size && a[size-n-1] == b[size-n-1] {
		n++
	}
	return n
}
