package store

import "sort"

// LiveLimit is zero while the disk has room. Once it is Full, this is the size of live data
// from which the file, as large as it has got, lacks its reserve. Any goroutine may call it.
func (s *Store) LiveLimit() int64 {
	if !s.Full() {
		return 0
	}
	return s.liveIn(s.allocated.Load() - extentOffset)
}

// LiveCapacity is the size of live data from which the disk would be Full, or zero if that is
// not known. Any goroutine may call it.
func (s *Store) LiveCapacity() int64 {
	if capacity := s.Capacity(); capacity > 0 && !s.Full() {
		return s.liveIn(capacity)
	}
	return s.LiveLimit()
}

func (s *Store) liveIn(bytes int64) int64 {
	size := s.space.extentSize
	extents := int(bytes / size)
	live := sort.Search(extents, func(live int) bool { return 3*live+minMargin+2*live/marginShare > extents })
	return max(int64(live)*size, 1)
}

// Capacity is about how many bytes of commits the file could keep, if it took all the room that
// the file system had at the last Tend or Replenish. It is zero if that is not known. Any goroutine
// may call it.
func (s *Store) Capacity() int64 { return s.capacity.Load() }

func (s *Store) measure() {
	var free int64
	if !s.Full() && !s.refused { // A refusal counts for more than the file system's word, which leaves out quotas.
		var err error
		if free, err = s.file.Free(); err != nil {
			s.capacity.Store(0)
			return
		}
	}
	// The oldest extent is kept whole, though little of it may be needed.
	extents := int64(len(s.space.kept)+s.space.spare-1) + free/s.space.extentSize
	s.capacity.Store(max(extents*int64(s.layout.holds(s.label.extentSize)-headerSize), 1))
}
