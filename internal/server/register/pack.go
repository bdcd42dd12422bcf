package register

import (
	"encoding/binary"

	"github.com/regrid/regrid/internal/server/table"
)

// pack is a part that holds receipts:
//
//	partPack 1, count 1, clock reading 4, latest id time 8, reach 8, receipts
//
// Its reach is the latest id time in any earlier pack. So a search from the
// newest pack backward knows when to stop, though ids need not arrive in order.
type pack []byte

const (
	packFixed = 22
	// maxPackReceipts is small because one slow lane keeps a whole pack alive.
	maxPackReceipts = 32
	maxPackBytes    = 16 << 10
)

// asPack returns nil for another kind of part.
func asPack(data []byte) pack {
	if len(data) < packFixed || data[0] != partPack && data[0] != partOldPack {
		return nil
	}
	return data
}

// newPack packs the first receipts of a list that is not empty.
func newPack(c *table.Change, list receiptList, madeAt ticks, reach int64) pack {
	var (
		count, size int
		latest      int64
	)
	for _, r := range list.all {
		if count == maxPackReceipts || size >= maxPackBytes {
			break
		}
		count, size, latest = count+1, size+len(r), max(latest, r.time())
	}
	p := append(c.PartRoom(packFixed+size), partPack, byte(count))
	p = binary.LittleEndian.AppendUint32(p, uint32(madeAt))
	p = binary.LittleEndian.AppendUint64(p, uint64(latest))
	p = binary.LittleEndian.AppendUint64(p, uint64(reach))
	return append(p, list[:size]...)
}

func (p pack) count() int    { return int(p[1]) }
func (p pack) madeAt() ticks { return ticks(binary.LittleEndian.Uint32(p[2:])) }
func (p pack) latest() int64 { return int64(binary.LittleEndian.Uint64(p[6:])) }
func (p pack) reach() int64  { return int64(binary.LittleEndian.Uint64(p[14:])) }

func (p pack) postdate(by ticks) { binary.LittleEndian.PutUint32(p[2:], uint32(p.madeAt()+by)) }

func (p pack) receipts() receiptList {
	if p[0] == partOldPack {
		return convertOldPack(p[packFixed:])
	}
	return receiptList(p[packFixed:])
}

// packSummary is what the head knows of the packs, so that most operations need
// not look at one.
type packSummary struct {
	count, receipts, bytes int
	// oldest is a clock reading whose window ends no later than the first pack can go.
	oldest ticks
	// latest is no earlier than any id in a pack.
	latest int64
}

func (s *packSummary) add(p pack) {
	if s.count == 0 {
		s.oldest = p.madeAt()
	}
	s.count, s.receipts, s.bytes = s.count+1, s.receipts+p.count(), s.bytes+len(p)
	s.latest = max(s.latest, p.latest())
}

func (s *packSummary) remove(p pack) {
	s.count, s.receipts, s.bytes = s.count-1, s.receipts-p.count(), s.bytes-len(p)
	if s.count == 0 {
		*s = packSummary{}
	}
}

// searchPacks is not sure if this round has done all the indexing that it may.
func (b *receipts) searchPacks(s *search) (sure bool) {
	if index := b.index(true); index != nil {
		return index.search(b.parts, s, &b.mayIndex)
	}
	b.parts.DescendOthers(table.LastID, func(part table.Part) bool {
		p := asPack(part.Data)
		if p == nil {
			return true
		}
		if p.latest() >= s.time {
			s.seeAll(p.receipts())
		}
		return !s.settled() && p.reach() >= s.time
	})
	return true
}
