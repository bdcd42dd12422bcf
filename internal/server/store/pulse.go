package store

// The kernel dates a change when it makes it. On a stalled disk, or in a paused process, that is any time
// after the node has checked its write lease, and the node may never run again to put that right. The data
// file then looks just like an old copy that was written over it.
//
// So a node also touches an empty file, its pulse, and never both at once: it touches the pulse only while the
// data file's change time is within the stored lease, and it renews the lease, to beyond the pulse, before it changes
// the data file. One stall can thus make only one of the two late. An old copy makes both late, since the
// node went on after the copy was made, or else the pulse was put back too. See journal/old-copies.md.
//
// The write that renews a lapsed lease dates the file even if it fails, or if the power does. So the pulse
// is rewound until that write is durable. A late change beside a pulse that is not late leaves a Doubt.

// Pulse is a file of which only the change time matters. No copy can set that back.
type Pulse interface {
	// Changed returns the change time, in Unix nanoseconds, if there is a pulse.
	Changed() (at int64, exists bool)
	// Touch sets the change time to the present, or else removes the pulse. An error means that it could do neither.
	Touch() error
	// Rewind is like Touch, but Changed then gives zero.
	Rewind() error
}

type noPulse struct{}

func (noPulse) Changed() (int64, bool) { return 0, false }
func (noPulse) Touch() error           { return nil }
func (noPulse) Rewind() error          { return nil }

// stoppedWithinLease reports whether the pulse shows that the node never got beyond the lease in this file.
// Release 3 may have run on it since, which keeps no pulse.
func (s *Store) stoppedWithinLease() bool {
	at, exists := s.pulse.Changed()
	return exists && at <= s.runRecord.writesUntil && s.runRecord.keepsPulse
}

// rewindPulse precedes a write of the run record. It excuses no write that is late already.
func (s *Store) rewindPulse() error {
	if s.file.Now() <= s.runRecord.writesUntil {
		return nil
	}
	if _, times, err := s.file.Stat(); err != nil || times.Written > s.runRecord.writesUntil {
		return nil //nolint:nilerr // That risks only a false sign.
	}
	if err := s.pulse.Rewind(); err != nil {
		return s.fail(err)
	}
	s.rewound = true
	return nil
}

// beat touches the pulse, until it has passed the lease of a node that has nothing more to write.
func (s *Store) beat() error {
	at, exists := s.pulse.Changed()
	if exists && s.runRecord.writesUntil < at && at <= s.file.Now() {
		return nil
	}
	if exists && s.changedLate() { // A missing pulse counts as late already, so making one can only help.
		return nil
	}
	if s.unsynced { // The lease may be only in a cache.
		if err := s.sync(); err != nil {
			return err
		}
	}
	if err := s.pulse.Touch(); err != nil {
		return s.fail(err)
	}
	return nil
}
