package table

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/regrid/regrid/internal/wire"
)

// Ballot orders proposals. An epoch is one owner's tenure of a slot, and Seq
// counts up within it, across all of the slot's registers.
type Ballot struct {
	Epoch uint32
	Seq   uint64
}

// AdoptionSeq is the first seq of an epoch, at which its owner holds what it has found.
const AdoptionSeq = 1

// Less reports whether b comes before c.
func (b Ballot) Less(c Ballot) bool {
	return b.Epoch < c.Epoch || b.Epoch == c.Epoch && b.Seq < c.Seq
}

// Compare returns -1, 0 or 1 as b comes before, equals or follows c.
func (b Ballot) Compare(c Ballot) int {
	return cmp.Or(cmp.Compare(b.Epoch, c.Epoch), cmp.Compare(b.Seq, c.Seq))
}

// Max returns the later of b and c.
func (b Ballot) Max(c Ballot) Ballot {
	if b.Less(c) {
		return c
	}
	return b
}

func (b Ballot) String() string { return fmt.Sprintf("%d.%d", b.Epoch, b.Seq) }

// Append encodes b.
func (b Ballot) Append(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(b.Epoch)), b.Seq)
}

// ReadBallot decodes what Ballot.Append wrote.
func ReadBallot(r *wire.Reader) Ballot { return Ballot{r.Uint32(), r.Uvarint()} }

// AppendBallots encodes a rising list, each item as a step from the last. A
// register may have 100,000 parts, and this names each in about two bytes.
func AppendBallots(dst []byte, list []Ballot) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(list)))
	var last Ballot
	for _, b := range list {
		if b.Epoch != last.Epoch {
			last.Seq = 0
		}
		dst = Ballot{b.Epoch - last.Epoch, b.Seq - last.Seq}.Append(dst)
		last = b
	}
	return dst
}

// ReadBallots decodes what AppendBallots wrote, and appends it to list.
func ReadBallots(r *wire.Reader, list []Ballot) []Ballot {
	var last Ballot
	count := r.Count()
	list = slices.Grow(list, count)
	for range count {
		step := ReadBallot(r)
		if step.Epoch != 0 {
			last.Seq = 0
		}
		last = Ballot{last.Epoch + step.Epoch, last.Seq + step.Seq}
		list = append(list, last)
	}
	return list
}
