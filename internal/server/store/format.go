package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/regrid/regrid/internal/server/release"
)

// This file has the data file's layout. Numbers are little-endian, and a checksum is 64-bit XXH3.
//
//	0      the label
//	4,096  the run record, in four parts that are sealed apart
//	4,608  notes: in each of seven sectors, up to 31 peers' ids and positions, and a checksum
//	8,192  the extents
//
// Commits are numbered from 1. Each starts on a fresh block behind the one before, and goes on in a free extent when the
// present one is full. Its piece in one extent is a fragment: a header, some of the payload, and zeros to the end of the
// block. In the checked layout each 512-byte sector ends with the CRC-32C of the rest, xor the sector's number.
//
// At a start, the first header of each extent puts the extents in order, and the last gives the newest commit. If that
// is incomplete, the one before it counts. All from its keepFrom on are loaded, and what is left of a torn one is erased.

const (
	// oldestFormat is the oldest version of the data file that this build reads. Later ones,
	// up to release.Current, only add to it.
	oldestFormat = 1
)

const (
	// BlockSize is the unit of all I/O. A commit starts on a fresh block, so a
	// torn write cannot harm the one before it.
	BlockSize = 4096
	// DefaultExtentSize is the unit in which space is taken and given back.
	DefaultExtentSize = 1 << 20
	maxExtentSize     = 64 << 20

	// The file starts with the label and the run record, each in a block of its own.
	runRecordOffset = BlockSize
	extentOffset    = 2 * BlockSize

	magic = "regrid\x00\n"
	// labelSize, and the places of the magic, the version and the checksum in
	// it, are the same in every version. That is how a newer file is told from
	// a flipped bit.
	labelSize         = 64
	runRecordSize     = 24
	runRecordRestSize = 40
	runRecordLastSize = 32
	runRecordTailAt   = runRecordSize + runRecordRestSize + runRecordLastSize
	runRecordTailSize = 32 + 8*maxPast + 8
	headerSize        = 88

	// maxPast is how many earlier incarnations a file remembers.
	maxPast = 40
	// forgotten stands for those that no longer fit, or of which an earlier release has erased the record. It is paxos.Forgotten.
	forgotten = math.MaxUint64

	// checkedFlag is set in the size of a fragment whose layout is checked.
	checkedFlag = 1 << 31
)

var le = binary.LittleEndian

// seal writes a checksum of the rest of a record into its last 8 bytes. It
// covers the record's place in the file, so a misplaced copy does not count.
func seal(record []byte, offset int64) {
	end := len(record) - 8
	le.PutUint64(record[end:], xxh3.HashSeed(record[:end], uint64(offset)))
}

func sealed(record []byte, offset int64) bool {
	end := len(record) - 8
	return le.Uint64(record[end:]) == xxh3.HashSeed(record[:end], uint64(offset))
}

// label is written when the file is made, and again only to raise its version.
type label struct {
	version    uint32
	extentSize int
	node       uint64
	// salt opens every commit header. It is random and never leaves the file,
	// so no value that a client stores can pass for a header.
	salt [16]byte
}

func (l *label) encode(b []byte) {
	copy(b, magic)
	le.PutUint32(b[8:], l.version)
	le.PutUint32(b[12:], uint32(l.extentSize))
	le.PutUint64(b[16:], l.node)
	copy(b[24:], l.salt[:])
	seal(b[:labelSize], 0)
}

func decodeLabel(b []byte) (label, error) {
	if string(b[:len(magic)]) != magic || !sealed(b[:labelSize], 0) {
		return label{}, damaged("the file's label is unreadable")
	}
	l := label{version: le.Uint32(b[8:]), extentSize: int(le.Uint32(b[12:])), node: le.Uint64(b[16:]), salt: [16]byte(b[24:])}
	if l.version < oldestFormat || l.version > uint32(release.Current) {
		return label{}, fmt.Errorf("%w: it has version %d, and this build reads %d to %d", ErrFormat, l.version, oldestFormat, release.Current)
	}
	if !validExtentSize(l.extentSize) {
		return label{}, damaged("the label names an extent size of %d", l.extentSize)
	}
	return l, nil
}

func validExtentSize(n int) bool {
	return n >= BlockSize && n <= maxExtentSize && n%BlockSize == 0
}

// runRecord names the run that opened the file last. It lies in the data file so
// that an old copy of the data brings its old run record along. It fits in one sector,
// so it cannot tear.
type runRecord struct {
	incarnation, run uint64
	// The rest is sealed apart. Builds before format 3 ignore it, and leave zeros there.
	file FileID
	// writesUntil is a time after which the run did not change the file, in Unix nanoseconds.
	writesUntil int64
	sign        Sign
	// These share the sign's word, of which builds before format 5 read only the sign, and blank the rest.
	doubt Doubt
	// heeded is a sign that is only shown.
	heeded Sign
	// seals says that the run left no blank sector where a checked commit could begin.
	seals bool
	// The last part is sealed apart too. Builds before format 4 leave zeros there.
	// synced is a commit that was durable when the run record was written.
	synced uint64
	// base and held make up the file's position; see notes.go.
	base, held uint64
	// keepsPulse says that the record was read with that part, so that its run kept a pulse.
	keepsPulse bool
	// The tail is sealed apart too. Builds before format 5 leave zeros there.
	// stopFile is set by a clean stop; see stop.go.
	stopFile FileID
	// begun is the last commit that was written in the plain layout, where nothing else would show a damaged header.
	begun uint64
	// drawnAt is the last commit from before this incarnation.
	drawnAt uint64
	// past has the last earlier incarnations that made a commit, oldest first, behind any zeros.
	past [maxPast]uint64
}

