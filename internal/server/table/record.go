package table

import (
	"encoding/binary"
	"time"
	"unsafe"
)

// Record is a view of one register in the table's memory, valid until its slot next
// changes or the table is compacted. Nil means that the slot has no record of the key.
//
// It is a whole cell of the arena: the fixed fields, the key, the head, and then those
// extras that its flags name. Most registers are idle, and need none.
type Record []byte

type fixed struct {
	// shape is the lengths of key and head, and the flags.
	shape  uint32
	epoch  uint32
	seq    uint64
	stored time.Duration
	served uint32
	commit uint32
}

const (
	atKey = int(unsafe.Sizeof(fixed{}))

	keyBits, headBits = 11, 12
	_                 = uint(1<<keyBits-1-MaxKey) + uint(1<<headBits-1-MaxHead-MaxInlineUndo-1) // they must fit
)

// The flags. Those of the extras are in the order in which these lie.
const (
	hasReceipts    = 1 << (keyBits + headBits + iota) // two uint32: their count and bytes
	hasParts                                          // uint64: their sum; uint32: their place
	hasFirstBallot                                    // uint32, uint64; if not, the first ballot is the ballot, unless isAdopted
	isAdopted                                         // the ballot's seq is AdoptionSeq, and fixed.seq has the first ballot instead
	isExact
	isTimed
	hasInlineUndo // it follows the head, and one byte with its length follows it; both count in the head's length
	lifeUnit      // this bit and the next are a Life, or else isRemoved

	isRemoved = 3 * lifeUnit
)

const receiptsBytes, partsBytes, firstBallotBytes = 8, 12, 12

// In an adopted record, the low seqBits of fixed.seq are the first ballot's seq. The rest say how many epochs earlier that was.
const seqBits = 44

// When is the moment at which this node stored a state. Only a timed state's date goes to disk.
type When struct {
	// Stored is the date: a time, on a clock of the node's, by which the state had been proposed.
	Stored time.Duration
	// Served is on the clock of the time for which the slot has been served.
	Served uint32
	// Exact says that the state had only just been proposed at that time.
	Exact bool
	// Commit is the low bits of the number of a commit from which on the disk has all of the record, with its parts.
	Commit uint32
}

var le = binary.LittleEndian

// shape says where a record's fields are.
type shape uint32

func shapeOf(c *Change, exact bool) shape {
	if len(c.Key) > MaxKey || len(c.Head) > MaxHead || len(c.InlineUndo) > MaxInlineUndo {
		panic("table: a key, head or inline undo is too long")
	}
	lengths := shape(len(c.Key) | len(c.Head)<<keyBits)
	if len(c.InlineUndo) > 0 {
		lengths += shape(len(c.InlineUndo)+1)<<keyBits | hasInlineUndo
	}
	return lengths |
		flagIf(c.Receipts|c.ReceiptBytes != 0, hasReceipts) | flagIf(c.Sum != 0, hasParts) |
		ballotFlags(c) | flagIf(c.Removed, isRemoved) | flagIf(exact, isExact) |
		flagIf(c.Timed, isTimed)
}

// ballotFlags lets a copy take no more room than its original, if its two ballots fit the room for one.
func ballotFlags(c *Change) shape {
	switch {
	case c.Removed || c.FirstBallot == c.Ballot:
		return 0
	case c.Ballot.Seq == AdoptionSeq && c.FirstBallot.Seq < 1<<seqBits && c.Ballot.Epoch-c.FirstBallot.Epoch < 1<<(64-seqBits):
		return isAdopted
	}
	return hasFirstBallot
}

func flagIf(set bool, flag shape) shape {
	if set {
		return flag
	}
	return 0
}

func (s shape) atHead() int        { return atKey + int(s%(1<<keyBits)) }
func (s shape) atReceipts() int    { return s.atHead() + int(s>>keyBits%(1<<headBits)) }
func (s shape) atParts() int       { return s.atReceipts() + int(s/hasReceipts%2)*receiptsBytes }
func (s shape) atFirstBallot() int { return s.atParts() + int(s/hasParts%2)*partsBytes }
func (s shape) size() int          { return s.atFirstBallot() + int(s/hasFirstBallot%2)*firstBallotBytes }

func (r Record) fixed() *fixed { return (*fixed)(unsafe.Pointer(&r[0])) }
func (r Record) shape() shape  { return shape(r.fixed().shape) }

// Live reports whether there is a record and it is not a tombstone.
func (r Record) Live() bool { return len(r) > 0 && r.shape() < isRemoved }

// Life returns how the record counts. There may be none.
func (r Record) Life() Life {
	if !r.Live() {
		return NoKey
	}
	return Life(r.shape() / lifeUnit)
}

// Key returns the register's key.
func (r Record) Key() []byte {
	end := r.shape().atHead()
	return r[atKey:end:end]
}

