package store

import (
	"fmt"
	"iter"
	"unsafe"

	"github.com/zeebo/xxh3"
)

// Start-up keeps readAhead reads in flight, or blocksAhead if each is of one block.
const readAhead, blocksAhead = 8, 64

// fragment is a valid header as found in the file, with what follows it.
type fragment struct {
	header
	extent int
	// end is the position in the extent of the block after the fragment.
	end  int
	body []byte
	// intact is set if the body matches its checksum.
	intact bool
	// damaged says that it is not intact, and has a sector that no write leaves. damagedNext
	// says that such a sector follows it. Neither is known of a plain fragment.
	damaged, damagedNext bool
	// blank and blankNext say the same of a blank sector.
	blank, blankNext bool
}

// scanned is what was found in the start of one extent, or in all of it.
type scanned struct {
	// bodies is as long as buffer, and holds those that are not in one piece there.
	buffer, bodies []byte
	extent         int
	fragments      []fragment
	err            error
	done           chan struct{}
}

// scan yields, in order, the fragments in the first length bytes of each listed
// extent. A body is valid until the next fragment is asked for.
func (s *Store) scan(extents []int, length int) iter.Seq2[*fragment, error] {
	return func(yield func(*fragment, error) bool) {
		for sc := range s.scanExtents(extents, length) {
			if !sc.yieldAll(yield) {
				return
			}
		}
	}
}

// scanExtents reads and checks later extents while the caller works.
func (s *Store) scanExtents(extents []int, length int) iter.Seq[*scanned] {
	return func(yield func(*scanned) bool) {
		ahead := readAhead
		if length == BlockSize {
			ahead = blocksAhead
		}
		window := make([]scanned, min(ahead, len(extents)))
		for i := range window {
			window[i].buffer, window[i].bodies = alignedBuffer(length), make([]byte, length)
			s.startScan(&window[i], extents[i])
		}
		defer func() {
			for i := range window {
				<-window[i].done
			}
		}()
		for i := range extents {
			next := &window[i%len(window)]
			<-next.done
			if !yield(next) {
				return
			}
			if ahead := i + len(window); ahead < len(extents) {
				s.startScan(next, extents[ahead])
			}
		}
	}
}

func (sc *scanned) yieldAll(yield func(*fragment, error) bool) bool {
	if sc.err != nil {
		yield(nil, sc.err)
		return false
	}
	for i := range sc.fragments {
		if !yield(&sc.fragments[i], nil) {
			return false
		}
	}
	return true
}

func (s *Store) startScan(into *scanned, extent int) {
	into.extent, into.done = extent, make(chan struct{})
	go func() {
		defer close(into.done)
		into.err = s.read(into.buffer, s.space.offset(extent))
		if into.err == nil {
			s.findFragments(into)
		}
	}()
}

// findFragments tries every block that is not inside an intact fragment, so
// that damage to one commit does not hide the later ones.
func (s *Store) findFragments(sc *scanned) {
	data, offset := sc.buffer, s.space.offset(sc.extent)
	sound := func(from, to int) bool { return soundSectors(data[from:min(to, len(data))], offset+int64(from)) }
	blank := func(from, to int) bool { return hasBlankSector(data[from:min(to, len(data))]) }
	sc.fragments = sc.fragments[:0]
	for at := 0; at < len(data); {
		h, ok := decodeHeader(data[at:], &s.label, offset+int64(at))
		if !ok {
			at += BlockSize
			continue
		}
		f := fragment{header: h, extent: sc.extent, end: at + h.layout.footprint(int(h.size))}
		if f.end <= len(data) {
			f.body = h.layout.body(data[at:], sc.bodies[at:], int(h.size))
			f.intact = xxh3.Hash(f.body) == h.bodySum
			f.damaged = h.layout == checked && !f.intact && !sound(at, f.end)
			f.damagedNext = h.layout == checked && !sound(f.end, f.end+sectorSize)
			f.blank = h.layout == checked && !f.intact && blank(at, f.end)
			f.blankNext = h.layout == checked && blank(f.end, f.end+sectorSize)
		}
		sc.fragments = append(sc.fragments, f)
		at += BlockSize
		if f.intact {
			at = f.end
		}
	}
}

func (s *Store) read(b []byte, offset int64) error {
	if n, err := s.file.ReadAt(b, offset); n < len(b) {
		return fmt.Errorf("%w: %d bytes at %d: %w", ErrUnreadable, len(b), offset, err)
	}
	return nil
}

// alignedBuffer returns zeroed memory that direct I/O accepts.
func alignedBuffer(size int) []byte {
	b := make([]byte, size)
	if misalignment(b) == 0 {
		return b
	}
	b = make([]byte, size+BlockSize)
	return b[(BlockSize-misalignment(b))%BlockSize:][:size]
}

func misalignment(b []byte) int {
	return int(uintptr(unsafe.Pointer(unsafe.SliceData(b))) % BlockSize)
}