func (s runRecord) encode(b []byte) {
	le.PutUint64(b, s.incarnation)
	le.PutUint64(b[8:], s.run)
	seal(b[:runRecordSize], runRecordOffset)
	rest := b[runRecordSize:][:runRecordRestSize]
	s.file.encode(rest)
	le.PutUint64(rest[16:], uint64(s.writesUntil))
	le.PutUint64(rest[24:], uint64(s.sign)|uint64(s.doubt)<<8|uint64(s.heeded)<<16)
	if s.seals {
		rest[27] = 1
	}
	seal(rest, runRecordOffset+runRecordSize)
	last := b[runRecordSize+runRecordRestSize:][:runRecordLastSize]
	le.PutUint64(last, s.synced)
	le.PutUint64(last[8:], s.base)
	le.PutUint64(last[16:], s.held)
	seal(last, runRecordOffset+runRecordSize+runRecordRestSize)
	tail := b[runRecordTailAt:][:runRecordTailSize]
	s.stopFile.encode(tail)
	le.PutUint64(tail[16:], s.begun)
	le.PutUint64(tail[24:], s.drawnAt)
	for i, incarnation := range s.past {
		le.PutUint64(tail[32+8*i:], incarnation)
	}
	seal(tail, runRecordOffset+runRecordTailAt)
}

func (id FileID) encode(b []byte) {
	le.PutUint64(b, id.Inode)
	le.PutUint64(b[8:], uint64(id.Born))
}

func decodeFileID(b []byte) FileID { return FileID{Inode: le.Uint64(b), Born: int64(le.Uint64(b[8:]))} }

func sealedOrBlank(record []byte, offset int64) bool {
	return sealed(record, offset) || allBlank(record)
}

// decodeRunRecord gives the zero run record, which matches no marker, for one that is not sound.
func decodeRunRecord(b []byte) (_ runRecord, sound bool) {
	rest, last := b[runRecordSize:][:runRecordRestSize], b[runRecordSize+runRecordRestSize:][:runRecordLastSize]
	tail := b[runRecordTailAt:][:runRecordTailSize]
	if !sealed(b[:runRecordSize], runRecordOffset) || !sealedOrBlank(rest, runRecordOffset+runRecordSize) ||
		!sealedOrBlank(last, runRecordOffset+runRecordSize+runRecordRestSize) || !sealedOrBlank(tail, runRecordOffset+runRecordTailAt) {
		return runRecord{}, false
	}
	var past [maxPast]uint64
	for i := range past {
		past[i] = le.Uint64(tail[32+8*i:])
	}
	if allBlank(tail) {
		past[maxPast-1] = forgotten
	}
	return runRecord{
		incarnation: le.Uint64(b),
		run:         le.Uint64(b[8:]),
		file:        decodeFileID(rest),
		writesUntil: int64(le.Uint64(rest[16:])),
		sign:        Sign(rest[24]),
		doubt:       Doubt(rest[25]),
		heeded:      Sign(rest[26]),
		seals:       rest[27] != 0,
		keepsPulse:  sealed(last, runRecordOffset+runRecordSize+runRecordRestSize),
		synced:      le.Uint64(last),
		base:        le.Uint64(last[8:]),
		held:        le.Uint64(last[16:]),
		stopFile:    decodeFileID(tail),
		begun:       le.Uint64(tail[16:]),
		drawnAt:     le.Uint64(tail[24:]),
		past:        past,
	}, true
}

// header precedes each fragment: the piece of a commit that lies in one extent.
type header struct {
	number   uint64
	keepFrom uint64
	// priorKeepFrom is the previous commit's, which holds if this one is torn.
	priorKeepFrom uint64
	// chain is the checksum of the header written before this one, so that
	// pieces of two different histories never join up.
	chain uint64
	// The fragment holds size bytes, from position start, of a payload of total.
	total, start uint64
	size         uint32
	layout       layout
	// extents is how many the file is known to have, which reveals truncation.
	extents uint32
	bodySum uint64
	sum     uint64
}

func (h *header) final() bool { return h.start+uint64(h.size) == h.total }

// encode also sets h.sum.
func (h *header) encode(b []byte, l *label, offset int64) {
	copy(b, l.salt[:])
	le.PutUint64(b[16:], h.number)
	le.PutUint64(b[24:], h.keepFrom)
	le.PutUint64(b[32:], h.priorKeepFrom)
	le.PutUint64(b[40:], h.chain)
	le.PutUint64(b[48:], h.total)
	le.PutUint64(b[56:], h.start)
	le.PutUint32(b[64:], h.size|uint32(h.layout)*checkedFlag)
	le.PutUint32(b[68:], h.extents)
	le.PutUint64(b[72:], h.bodySum)
	seal(b[:headerSize], offset)
	h.sum = le.Uint64(b[80:])
}

func decodeHeader(b []byte, l *label, offset int64) (header, bool) {
	if !bytes.HasPrefix(b, l.salt[:]) || !sealed(b[:headerSize], offset) {
		return header{}, false
	}
	h := header{
		number:        le.Uint64(b[16:]),
		keepFrom:      le.Uint64(b[24:]),
		priorKeepFrom: le.Uint64(b[32:]),
		chain:         le.Uint64(b[40:]),
		total:         le.Uint64(b[48:]),
		start:         le.Uint64(b[56:]),
		size:          le.Uint32(b[64:]) &^ checkedFlag,
		layout:        layout(le.Uint32(b[64:]) / checkedFlag),
		extents:       le.Uint32(b[68:]),
		bodySum:       le.Uint64(b[72:]),
		sum:           le.Uint64(b[80:]),
	}
	ordered := 0 < h.priorKeepFrom && h.priorKeepFrom <= h.keepFrom && h.keepFrom <= h.number
	return h, ordered && h.start <= h.total && uint64(h.size) <= h.total-h.start
}
