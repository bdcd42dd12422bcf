package store

import "slices"

// Mark is what a marker holds: the run that last used a node's id on this
// machine, and the newest commit for which it may have vouched.
type Mark struct {
	Node, Run, Commit uint64
	// Next is the run that is starting in Run's place, or zero.
	Next uint64
}

// Marker is a note in memory that outlives the process but not the machine. A
// disk cannot tell that it is an old copy. A marker that agrees with it shows
// that it is not, so that a node whose process crashed can keep its incarnation.
type Marker interface {
	// Read returns the zero Mark if there is none.
	Read() Mark
	Write(Mark) error
	// Advance sets the commit number. It runs between every sync and the
	// replies that follow, so it must be cheap.
	Advance(commit uint64)
	Delete()
}

type noMarker struct{}

func (noMarker) Read() Mark       { return Mark{} }
func (noMarker) Write(Mark) error { return nil }
func (noMarker) Advance(uint64)   {}
func (noMarker) Delete()          {}

// markerVouches reports whether the file is the very one that the marker's run used, and has
// every commit for which that run may have vouched.
func (s *Store) markerVouches() bool {
	mark, run := s.marker.Read(), s.runRecord.run
	return run != 0 && mark.Node == s.label.node && (mark.Run == run || mark.Next == run) && mark.Commit <= s.last
}

func (s *Store) chooseRun(keepIncarnation bool, random func() uint64) {
	if !keepIncarnation {
		switch past := &s.runRecord.past; {
		case s.predatesPast(): // Its release may have named it in a copy's place, and none of its incarnations can show that.
			*past = [maxPast]uint64{maxPast - 1: forgotten}
		case s.last != s.runRecord.drawnAt:
			full := past[0] != 0
			if copy(past[:], past[1:]); full { // A header may name the one that goes, which must not pass for a copy's.
				past[0] = forgotten
			}
			past[len(past)-1] = s.runRecord.incarnation
		}
		s.runRecord.incarnation, s.runRecord.drawnAt = nonZero(random), s.last
	}
	s.priorRun, s.runRecord.run = s.runRecord.run, nonZero(random)
}

// announceRun precedes every write of the run record, so that a kill before recordRun has ended
// leaves a marker that vouches for either run. Neither makes a commit meanwhile.
func (s *Store) announceRun() error {
	if !s.resumed {
		return nil
	}
	mark := s.marker.Read()
	mark.Run, mark.Next = s.priorRun, s.runRecord.run
	if err := s.marker.Write(mark); err != nil {
		return s.fail(err)
	}
	return nil
}

// recordRun writes the run record. Its sync also covers what was just loaded, which
// after a crash of the process may have been only in a cache. The marker comes
// last, so that it never vouches for a run record that is not on disk.
func (s *Store) recordRun() error {
	if err := s.syncRunRecord(); err != nil {
		return err
	}
	if err := s.marker.Write(s.mark()); err != nil {
		return s.fail(err)
	}
	return nil
}

func (s *Store) mark() Mark { return Mark{Node: s.label.node, Run: s.runRecord.run, Commit: s.last} }

func nonZero(random func() uint64) uint64 { return max(random(), 1) }

// Incarnation is new whenever the node may have forgotten something.
func (s *Store) Incarnation() uint64 { return s.runRecord.incarnation }

// Past returns the last incarnations before that which a header may name, oldest first.
func (s *Store) Past() []uint64 {
	return slices.DeleteFunc(slices.Clone(s.runRecord.past[:]), func(incarnation uint64) bool { return incarnation == 0 })
}

// Run is new at every Open.
func (s *Store) Run() uint64 { return s.runRecord.run }

// Resumed reports that the marker vouched for the file, so that the incarnation
// is that of the previous run, unless the file is a copy.
func (s *Store) Resumed() bool { return s.resumed }
