package msg

import (
	"encoding/binary"

	"github.com/regrid/regrid/internal/wire"
)

// This file has the messages by which large ones travel in pieces. None is sent before version 6.

// Burst has a frame to itself, just ahead of those with large messages or pieces.
type Burst struct {
	// Through counts the bytes of such messages on this link, with those that follow.
	Through uint64
	// Bytes is the size of the frames that follow.
	Bytes uint32
	// Micros is how long the oldest parcel in the sender's lane has waited.
	Micros uint32
	// Prompt asks for a BurstSeen at once, and More says that these frames do not empty the lane.
	Prompt, More bool
}

func (*Burst) Kind() Kind { return KindBurst }

func (m *Burst) Append(dst []byte) []byte {
	return wire.AppendBool(wire.AppendBool(appendNumbers(dst, m.Through, m.Bytes, m.Micros), m.Prompt), m.More)
}

func (m *Burst) Read(r *wire.Reader) {
	*m = Burst{r.Uvarint(), r.Uint32(), r.Uint32(), r.Bool(), r.Bool()}
}

// BurstSeen answers the last Burst.
type BurstSeen struct {
	Through uint64
	// Bytes, unless zero, is the size of the last burst that has come whole, which took Micros from its first frame to its last.
	Bytes, Micros uint32
}

func (*BurstSeen) Kind() Kind { return KindBurstSeen }

func (m *BurstSeen) Append(dst []byte) []byte {
	return appendNumbers(dst, m.Through, m.Bytes, m.Micros)
}

func (m *BurstSeen) Read(r *wire.Reader) { *m = BurstSeen{r.Uvarint(), r.Uint32(), r.Uint32()} }

// Piece is some bytes of a parcel, which is the messages that one step has made for the envelope's slot.
type Piece struct {
	// Parcel is never used again by this run of the sender.
	Parcel       uint64
	Size, Offset uint32
	// Micros is how long ago that step began.
	Micros uint32
	// Requests says that it has those and their replies, which keep an order of their own.
	Requests bool
	Data     []byte
}

func (*Piece) Kind() Kind { return KindPiece }

func (m *Piece) Append(dst []byte) []byte {
	return append(wire.AppendBool(appendNumbers(dst, m.Parcel, m.Size, m.Offset, m.Micros), m.Requests), m.Data...)
}

func (m *Piece) Read(r *wire.Reader) {
	*m = Piece{r.Uvarint(), r.Uint32(), r.Uint32(), r.Uint32(), r.Bool(), r.Take(r.Len())}
	if uint64(m.Offset)+uint64(len(m.Data)) > uint64(m.Size) {
		r.Fail()
	}
}

// Withheld takes the place, in its batch, of an accept that has gone into a parcel. It counts as one that was refused.
type Withheld struct{ empty }

func (*Withheld) Kind() Kind { return KindWithheld }

func appendNumbers(dst []byte, first uint64, rest ...uint32) []byte {
	dst = binary.AppendUvarint(dst, first)
	for _, number := range rest {
		dst = binary.AppendUvarint(dst, uint64(number))
	}
	return dst
}