// Head returns the state's head, or nil unless the record is live.
func (r Record) Head() []byte {
	if !r.Live() {
		return nil
	}
	s := r.shape()
	end := s.atReceipts()
	if s&hasInlineUndo != 0 {
		end -= 1 + int(r[end-1])
	}
	return r[s.atHead():end:end]
}

func (r Record) hasInlineUndo() bool { return len(r) > 0 && r.shape()&hasInlineUndo != 0 }

// InlineUndo returns the state's, or nil.
func (r Record) InlineUndo() []byte {
	if !r.hasInlineUndo() {
		return nil
	}
	end := r.shape().atReceipts() - 1
	return r[end-int(r[end]) : end : end]
}

// Ballot returns the record's own accepted ballot, zero if there is no record.
func (r Record) Ballot() Ballot {
	if len(r) == 0 {
		return Ballot{}
	}
	f := r.fixed()
	if f.shape&isAdopted != 0 {
		return Ballot{f.epoch, AdoptionSeq}
	}
	return Ballot{f.epoch, f.seq}
}

// FirstBallot identifies the state. It is zero unless the record is live.
func (r Record) FirstBallot() Ballot {
	if !r.Live() {
		return Ballot{}
	}
	s, f := r.shape(), r.fixed()
	switch {
	case s&(isAdopted|hasFirstBallot) == 0:
		return Ballot{f.epoch, f.seq}
	case s&isAdopted != 0:
		return Ballot{f.epoch - uint32(f.seq>>seqBits), f.seq % (1 << seqBits)}
	}
	firstBallot := r[s.atFirstBallot():]
	return Ballot{le.Uint32(firstBallot), le.Uint64(firstBallot[4:])}
}

// When returns the moment at which the state was stored.
func (r Record) When() When {
	f := r.fixed()
	return When{Stored: f.stored, Served: f.served, Exact: f.shape&isExact != 0, Commit: f.commit}
}

// SetCommit notes that the record has gone into a commit. If that is not with all its parts, it counts as
// written half of all numbers ago.
func (r Record) SetCommit(commit uint32, whole bool) {
	if !whole {
		commit -= 1 << 31
	}
	r.fixed().commit = commit
}

// Receipts returns how many the state holds.
func (r Record) Receipts() uint32 {
	count, _ := r.receipts()
	return count
}

func (r Record) receipts() (count, bytes uint32) {
	s := r.shape()
	if s&hasReceipts == 0 {
		return 0, 0
	}
	both := le.Uint64(r[s.atReceipts():])
	return uint32(both), uint32(both >> 32)
}

func (r Record) hasParts() bool { return len(r) > 0 && r.shape()&hasParts != 0 }

// sum is zero for a record without parts.
func (r Record) sum() uint64 {
	if !r.hasParts() {
		return 0
	}
	return le.Uint64(r[r.shape().atParts():])
}

// partsPlace is the place of the record's set of parts, or zero for a record without parts.
func (r Record) partsPlace() uint32 {
	if !r.hasParts() {
		return 0
	}
	return le.Uint32(r[r.shape().atParts()+8:])
}

func (r Record) setPartsPlace(place uint32) { le.PutUint32(r[r.shape().atParts()+8:], place) }

// Describe sets c to the record's state, with no parts added or dropped.
func (r Record) Describe(c *Change) {
	c.Reset()
	c.Key, c.Ballot, c.FirstBallot, c.Removed = r.Key(), r.Ballot(), r.FirstBallot(), !r.Live()
	c.Head, c.InlineUndo, c.Sum, c.Timed = r.Head(), r.InlineUndo(), r.sum(), r.Timed()
	c.Receipts, c.ReceiptBytes = r.receipts()
}

// fill writes everything but the key.
func (r Record) fill(s shape, c *Change, partsPlace uint32, when *When) {
	f := r.fixed()
	f.shape, f.epoch, f.seq = uint32(s), c.Ballot.Epoch, c.Ballot.Seq
	f.stored, f.served, f.commit = when.Stored, when.Served, when.Commit
	copy(r[s.atHead():], c.Head)
	if s&hasInlineUndo != 0 {
		r[s.atReceipts()-1] = byte(copy(r[s.atHead()+len(c.Head):], c.InlineUndo))
	}
	if s&hasReceipts != 0 {
		le.PutUint64(r[s.atReceipts():], uint64(c.Receipts)|uint64(c.ReceiptBytes)<<32)
	}
	if s&hasParts != 0 {
		le.PutUint64(r[s.atParts():], c.Sum)
		le.PutUint32(r[s.atParts()+8:], partsPlace)
	}
	if s&isAdopted != 0 {
		f.seq = uint64(c.Ballot.Epoch-c.FirstBallot.Epoch)<<seqBits | c.FirstBallot.Seq
	}
	if s&hasFirstBallot != 0 {
		le.PutUint32(r[s.atFirstBallot():], c.FirstBallot.Epoch)
		le.PutUint64(r[s.atFirstBallot()+4:], c.FirstBallot.Seq)
	}
}
