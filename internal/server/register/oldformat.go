package register

import (
	"encoding/binary"
	"slices"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/wire"
)

// This file reads the receipts of formats 1 and 2. A head is converted by its next
// change, and a pack lasts no longer than the retry window. A receipt there is
//
//	lane 8, id time 8, hash of the command 4, clock reading 4, length 3, reply
const oldReceiptFixed = 27

// oldReceipts yields each receipt of a list in today's encoding, with the clock reading at which it was made.
type oldReceipts []byte

func (list oldReceipts) all(yield func(madeAt ticks, r receipt) bool) {
	for len(list) >= oldReceiptFixed {
		size := oldReceiptFixed + int(binary.LittleEndian.Uint32(list[23:])>>8)
		if size > len(list) {
			return
		}
		id := op.ID{Lane: binary.LittleEndian.Uint64(list), Time: int64(binary.LittleEndian.Uint64(list[8:]))}
		r := appendReceipt(make([]byte, 0, size), id, binary.LittleEndian.Uint32(list[16:]), list[oldReceiptFixed:size])
		if !yield(ticks(binary.LittleEndian.Uint32(list[20:])), r) {
			return
		}
		list = list[size:]
	}
}

func convertOldPack(list []byte) receiptList {
	converted := make(receiptList, 0, len(list))
	for _, r := range oldReceipts(list).all {
		converted = append(converted, r...)
	}
	return converted
}

// readOld reads the end of a head, whose horizon came earlier and whose tail has
// the oldest receipt first.
func (l *ledger) readOld(r *wire.Reader, flags byte) {
	if flags&hasPacks != 0 {
		l.packs = packSummary{int(r.Uint32()), int(r.Uint32()), int(r.Uint32()), ticks(r.Uint32()), int64(r.Uint64())}
	}
	if flags&hasReceipts == 0 {
		return
	}
	sealed := ticks(r.Uint32())
	l.clock = sealed + l.waited
	for madeAt, converted := range oldReceipts(r.Rest()).all {
		l.tail = slices.Concat(tail(nil).add(sealed-madeAt, converted), l.tail)
	}
}
