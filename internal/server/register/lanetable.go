package register

import (
	"slices"

	"github.com/regrid/regrid/internal/prefetch"
)

// laneTable maps lanes to the numbers of packs, in 12 bytes a slot and with no
// pointers for the garbage collector to follow. It is made of segments that split when
// they are full, so growing never moves more than one. The zero value is empty.
type laneTable struct {
	// directory has the segment for each value of a key's first depth bits.
	directory []*laneSegment
	depth     uint
	// zero is for lane 0, whose key would be that of a free slot.
	zero    laneSegment
	scratch []laneSlot
	// slots counts those of all segments.
	slots int
}

const (
	// maxSegmentSlots take some tens of microseconds to split.
	maxSegmentSlots = 1 << 12
	// maxSegmentDepth suffices for 170 million lanes. It bounds the directory if a
	// client picks lanes whose keys start alike; their segment then grows instead.
	maxSegmentDepth = 16
)

// laneSegment is an open-addressed table with linear probing. Its keys share their
// first depth bits.
type laneSegment struct {
	slots []laneSlot
	used  int
	depth uint
}

// laneSlot holds a spread lane in halves, which spares it padding. The zero slot
// is free.
type laneSlot struct{ high, low, pack uint32 }

func (s laneSlot) free() bool { return s.high|s.low == 0 }

func (s laneSlot) hash() uint64 { return uint64(s.high)<<32 | uint64(s.low) }

// locate returns the lane's segment and its slot's key.
func (t *laneTable) locate(lane uint64) (*laneSegment, laneSlot) {
	h := spread(lane)
	if h == 0 {
		return &t.zero, laneSlot{low: 1}
	}
	if t.directory == nil {
		t.directory = []*laneSegment{{}}
	}
	return t.directory[h>>(64-t.depth)], laneSlot{high: uint32(h >> 32), low: uint32(h)}
}

func (s *laneSegment) home(key laneSlot) int {
	return int(key.hash() << s.depth >> 32 * uint64(len(s.slots)) >> 32)
}

func (s *laneSegment) next(i int) int { return (i + 1) & (len(s.slots) - 1) }

// probe returns where the key is, or would go.
func (s *laneSegment) probe(key laneSlot) int {
	i := s.home(key)
	for !s.slots[i].free() && (s.slots[i].high != key.high || s.slots[i].low != key.low) {
		i = s.next(i)
	}
	return i
}

func (t *laneTable) prefetch(ahead *prefetch.List, lane uint64) {
	if s, key := t.locate(lane); s.used > 0 {
		prefetch.AddValue(ahead, &s.slots[s.home(key)])
	}
}

func (t *laneTable) get(lane uint64) (pack uint32, ok bool) {
	s, key := t.locate(lane)
	if s.used == 0 {
		return 0, false
	}
	slot := s.slots[s.probe(key)]
	return slot.pack, !slot.free()
}

// swap sets a lane's pack, and returns the one that it had.
func (t *laneTable) swap(lane uint64, pack uint32) (earlier uint32, ok bool) {
	s, key := t.locate(lane)
	for ; 3*s.used >= 2*len(s.slots); s, _ = t.locate(lane) {
		if len(s.slots) < maxSegmentSlots || s.depth == maxSegmentDepth {
			t.slots += s.grow()
		} else {
			t.split(s, key)
		}
	}
	slot := &s.slots[s.probe(key)]
	earlier, ok = slot.pack, !slot.free()
	if !ok {
		s.used++
	}
	*slot = laneSlot{key.high, key.low, pack}
	return earlier, ok
}

func (s *laneSegment) grow() (added int) {
	old := s.slots
	s.slots = make([]laneSlot, max(2*len(old), 8))
	for _, slot := range old {
		if !slot.free() {
			s.slots[s.probe(slot)] = slot
		}
	}
	return len(s.slots) - len(old)
}

// split gives the upper half of the keys of a segment, in which key belongs, to a new one.
func (t *laneTable) split(s *laneSegment, key laneSlot) {
	if s.depth == t.depth {
		doubled := make([]*laneSegment, 0, 2*len(t.directory))
		for _, segment := range t.directory {
			doubled = append(doubled, segment, segment)
		}
		t.directory, t.depth = doubled, t.depth+1
	}
	t.scratch = append(t.scratch[:0], s.slots...)
	clear(s.slots)
	s.used, s.depth = 0, s.depth+1
	upper := &laneSegment{slots: slices.Clone(s.slots), depth: s.depth}
	t.slots += len(upper.slots)
	width := uint64(1) << (t.depth - s.depth)
	first := (key.hash()>>(64-s.depth) | 1) * width
	for i := range width {
		t.directory[first+i] = upper
	}
	for _, slot := range t.scratch {
		if !slot.free() {
			half := t.directory[slot.hash()>>(64-t.depth)]
			half.slots[half.probe(slot)] = slot
			half.used++
		}
	}
}

// remove takes out a lane if it is in the given pack.
func (t *laneTable) remove(lane uint64, pack uint32) {
	s, key := t.locate(lane)
	if s.used == 0 {
		return
	}
	hole := s.probe(key)
	if s.slots[hole].free() || s.slots[hole].pack != pack {
		return
	}
	// Move back each later entry whose probe would otherwise stop at the hole.
	mask := len(s.slots) - 1
	for i := s.next(hole); !s.slots[i].free(); i = s.next(i) {
		if (i-s.home(s.slots[i]))&mask >= (i-hole)&mask {
			s.slots[hole], hole = s.slots[i], i
		}
	}
	s.slots[hole] = laneSlot{}
	s.used--
}
