package store

import "sort"

// LiveLimit is zero while the disk has room. Once it is Full, this is the size of live data
// from which the file, as large as it has got, lacks its reserve. Any goroutine may call it.
func (s *Store) LiveLimit() int64 {
	if !s.Full() {
		return 0
	}
	size := s.space.extentSize
	extents := int((s.allocated.Load() - extentOffset) / size)
	live := sort.Search(extents, func(live int) bool { return 3*live+minMargin+2*live/marginShare > extents })
	return max(int64(live)*size, 1)
}
