package store

import (
	"fmt"
	"iter"
	"unsafe"

	"github.com/zeebo/xxh3"
)

// readAhead is how many reads start-up keeps in flight.
const readAhead = 8

// fragment is a valid header as found in the file, with what follows it.
type fragment struct {
	header
	extent int
	// end is the position in the extent of the block after the fragment.
	end  int
	body []byte
	// intact is set if the body matches its checksum.
	intact bool
}

// scanned is what was found in the start of one extent, or in all of it.
type scanned struct {
	buffer    []byte
	fragments []fragment
	err       error
	done      chan struct{}
}

// scan yields, in order, the fragments in the first length bytes of each listed
// extent. Later extents are read and checked while the caller works. A body is
// valid until the next fragment is asked for.
func (s *Store) scan(extents []int, length int) iter.Seq2[*fragment, error] {
	return func(yield func(*fragment, error) bool) {
		window := make([]scanned, min(readAhead, len(extents)))
		for i := range window {
			window[i].buffer = alignedBuffer(length)
			s.startScan(&window[i], extents[i])
		}
		defer func() {
			for i := range window {
				<-window[i].done
			}
		}()
		for i := range extents {
			next := &window[i%len(window)]
			if !next.yieldAll(yield) {
				return
			}
			if ahead := i + len(window); ahead < len(extents) {
				s.startScan(next, extents[ahead])
			}
		}
	}
}

func (sc *scanned) yieldAll(yield func(*fragment, error) bool) bool {
	<-sc.done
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
	into.done = make(chan struct{})
	go func() {
		defer close(into.done)
		into.err = s.read(into.buffer, s.space.offset(extent))
		if into.err == nil {
			into.fragments = s.appendFragments(into.fragments[:0], into.buffer, extent)
		}
	}()
}

// appendFragments tries every block that is not inside an intact fragment, so
// that damage to one commit does not hide the later ones.
func (s *Store) appendFragments(found []fragment, data []byte, extent int) []fragment {
	for at := 0; at < len(data); {
		h, ok := decodeHeader(data[at:], &s.label, s.space.offset(extent)+int64(at))
		if !ok {
			at += BlockSize
			continue
		}
		f := fragment{header: h, extent: extent, end: at + Footprint(int(h.size))}
		if f.end <= len(data) {
			f.body = data[at+headerSize:][:h.size]
			f.intact = xxh3.Hash(f.body) == h.bodySum
		}
		found = append(found, f)
		at += BlockSize
		if f.intact {
			at = f.end
		}
	}
	return found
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
