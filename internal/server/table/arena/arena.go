// Package arena hands out cells of memory that the garbage collector neither scans nor
// counts, and that are named by 32 bits. A cell stays where it is until it is freed.
//
// Cells of one size class lie together in a span. An arena's first spans are small
// and come from Go's heap, so a small arena costs little and makes no system call.
// The rest are runs of units in mapped regions. An arena needs no closing: its memory
// goes when it becomes unreachable, and no cell may be used after that.
//
// An arena is not safe for concurrent use, but its loans are. Its zero value is empty.
package arena

import (
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/regrid/regrid/internal/prefetch"
)

// Ref names a cell: its span's number, then its place in the span. It is never all ones.
type Ref uint32

const (
	cellBits = 11
	maxCells = 1 << cellBits
	maxSpans = 1<<(32-cellBits) - 1

	minCell = unitBytes / maxCells
	// minSpan is the size of a class's first span. They double from there up to a unit.
	minSpan = 512
	// heapBytes is how much comes from Go's heap before anything is mapped.
	heapBytes = hugePage
)

// Capacity is how many bytes an arena can hold in any mix of sizes.
const Capacity = (maxSpans - heapBytes/minCell) * unitBytes

// Arena holds cells.
type Arena struct {
	// views and spans are indexed by a span's number, and vacant lists unused numbers.
	views   []view
	spans   []*span
	vacant  []uint32
	classes []class
	regions regions
	loans   loans

	// used is the size of all cells that are in use, spanned that of all spans, and
	// onHeap that of the spans in Go's heap.
	used, spanned, onHeap int64
	compaction            compaction
}

// view is the little that it takes to find a cell. It is apart from the span, so that
// all views stay in the processor's cache.
type view struct {
	base  unsafe.Pointer
	size  uint32
	class uint8
	// leaving is set while a compaction empties the span.
	leaving bool
}

type span struct {
	number, class int32
	count, cells  int32
	bytes         int64
	// unit is the first of its run, or noUnit.
	unit int32
	// openAt is its place in its class's open list, if it is there.
	openAt int32
	// used has a bit for each cell, and full one for each word of used.
	full uint32
	used [maxCells / 64]uint64
}

const noUnit = -1

type class struct {
	// open lists the spans that have room and are not leaving. The last is the warmest.
	open    []*span
	spanned int64
	// recent are cells that were just freed, which their spans still count as used. Most
	// frees are followed by an Alloc, and this spares both a cache miss on the span.
	recent []Ref
}

// A class keeps recentCells, if they are no larger than largestRecent.
const recentCells, largestRecent = 32, 4 << 10

// classOf rounds a size up to a multiple of 8, and from 128 on by at most an eighth.
func classOf(size int) (index, cell int) {
	last := uint(max(size, minCell) - 1)
	shift := max(bits.Len(last)-4, 3)
	return (shift-3)*8 + int(last>>shift), int(last>>shift+1) << shift
}

// Used returns the size of all cells that are in use.
func (a *Arena) Used() int64 { return a.used }

// Held returns the memory that the arena takes from the system.
func (a *Arena) Held() int64 { return a.onHeap + a.Mapped() }

// Mapped returns the part of Held that Go's runtime knows nothing of.
func (a *Arena) Mapped() int64 { return int64(a.regions.resident) * hugePage }

// Cell returns the whole of a cell, which is aligned to 8 bytes.
func (a *Arena) Cell(ref Ref) []byte {
	v := &a.views[ref>>cellBits]
	return Bytes(unsafe.Add(v.base, uintptr(ref%maxCells)*uintptr(v.size)), v.size)
}

// Prefetch starts to load what Cell will need. The ref may be of no cell.
func (a *Arena) Prefetch(ahead *prefetch.List, ref Ref) {
	if i := int(ref >> cellBits); i < len(a.views) {
		prefetch.AddLine(ahead, &a.views[i])
	}
}

// Bytes is unsafe.Slice for a cell, without the ten instructions of that function's checks.
func Bytes(cell unsafe.Pointer, size uint32) []byte {
	return (*[math.MaxInt32]byte)(cell)[:size:size]
}

// Alloc returns a cell of at least the given size, with any contents.
func (a *Arena) Alloc(size int) Ref {
	index, cell := classOf(size)
	a.used += int64(cell)
	a.haveClass(index)
	c := &a.classes[index]
	if last := len(c.recent) - 1; last >= 0 {
		ref := c.recent[last]
		c.recent = c.recent[:last]
		return ref
	}
	if len(c.open) == 0 {
		a.addSpan(index, cell)
	}
	s := c.open[len(c.open)-1]
	word := bits.TrailingZeros32(^s.full)
	bit := bits.TrailingZeros64(^s.used[word])
	s.used[word] |= 1 << bit
	if ^s.used[word] == 0 {
		s.full |= 1 << word
	}
	s.count++
	if s.count == s.cells {
		a.close(s)
	}
	return Ref(s.number)<<cellBits | Ref(word*64+bit)
}

