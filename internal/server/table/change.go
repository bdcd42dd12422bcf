package table

import (
	"encoding/binary"

	"github.com/regrid/regrid/internal/pool"
	"github.com/regrid/regrid/internal/wire"
)

const (
	// MaxHead bounds the piece of a state that always travels whole.
	MaxHead = 2048
	// MaxKey bounds a key: a client's 1 KiB and one byte for its space.
	MaxKey = 1025
)

// Change is one register's state, as it is sent in an accept and written to
// disk: the whole head, and the parts as a difference.
type Change struct {
	Key []byte
	// Ballot is the one under which the state is proposed. FirstBallot is the one
	// that first proposed it, and so identifies it.
	Ballot, FirstBallot Ballot
	// Removed makes the change a tombstone, which has only a key and a ballot.
	Removed bool
	// Timed says that the state's meaning depends on its age. Age is no part of the
	// encoding, and is set only for a state that was not proposed just now.
	Timed bool
	Age   Age
	// SameEnd says that a proposal has the expiry of the state from which it was derived.
	SameEnd bool

	Head []byte
	// InlineUndo is mostly empty, and always in a tombstone. No release before 8 reads one.
	InlineUndo []byte
	// Receipts and ReceiptBytes are the totals that the state holds.
	Receipts, ReceiptBytes uint32
	// Sum is the running hash of the state's parts, zero if there are none. The
	// difference applies to any holder whom it brings to that sum.
	Sum  uint64
	Add  []Part
	Drop []Ballot

	room []byte
}

const (
	changeRemoved = 1 << iota
	changeReproposed
	changeHasParts
	changeTimed
	changeSameEnd
	changeHasInlineUndo
)

// Reset empties c and keeps its lists' memory.
func (c *Change) Reset() {
	// Field by field is quicker than assigning the whole.
	c.Key, c.Head, c.InlineUndo, c.Ballot, c.FirstBallot, c.Removed = nil, nil, nil, Ballot{}, Ballot{}, false
	c.Receipts, c.ReceiptBytes, c.Sum, c.Timed, c.Age, c.SameEnd = 0, 0, 0, false, Age{}, false
	if len(c.Add) > 0 {
		clear(c.Add)
	}
	c.Add, c.Drop, c.room = c.Add[:0], c.Drop[:0], c.room[:0]
}

// LetGo is Reset, but keeps no memory.
func (c *Change) LetGo() {
	pool.Give(c.room)
	*c = Change{}
}

// PartRoom returns an empty buffer for the data of a part that is to be proposed.
// It lasts until Reset.
func (c *Change) PartRoom(size int) []byte {
	const roomBytes = 4 << 20
	if len(c.room)+size > cap(c.room) {
		c.room = pool.Grow(nil, max(min(2*cap(c.room)+size, roomBytes), size))
	}
	start := len(c.room)
	c.room = c.room[:start+size]
	return c.room[start : start : start+size]
}

func (c *Change) flags() (flags byte) {
	if c.Removed {
		return changeRemoved
	}
	if c.FirstBallot != c.Ballot {
		flags |= changeReproposed
	}
	if c.Sum != 0 {
		flags |= changeHasParts
	}
	if c.Timed {
		flags |= changeTimed
	}
	if c.SameEnd {
		flags |= changeSameEnd
	}
	if len(c.InlineUndo) > 0 {
		flags |= changeHasInlineUndo
	}
	return flags
}

