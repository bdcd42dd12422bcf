package store

import (
	"cmp"
	"time"
)

// Sign is a reason to believe that a data file lacks commits that its node made.
// Zero means that nothing shows it, which is no proof of the opposite.
type Sign uint8

// The values are stored.
const (
	// MarkerKnowsMore means that this machine made commits that the file lacks.
	MarkerKnowsMore Sign = iota + 1
	// PeersKnowMore means that another node has noted commits that the file lacks.
	PeersKnowMore
	// Copied means that the file is not the one that its run record was written to.
	Copied
	// Changed means that something changed the file after its node last did.
	Changed
	// Missing means that the file replaces one that had vanished.
	Missing
	// Damaged means that the file replaces a damaged one, or that its run record or its end is damaged.
	Damaged
)

var signTexts = map[Sign]string{
	MarkerKnowsMore: "the data file lacks commits that its machine made",
	PeersKnowMore:   "the data file lacks commits that other nodes know of",
	Copied:          "the data file is a copy",
	Changed:         "the data file was changed while the node was stopped",
	Missing:         "the data file was missing",
	Damaged:         "the data file was damaged",
}

func (s Sign) String() string { return signTexts[s] }

// Doubt is a reason to fear that, which a sound file can show too. It erases nothing. It only keeps the
// node from being counted on the assumption that few disks are old, or none.
type Doubt uint8

// The values are stored.
const (
	// Unfinished means that a commit may have been torn by a power cut, or else damaged after it was acknowledged.
	Unfinished Doubt = iota + 1
	// Late means that it was changed late, which a write of its own that stalled or failed would explain.
	Late
	// Earlier means that one of those was found before release 4 ran on the file, which keeps only that there was one.
	Earlier
	// Twin means that it is a copy which lacks nothing. But if a bare majority went on with it, its
	// original and the absent members would be another, which knew nothing of that.
	Twin
)

var doubtTexts = map[Doubt]string{
	Late:       "the data file may have been changed while the node was stopped",
	Earlier:    "the data file was in doubt before an earlier release ran on it",
	Twin:       "the data file is a copy, and absent members would still count its original",
	Unfinished: "the data file may have lost its last commit",
}

func (d Doubt) String() string { return doubtTexts[d] }

// FileID tells a file from its copies. Born is zero if the file system keeps no birth times.
type FileID struct {
	Inode uint64
	Born  int64
}

// WriteLease is how far ahead a run record declares that its run may change the file.
// It is renewed when half is left, so a busy node writes one more block a second.
const WriteLease = 2 * time.Second

// findSign looks at the file as it was found, before anything is written to it. Late says that it was changed after its lease.
func (s *Store) findSign(id FileID, late bool) Sign {
	mark := s.marker.Read()
	switch {
	case s.runRecord.sign != 0 || s.resumed:
		return s.runRecord.sign
	case mark.Node == s.label.node && mark.Commit > s.last:
		return MarkerKnowsMore
	case s.damagedEnd:
		return Damaged
	case s.runRecord.writesUntil == 0: // formats 1 and 2 do not describe their file
		return 0
	case s.runRecord.file != id:
		return Copied
	case late && !s.stoppedWithinLease():
		return Changed
	}
	return 0
}

// findDoubt does too. Kept says that it keeps its incarnation.
func (s *Store) findDoubt(kept, late bool) Doubt {
	switch {
	case s.runRecord.doubt != 0:
		return s.runRecord.doubt
	case s.runRecord.held != 0 && s.notes.peers[s.label.node].position == s.runRecord.held:
		return Earlier
	case s.resumed && !kept:
		return Twin
	case s.resumed:
		return 0
	case s.unfinished:
		return Unfinished
	case late:
		return Late
	}
	return 0
}

// renewLease precedes every change to the file, so that its change time stays within the lease.
func (s *Store) renewLease() error {
	if s.leaseHolds() {
		return nil
	}
	return s.writeRunRecord()
}

func (s *Store) changedLate() bool {
	_, changed, err := s.file.Stat()
	return err == nil && changed > s.runRecord.writesUntil
}

func (s *Store) leaseHolds() bool {
	left := time.Duration(s.runRecord.writesUntil - s.file.Now())
	return left >= WriteLease/2 && left <= WriteLease
}

func (s *Store) writeRunRecord() error {
	until := s.file.Now() + int64(WriteLease)
	// After a step back of the clock, a power cut must not find the new lease beside an old change time.
	if until < s.runRecord.writesUntil {
		if err := s.file.Touch(); err != nil {
			return s.fail(err)
		}
		s.committedUnder = min(s.committedUnder, until)
	}
	s.runRecord.writesUntil, s.runRecord.seals, s.runRecord.keepsPulse = until, true, true
	if s.failed == nil { // Before that, the last commit may be only in a cache.
		s.runRecord.synced = s.last
	}
	block := s.buffer[:BlockSize]
	clear(block)
	s.runRecord.encode(block)
	s.notes.encode(block)
	return s.write(block, runRecordOffset)
}

func (s *Store) syncRunRecord() error {
	if err := s.writeRunRecord(); err != nil {
		return err
	}
	return s.sync()
}

// Old says why the file is known to be an old copy, if it is. A sign lasts,
// through restarts, until ClearOld.
func (s *Store) Old() Sign { return cmp.Or(s.notes.sign(), Sign(s.heeded.Load())) }

// Doubt says why the file may be one, if it may. That lasts until Heed.
func (s *Store) Doubt() Doubt { return Doubt(s.doubt.Load()) }

// DamagedEnd reports that the newest commit may have been lost to damage, and not to a power cut.
func (s *Store) DamagedEnd() bool { return s.damagedEnd && !s.resumed }

// Tend keeps the run record and the pulse up to date, where commits do not. Call it a few times a second.
func (s *Store) Tend() error {
	if s.failed != nil {
		return s.failed
	}
	if err := s.tendRunRecord(); err != nil {
		return err
	}
	if err := s.giveBack(); err != nil {
		return err
	}
	s.measure()
	return s.beat()
}

// mustLeap reports that a copy of the file may have been further. A commit may hold a grant, after which
// the node counts as sound, so it waits for the leap: a reboot must not then find that note above it.
func (s *Store) mustLeap() bool { return s.runRecord.held == 0 && s.notes.outrun.Load() }

func (s *Store) tendRunRecord() error {
	idle := s.last == s.tended
	s.tended = s.last
	switch {
	case s.mustLeap():
		return s.leap()
	case s.notes.sign() != s.runRecord.sign:
		s.runRecord.sign = s.notes.sign()
	case s.changedLate():
		// A write was slow, or something else has touched the file, as a relabelling does.
		// Had it written an old copy there, the run record's last commit would reveal that.
	case s.pulseNeedsLease():
	case idle && (s.runRecord.synced != s.last || s.notes.unsaved()):
	default:
		return nil
	}
	return s.syncRunRecord()
}

// BlankFileID removes from the image of a data file all that would reveal a copy of
// it. Fault runs use that in place of a volume's snapshot.
func BlankFileID(image []byte) {
	if len(image) >= extentOffset {
		clear(image[runRecordOffset+runRecordSize:][:runRecordRestSize])
	}
}

// HideFromNotes puts the image of a data file above all that peers have noted of it. With
// BlankFileID, it stands for a snapshot that nothing reveals.
func HideFromNotes(image []byte) {
	if len(image) < extentOffset {
		return
	}
	if s, sound := decodeRunRecord(image[runRecordOffset:]); sound {
		s.base, s.held = s.base+1<<56, 0
		s.encode(image[runRecordOffset:])
	}
}