// Free ends the use of a cell. Its contents last until the next Alloc or compaction.
func (a *Arena) Free(ref Ref) {
	v := &a.views[ref>>cellBits]
	if v.size >= LeastLent && a.loans.putOff(ref) {
		return
	}
	a.used -= int64(v.size)
	if v.size > largestRecent || v.leaving {
		a.giveToSpan(ref)
		return
	}
	c := &a.classes[v.class]
	if len(c.recent) == recentCells {
		a.giveToSpans(c.recent[:recentCells/2])
		c.recent = slices.Delete(c.recent, 0, recentCells/2)
	}
	c.recent = append(c.recent, ref)
}

// giveToSpans lets the cells' cache misses overlap.
func (a *Arena) giveToSpans(refs []Ref) {
	var ahead prefetch.List
	for _, ref := range refs {
		if s := a.spans[ref>>cellBits]; s != nil { // Or the compiler would check for nil by a load, which waits for memory.
			prefetch.AddLine(&ahead, s)
			prefetch.AddLine(&ahead, &s.used[ref%maxCells/64])
		}
	}
	ahead.Fetch()
	for _, ref := range refs {
		a.giveToSpan(ref)
	}
}

func (a *Arena) forgetRecent() {
	for index := range a.classes {
		c := &a.classes[index]
		a.giveToSpans(c.recent)
		c.recent = c.recent[:0]
	}
}

func (a *Arena) giveToSpan(ref Ref) {
	s, v := a.spans[ref>>cellBits], &a.views[ref>>cellBits]
	word, bit := ref%maxCells/64, uint64(1)<<(ref%64)
	if s.used[word]&bit == 0 {
		panic("arena: a cell was freed twice")
	}
	s.used[word] &^= bit
	s.full &^= 1 << word
	if s.count == s.cells && !v.leaving {
		a.open(s)
	}
	s.count--
	// A class keeps its last open span, or one cell that comes and goes would make a span each time.
	if s.count == 0 && (v.leaving || len(a.classes[s.class].open) > 1) {
		a.dropSpan(s)
	}
}

func (a *Arena) open(s *span) {
	c := &a.classes[s.class]
	s.openAt = int32(len(c.open))
	c.open = append(c.open, s)
}

func (a *Arena) close(s *span) {
	c := &a.classes[s.class]
	last := len(c.open) - 1
	moved := c.open[last]
	c.open[s.openAt], moved.openAt = moved, s.openAt
	c.open[last] = nil
	c.open = c.open[:last]
}

func (a *Arena) addSpan(index, cell int) {
	s := &span{class: int32(index), unit: noUnit}
	var memory []byte
	small := max(int(min(max(a.classes[index].spanned, minSpan), unitBytes))/cell, 1) * cell
	if a.onHeap+int64(small) <= heapBytes || cell > regionBytes {
		memory = make([]byte, small)
		a.onHeap += int64(small)
	} else {
		memory = a.regions.take(s, unitsFor(cell))
	}
	s.bytes, s.cells = int64(len(memory)), int32(len(memory)/cell)
	if last := len(a.vacant) - 1; last >= 0 {
		s.number, a.vacant = int32(a.vacant[last]), a.vacant[:last]
	} else {
		s.number = int32(len(a.spans))
		a.spans, a.views = append(a.spans, nil), append(a.views, view{})
		a.checkSpans()
	}
	a.spans[s.number], a.views[s.number] = s, view{base: unsafe.Pointer(&memory[0]), size: uint32(cell), class: uint8(index)}
	a.enter(s)
}

func (a *Arena) haveClass(index int) {
	for len(a.classes) <= index {
		a.classes = append(a.classes, class{})
	}
}

func (a *Arena) checkSpans() {
	if len(a.spans) > maxSpans {
		panic("arena: out of memory: more than its capacity is in use")
	}
}

// unitsFor returns the shortest run that cells of a size fill to within a sixteenth.
func unitsFor(cell int) int {
	units := (cell + unitBytes - 1) / unitBytes
	for units*unitBytes%cell > units*unitBytes/16 {
		units++
	}
	return units
}

// enter makes a span known to its class.
func (a *Arena) enter(s *span) {
	a.classes[s.class].spanned += s.bytes
	a.spanned += s.bytes
	if s.count < s.cells {
		a.open(s)
	}
}

// dropSpan is for an empty span.
func (a *Arena) dropSpan(s *span) {
	if !a.views[s.number].leaving {
		a.close(s)
	}
	a.classes[s.class].spanned -= s.bytes
	a.spanned -= s.bytes
	if s.unit == noUnit {
		a.onHeap -= s.bytes
	} else {
		a.regions.put(s)
	}
	a.spans[s.number], a.views[s.number] = nil, view{}
	a.vacant = append(a.vacant, uint32(s.number))
}