// Append encodes c.
func (c *Change) Append(dst []byte) []byte {
	flags := c.flags()
	dst = c.Ballot.Append(wire.AppendBytes(append(dst, flags), c.Key))
	if c.Removed {
		return dst
	}
	if flags&changeReproposed != 0 {
		dst = c.FirstBallot.Append(dst)
	}
	dst = wire.AppendBytes(dst, c.Head)
	if flags&changeHasInlineUndo != 0 {
		dst = wire.AppendBytes(dst, c.InlineUndo)
	}
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(c.Receipts)), uint64(c.ReceiptBytes))
	if flags&changeHasParts == 0 {
		return dst
	}
	dst = binary.AppendUvarint(binary.LittleEndian.AppendUint64(dst, c.Sum), uint64(len(c.Add)))
	// A page adds hundreds of parts, which append alone would copy five times over.
	dst = pool.Grow(dst, c.addedBytes())
	for _, part := range c.Add {
		dst = wire.AppendBytes(part.ID.Append(dst), part.Data)
	}
	return AppendBallots(dst, c.Drop)
}

// Size returns the bytes of its key, its head and the parts that it adds.
func (c *Change) Size() int {
	size := len(c.Key) + len(c.Head) + len(c.InlineUndo)
	for _, part := range c.Add {
		size += len(part.Data)
	}
	return size
}

// addedBytes bounds the size of the added parts' encoding.
func (c *Change) addedBytes() (size int) {
	const framing = 2*binary.MaxVarintLen32 + binary.MaxVarintLen64
	for _, part := range c.Add {
		size += framing + len(part.Data)
	}
	return size
}

// PlainSize returns the size of the change with which data begins, if that has a head and no parts, as most do. Otherwise
// it returns zero. It takes a third of the time of Read, and checks less.
func PlainSize(data []byte) (size int, timed bool) {
	if len(data) == 0 || data[0]&(changeRemoved|changeHasParts) != 0 {
		return 0, false
	}
	at := skipUvarints(data, skipBytes(data, 1), 2) // the key and the ballot
	if data[0]&changeReproposed != 0 {
		at = skipUvarints(data, at, 2)
	}
	if at = skipBytes(data, at); data[0]&changeHasInlineUndo != 0 { // the head
		at = skipBytes(data, at)
	}
	if at = skipUvarints(data, at, 2); at > len(data) { // its receipts
		return 0, false
	}
	return at, data[0]&changeTimed != 0
}

// skipUvarints returns where so many end that begin at an offset. Like skipBytes it returns more than len(data) if they do not.
func skipUvarints(data []byte, at, count int) int {
	for ; count > 0; count, at = count-1, at+1 {
		for at < len(data) && data[at] >= 0x80 {
			at++
		}
	}
	return at
}

// skipBytes is for a key, a head or an inline undo, whose length takes at most two bytes.
func skipBytes(data []byte, at int) int {
	switch {
	case at+1 >= len(data):
		return len(data) + 1
	case data[at] < 0x80:
		return at + 1 + int(data[at])
	}
	return at + 2 + int(data[at]&0x7f) + int(data[at+1])<<7
}

// Read decodes a change, whose bytes then share the reader's memory.
func (c *Change) Read(r *wire.Reader) {
	c.Reset()
	flags := r.Byte()
	c.Key, c.Ballot = r.Bytes(), ReadBallot(r)
	c.Removed = flags&changeRemoved != 0
	if !c.Removed {
		c.readState(r, flags)
	}
	if len(c.Key) == 0 || len(c.Key) > MaxKey || len(c.Head) > MaxHead || len(c.InlineUndo) > MaxInlineUndo {
		r.Fail()
	}
}

func (c *Change) readState(r *wire.Reader, flags byte) {
	c.FirstBallot, c.Timed, c.SameEnd = c.Ballot, flags&changeTimed != 0, flags&changeSameEnd != 0
	if flags&changeReproposed != 0 {
		c.FirstBallot = ReadBallot(r)
	}
	if c.Head = r.Bytes(); flags&changeHasInlineUndo != 0 {
		c.InlineUndo = r.Bytes()
	}
	c.Receipts, c.ReceiptBytes = r.Uint32(), r.Uint32()
	if flags&changeHasParts == 0 {
		return
	}
	c.Sum = r.Uint64()
	for range r.Count() {
		c.Add = append(c.Add, Part{ReadBallot(r), r.Bytes()})
	}
	c.Drop = ReadBallots(r, c.Drop)
}
