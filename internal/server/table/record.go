package table

import (
	"encoding/binary"
	"time"

	"github.com/zeebo/xxh3"
)

// Record is a view of one register in a slot's memory, valid until the slot
// next changes. Nil means that the slot has no record of the key.
type Record []byte

// The layout of a record. Stamp and key are adjacent so that the digest can
// hash them where they lie.
const (
	atSize         = 0  // uint16: the room that the record has, a multiple of recordAlign
	atKeyLen       = 2  // uint16
	atHeadLen      = 4  // uint16
	atRemoved      = 6  // byte
	atFresh        = 7  // byte
	atBallot       = 8  // uint32, uint64
	atServed       = 20 // uint32
	atStored       = 24 // int64
	atSum          = 32 // uint64
	atReceipts     = 40 // uint32
	atReceiptBytes = 44 // uint32
	atParts        = 48 // uint32: one more than the place in Slot.parts, or zero
	atCommit       = 52 // uint32
	atStamp        = 56 // uint32, uint64
	atKey          = 68 // then the head

	recordAlign = 16
)

// When is the moment at which this node stored a state. It lives only in memory.
type When struct {
	// Stored is on the node's monotonic clock.
	Stored time.Duration
	// Served is on the clock of the time for which the slot has been served.
	Served uint32
	// Fresh says that the state had just been proposed.
	Fresh bool
	// Commit is the low bits of the number of the commit that last held the record.
	Commit uint32
}

var le = binary.LittleEndian

func (r Record) size() int   { return int(le.Uint16(r[atSize:])) }
func (r Record) keyEnd() int { return atKey + int(le.Uint16(r[atKeyLen:])) }
func (r Record) used() int   { return r.keyEnd() + int(le.Uint16(r[atHeadLen:])) }
func (r Record) sum() uint64 { return le.Uint64(r[atSum:]) }

// partsPlace is zero for a record without parts.
func (r Record) partsPlace() uint32 {
	if r == nil {
		return 0
	}
	return le.Uint32(r[atParts:])
}

func (r Record) ballotAt(at int) Ballot { return Ballot{le.Uint32(r[at:]), le.Uint64(r[at+4:])} }

// Live reports whether there is a record and it is not a tombstone.
func (r Record) Live() bool { return r != nil && r[atRemoved] == 0 }

// Key returns the register's key.
func (r Record) Key() []byte { return r[atKey:r.keyEnd()] }

// Head returns the state's head, or nil unless the record is live.
func (r Record) Head() []byte {
	if !r.Live() {
		return nil
	}
	return r[r.keyEnd():r.used():r.used()]
}

// Ballot returns the record's own accepted ballot, zero if there is no record.
func (r Record) Ballot() Ballot {
	if r == nil {
		return Ballot{}
	}
	return r.ballotAt(atBallot)
}

// Stamp identifies the state. It is zero unless the record is live.
func (r Record) Stamp() Ballot {
	if !r.Live() {
		return Ballot{}
	}
	return r.ballotAt(atStamp)
}

// When returns the moment at which the state was stored.
func (r Record) When() When {
	return When{time.Duration(le.Uint64(r[atStored:])), le.Uint32(r[atServed:]), r[atFresh] != 0, le.Uint32(r[atCommit:])}
}

// SetCommit changes the Commit of the record's When.
func (r Record) SetCommit(commit uint32) { le.PutUint32(r[atCommit:], commit) }

// Describe sets c to the record's state, with no parts added or dropped.
func (r Record) Describe(c *Change) {
	c.Reset()
	c.Key, c.Ballot, c.Stamp, c.Removed = r.Key(), r.Ballot(), r.Stamp(), !r.Live()
	c.Head, c.Sum = r.Head(), r.sum()
	c.Receipts, c.ReceiptBytes = le.Uint32(r[atReceipts:]), le.Uint32(r[atReceiptBytes:])
}

func (r Record) digest() xxh3.Uint128 { return xxh3.Hash128(r[atStamp:r.keyEnd()]) }

func roomFor(bytes int) int { return (bytes + recordAlign - 1) &^ (recordAlign - 1) }

// fill writes everything but the record's size.
func (r Record) fill(c *Change, partsPlace uint32, when When) {
	le.PutUint32(r[atParts:], partsPlace)
	le.PutUint16(r[atKeyLen:], uint16(len(c.Key)))
	le.PutUint16(r[atHeadLen:], uint16(len(c.Head)))
	r[atRemoved], r[atFresh] = flag(c.Removed), flag(when.Fresh)
	r.putBallot(atBallot, c.Ballot)
	le.PutUint32(r[atServed:], when.Served)
	r.SetCommit(when.Commit)
	le.PutUint64(r[atStored:], uint64(when.Stored))
	le.PutUint64(r[atSum:], c.Sum)
	le.PutUint32(r[atReceipts:], c.Receipts)
	le.PutUint32(r[atReceiptBytes:], c.ReceiptBytes)
	r.putBallot(atStamp, c.Stamp)
	copy(r[atKey:], c.Key)
	copy(r[atKey+len(c.Key):], c.Head)
}

func (r Record) putBallot(at int, b Ballot) {
	le.PutUint32(r[at:], b.Epoch)
	le.PutUint64(r[at+4:], b.Seq)
}

func flag(set bool) byte {
	if set {
		return 1
	}
	return 0
}
