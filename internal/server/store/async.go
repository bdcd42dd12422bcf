package store

// This file has commits for which no thread waits. Most commits are one write in the
// middle of an extent. Handing those to a thread takes three wake-ups each, and on a busy
// machine each of them waits for a CPU. See journal/commits.md.

// AsyncWriter writes to a store's file in the background, one write at a time.
type AsyncWriter interface {
	// Start begins a write that is durable when it ends. It makes no other change durable.
	// After false nothing was written.
	Start(b []byte, offset int64) bool
	// Done reports that the write has ended. Any goroutine may call it at any time.
	Done() bool
	// Result follows Done, once.
	Result() error
}

// begun is a commit between Begin and End. It has a buffer of its own, so ClearOld and Tend may come between them.
type begun struct {
	header header
	buffer []byte
}

// Begin starts what Commit does, and returns at once. When w is done, End must follow before any
// other commit. Begin reports false, and has changed nothing, if it takes more than one write.
func (s *Store) Begin(w AsyncWriter, payload []byte, keepFrom uint64) bool {
	h := s.nextHeader(payload, keepFrom)
	if !s.needsOneWrite(&h) {
		return false
	}
	if s.begun.buffer == nil {
		s.begun.buffer = alignedBuffer(s.label.extentSize)
	}
	out, filled, chain := s.begun.buffer[:s.layout.footprint(len(payload))], s.filled, s.chain
	if !w.Start(out, s.layOut(out, &h, payload)) {
		s.filled, s.chain = filled, chain
		return false
	}
	s.begun.header = h
	return true
}

// needsOneWrite reports whether Commit would write one fragment, and make no other change
// to the file, nor find an earlier one to sync.
func (s *Store) needsOneWrite(h *header) bool {
	return s.failed == nil && s.layout == checked && !s.unsynced && !s.unwritten && !s.Full() && s.labelIsCurrent() && s.leaseHolds() &&
		!s.mustLeap() && !s.pulseRests() && s.extentsFor(int(h.total)) == 0 && s.space.steady(h.keepFrom)
}

// End finishes the commit that Begin started, with the outcome that Commit would have had.
func (s *Store) End(w AsyncWriter) error {
	if err := w.Result(); err != nil {
		return s.fail(err)
	}
	if s.failed == nil {
		s.written.Add(uint64(s.layout.footprint(int(s.begun.header.total))))
		s.committed(&s.begun.header)
	}
	return s.failed
}
