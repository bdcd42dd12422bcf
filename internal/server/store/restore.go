package store

import (
	"cmp"
	"slices"
)

// head is the header in an extent's first block. Extents are filled one after
// another, so their heads put them in order.
type head struct {
	header
	extent int
}

// survey finds out which commits the file must hold, and where.
func (s *Store) survey(size int64, node uint64) error {
	if err := s.readLabel(size, node); err != nil {
		return err
	}
	if err := s.readHeads(); err != nil {
		return err
	}
	if err := s.findLast(); err != nil {
		return err
	}
	if s.runRecord.synced > s.last {
		s.damagedEnd, s.runRecord.synced = true, s.last
	}
	if s.runRecord.begun > s.last {
		s.unfinished, s.runRecord.begun = true, s.last
	}
	return s.checkHeadless()
}

func (s *Store) readLabel(size int64, node uint64) error {
	if size < extentOffset {
		return damaged("it was cut to %d bytes", size)
	}
	start := alignedBuffer(extentOffset)
	if err := s.read(start, 0); err != nil {
		return err
	}
	l, err := decodeLabel(start)
	if err != nil {
		return err
	}
	if l.node != node {
		return damaged("it belongs to node %016x, not to %016x", l.node, node)
	}
	s.adopt(l)
	var sound bool
	s.runRecord, sound = decodeRunRecord(start[runRecordOffset:])
	if !sound {
		s.runRecord.sign = Damaged // it may have held any sign
	}
	s.notes.decode(start[runRecordOffset:])
	s.space.states = make([]extentState, (size-extentOffset)/s.space.extentSize)
	s.ragged = size > s.space.offset(len(s.space.states))
	if len(s.space.states) == 0 {
		return damaged("it was cut to %d bytes", size)
	}
	return nil
}

// readHeads lists the heads, oldest first, and marks their extents as free.
func (s *Store) readHeads() error {
	for f, err := range s.scan(s.holes(), BlockSize) {
		if err != nil {
			return err
		}
		s.heads = append(s.heads, head{f.header, f.extent})
		s.space.states[f.extent] = free
		s.space.spare++
		s.space.unchecked[f.extent] = f.layout == plain
	}
	slices.SortFunc(s.heads, func(a, b head) int {
		return cmp.Or(cmp.Compare(a.number, b.number), cmp.Compare(a.start, b.start))
	})
	return nil
}

func (s *Store) holes() []int {
	var holes []int
	for index, state := range s.space.states {
		if state == hole {
			holes = append(holes, index)
		}
	}
	return holes
}

// span lists, in order, the extents in which the commits from first to last lie.
func (s *Store) span(first, last uint64) []int {
	var extents []int
	for _, h := range s.heads {
		if h.number > last {
			break
		}
		if h.number < first || h.number == first && h.start == 0 {
			extents = extents[:0]
		}
		extents = append(extents, h.extent)
	}
	return extents
}

// findLast sets last and keptFrom from the newest commit, or from the one before it if the
// newest is not whole. It also looks for damage wherever a commit after the last would lie.
func (s *Store) findLast() error {
	if len(s.heads) == 0 {
		return nil
	}
	top := s.heads[len(s.heads)-1]
	newest := top.header
	for f, err := range s.scan([]int{top.extent}, s.label.extentSize) {
		if err != nil {
			return err
		}
		if f.number > newest.number {
			newest = f.header
		}
	}
	// A missing piece of a commit would follow the piece before it, or else be an extent's head.
	var whole, damagedInside, damagedBehind, blankInside, blankBehind bool
	next := cursor{number: newest.number}
	for f, err := range s.scan(s.span(newest.number, newest.number), s.label.extentSize) {
		if err != nil {
			return err
		}
		if next.advance(f) && f.final() {
			whole, damagedBehind, blankBehind = true, f.damagedNext, f.blankNext
		}
		if f.number == newest.number && f.damaged || f.number == newest.number-1 && f.final() && f.damagedNext {
			damagedInside = true
			s.space.unchecked[f.extent] = true
		}
		blankInside = blankInside || f.number == newest.number && f.blank || f.number == newest.number-1 && f.final() && f.blankNext
	}
	if whole {
		s.last, s.keptFrom, s.damagedEnd = newest.number, newest.keepFrom, damagedBehind
		s.unfinished = blankBehind && s.runRecord.seals
	} else {
		s.last, s.keptFrom, s.damagedEnd = newest.number-1, newest.priorKeepFrom, damagedInside
		s.unfinished = blankInside || newest.layout == plain
	}
	return nil
}

