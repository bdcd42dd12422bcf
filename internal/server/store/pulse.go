package store

// The kernel dates a change when it makes it. On a stalled disk, or in a paused process, that is any time
// after the node has checked its write lease. It also dates a write that fails. The node may never run again to
// put that right, and the data file then looks just like an old copy that was written over it.
//
// So a node also touches an empty file, its pulse, and keeps that beyond each lease under which it has made a
// commit, but within the lease that is stored. Its own write can thus make only the data file late. An old copy
// makes both late, since the node went on after the copy was made, or else the pulse was put back too. Nothing
// sets the pulse back, so no later fault can excuse a copy. See journal/old-copies.md.
//
// A late change beside a pulse that is not late leaves a Doubt.

// Pulse is a file of which only the change time matters. No copy can set that back.
type Pulse interface {
	// Changed returns the change time, in Unix nanoseconds, if there is a pulse.
	Changed() (at int64, exists bool)
	// Touch sets the change time to the present, or else removes the pulse. An error means that it could do neither.
	Touch() error
	// Sync makes that time durable, or else the pulse's removal.
	Sync() error
}

type noPulse struct{}

func (noPulse) Changed() (int64, bool) { return 0, false }
func (noPulse) Touch() error           { return nil }
func (noPulse) Sync() error            { return nil }

// stoppedWithinLease reports whether the pulse shows that the node never got beyond the lease in this file.
// Release 3 may have run on it since, which keeps no pulse.
func (s *Store) stoppedWithinLease() bool {
	at, exists := s.pulse.Changed()
	return exists && at <= s.runRecord.writesUntil && s.runRecord.keepsPulse
}

// pulseNeedsLease reports whether the pulse is not yet where it may rest, and the lease would not hold it there.
func (s *Store) pulseNeedsLease() bool {
	at, exists := s.pulse.Changed()
	return exists && (at <= s.committedUnder || at > s.runRecord.writesUntil) && !s.leaseHolds()
}

// beat touches the pulse, until it has passed the lease of the last commit.
func (s *Store) beat() error {
	at, exists := s.pulse.Changed()
	if exists && s.committedUnder < at && at <= s.file.Now() {
		return nil
	}
	return s.touchPulse(exists)
}

// pulseRests holds from a start, or a lease's length without a touch, until wakePulse has made one durable.
func (s *Store) pulseRests() bool { return s.file.Now()-s.touchedAt > int64(WriteLease) }

// wakePulse precedes a commit. While a node idles its pulse rests within the lease, which every copy
// of that time has. It must not be found there after a commit, however soon the power fails.
func (s *Store) wakePulse() error {
	if !s.pulseRests() {
		return nil
	}
	for s.changedLate() && !s.leaseHolds() { // The lease's own write has stalled, and the pulse may not pass it.
		if err := s.writeRunRecord(); err != nil {
			return err
		}
	}
	_, exists := s.pulse.Changed()
	if err := s.touchPulse(exists); err != nil {
		return err
	}
	s.touchedAt = s.file.Now()
	if err := s.pulse.Sync(); err != nil {
		return s.fail(err)
	}
	return s.renewLease()
}

func (s *Store) touchPulse(exists bool) error {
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
	if !s.pulseRests() {
		s.touchedAt = s.file.Now()
	}
	return nil
}

// makePulse precedes the first write of a run. A pulse that is there stays as it is, until a new lease is stored.
func (s *Store) makePulse() error {
	if _, exists := s.pulse.Changed(); exists {
		return nil
	}
	return s.beat()
}
