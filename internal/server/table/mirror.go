package table

// A mirror is a record that keeps another slot's state of a large value, while the original goes on changing.
// The two share the parts' data, so a mirror takes little time to make, and memory only for what changes.

// Mirrorable reports whether the set shares with no other yet.
func (p *Parts) Mirrorable() bool {
	return p != nil && (p.large() == nil || p.large().twin == nil)
}

// Mirror stores c's state with those parts, for a key of which the slot has no record.
func (s *Slot) Mirror(c *Change, parts *Parts, when When) {
	defer s.reweigh(s.table.Bytes)
	place := s.allotParts(0)
	s.partsAt(place).fork(parts)
	c.Sum = parts.sum
	s.store(s.locate(c.Key), c, place, &when)
}

// Inherited returns the bytes of a mirror's parts that the original has dropped.
func (p *Parts) Inherited() int64 { return p.large().inherited }