// checkHeadless looks for commits that a damaged head would hide. In every format, an extent
// starts with a header or a blank sector.
func (s *Store) checkHeadless() error {
	for sc := range s.scanExtents(s.holes(), s.label.extentSize) {
		if sc.err != nil {
			return sc.err
		}
		for _, f := range sc.fragments {
			if f.number > s.last {
				return damaged("commit %d lies in an extent whose first block is unreadable", f.number)
			}
		}
		s.space.unchecked[sc.extent] = !soundSectors(sc.buffer, s.space.offset(sc.extent))
		if allBlank(sc.buffer) {
			continue
		}
		s.badHeads = append(s.badHeads, sc.extent)
		s.damagedEnd = s.damagedEnd || !blankSector(sc.buffer)
		s.unfinished = s.unfinished || s.runRecord.seals
	}
	return nil
}

// cursor says which fragment must come next.
type cursor struct {
	number, start uint64
	// chain is zero until a fragment has been seen.
	chain uint64
}

// advance moves past f if it is the next fragment and intact.
func (c *cursor) advance(f *fragment) bool {
	if !f.intact || f.number != c.number || f.start != c.start || c.chain != 0 && f.chain != c.chain {
		return false
	}
	c.start, c.chain = f.start+uint64(f.size), f.sum
	if f.final() {
		c.number, c.start = c.number+1, 0
	}
	return true
}

// LastPayload returns that of the newest commit, or nil if there is none. Call it before Load.
func (s *Store) LastPayload() (last []byte, _ error) {
	err := s.readFrom(max(s.last, s.keptFrom), func(*fragment) {}, func(payload []byte) error {
		last = slices.Clone(payload)
		return nil
	})
	if err != nil {
		return nil, s.distrust(err)
	}
	return last, nil
}

func (s *Store) loadKept(load func([]byte) error) error { return s.readFrom(s.keptFrom, s.keep, load) }

// readFrom visits each fragment and each payload, from one commit to the last.
func (s *Store) readFrom(first uint64, visit func(*fragment), load func([]byte) error) error {
	next := cursor{number: first}
	var joined []byte
	for f, err := range s.scan(s.span(first, s.last), s.label.extentSize) {
		if err != nil {
			return err
		}
		if f.number > s.last || !next.advance(f) {
			continue
		}
		if f.number == s.last && int(f.extents) > len(s.space.states) {
			return damaged("it was cut from %d extents to %d", f.extents, len(s.space.states))
		}
		visit(f)
		payload := f.body
		if uint64(f.size) < f.total {
			joined = append(joined[:f.start], f.body...)
			payload = joined
		}
		if f.final() {
			if err := load(payload); err != nil {
				return damaged("commit %d: %w", f.number, err)
			}
		}
	}
	if next.number != s.last+1 {
		return damaged("commit %d is missing or fails its checksum; %d to %d are needed", next.number, first, s.last)
	}
	return nil
}

// keep makes f the newest fragment, as writing it once did.
func (s *Store) keep(f *fragment) {
	if s.space.states[f.extent] != inUse {
		s.space.use(f.extent)
	}
	s.space.extend(f.number)
	s.filled, s.chain, s.layout = f.end, f.sum, f.layout
}

// eraseTorn wipes every block in which a torn commit can have left a header.
// The next commit has the same number, and must not meet them.
func (s *Store) eraseTorn() error {
	rest := min(s.label.extentSize-s.filled, BlockSize)
	if s.damagedEnd || s.unfinished {
		// The sign or the doubt must be on disk before its cause is gone.
		if err := s.syncRunRecord(); err != nil {
			return err
		}
		rest = s.label.extentSize - s.filled
	}
	if err := s.renewLease(); err != nil {
		return err
	}
	if rest > 0 {
		offset := s.space.extend(s.last) + int64(s.filled)
		s.layout.pad(s.buffer[:rest], offset)
		if err := s.write(s.buffer[:rest], offset); err != nil {
			return err
		}
		s.unwritten = s.layout == checked
	}
	if s.ragged { // Nothing has looked at that piece, and the file would grow over it as if it were blank.
		if err := s.file.Truncate(s.space.offset(len(s.space.states))); err != nil {
			return s.fail(err)
		}
	}
	extents := s.badHeads
	for _, h := range s.heads {
		if h.number > s.last {
			extents = append(extents, h.extent)
		}
	}
	for _, extent := range extents {
		if err := s.blank(s.space.offset(extent), s.label.extentSize); err != nil {
			return err
		}
		if s.space.unchecked[extent] = false; s.space.states[extent] == free {
			s.space.states[extent] = unwritten
		}
	}
	return nil
}

func (s *Store) blank(offset int64, length int) error {
	clear(s.buffer[:length])
	return s.write(s.buffer[:length], offset)
}
