package register

import (
	"math/bits"
	"slices"

	"github.com/regrid/regrid/internal/op"
)

// freshReceipts are those made since Open, which in a busy round are thousands.
// They are indexed only as far as a search has needed it.
type freshReceipts struct {
	list  receiptList
	count int
	// These are the latest id times with and without Acks, or zero.
	latestAcks, latestLasting int64
	// user is that of the last, and severalUsers says that some have another.
	user         op.User
	severalUsers bool
	// lasting has the offsets of those whose ids are op.Lasting.
	lasting []uint32
	// slots is an open-addressed table of offsets into list, plus one. It covers the
	// first indexed bytes.
	slots   []uint32
	indexed int
}

// scannedBytes is the size up to which a list is quicker to scan than to index.
const scannedBytes = 400

// spread mixes a lane's bits into the top ones, which tables use.
func spread(lane uint64) uint64 { return lane * 0x9e3779b97f4a7c15 }

func (f *freshReceipts) reset() {
	f.list, f.slots, f.lasting = f.list[:0], f.slots[:0], f.lasting[:0]
	f.count, f.latestAcks, f.latestLasting, f.indexed = 0, 0, 0, 0
	f.user, f.severalUsers = 0, false
}

func (f *freshReceipts) add(id *op.ID, hash uint32, reply []byte) {
	if id.Form == op.Lasting {
		f.lasting = append(f.lasting, uint32(len(f.list)))
	}
	f.list = appendReceipt(f.list, id, hash, reply)
	f.user, f.severalUsers = id.User, f.severalUsers || f.count > 0 && id.User != f.user
	f.count++
	if id.Acks() {
		f.latestAcks = max(f.latestAcks, id.Time)
	} else {
		f.latestLasting = max(f.latestLasting, id.Time)
	}
}

// fewestSorted is how many fresh receipts are worth two packs.
const fewestSorted = 8

// sortOut joins older receipts to these, which ends their use. It sets apart those that are likely
// to last for the window, since each would keep a pack of the others alive.
func (f *freshReceipts) sortOut(older receiptList) (lasting, rest receiptList) {
	f.list = slices.Insert(f.list, 0, older...)
	lasts := func(at int, r receipt) bool {
		_, found := slices.BinarySearch(f.lasting, uint32(at-len(older)))
		return found || at < len(older) && !r.acks()
	}
	some := len(f.lasting) > 0
	for at, r := range older.all {
		some = some || lasts(at, r)
	}
	if !some || len(f.lasting) == f.count || f.count < fewestSorted {
		return nil, f.list
	}
	// An index knows only the newest pack that has the lane, so only a lane's latest receipt may change its place.
	latest := make(map[ownLane]int64, f.count)
	for _, r := range f.list.all {
		latest[r.ownLane()] = max(latest[r.ownLane()], r.time())
	}
	for at, r := range f.list.all {
		switch {
		case r.time() < latest[r.ownLane()]:
		case lasts(at, r):
			lasting = append(lasting, r...)
		default:
			rest = append(rest, r...)
		}
	}
	return lasting, rest
}

func (f *freshReceipts) mayBearOn(id *op.ID, novel bool) bool {
	novel = novel && !f.severalUsers && id.User == f.user
	return id.Time <= f.latestLasting || !novel && id.Time <= f.latestAcks
}

func (f *freshReceipts) search(s *search) {
	if len(f.list) <= scannedBytes {
		s.seeAll(f.list)
		return
	}
	if 2*f.count >= len(f.slots) {
		size := 8 << bits.Len(uint(f.count))
		f.slots, f.indexed = slices.Grow(f.slots[:0], size)[:size], 0
		clear(f.slots)
	}
	for at, r := range f.list[f.indexed:].all {
		*f.slot(r.ownLane()) = uint32(f.indexed + at + 1)
	}
	f.indexed = len(f.list)
	for i := f.home(s.lane.name); f.slots[i] != 0; i = f.next(i) {
		s.see(firstReceipt(f.list[f.slots[i]-1:]))
	}
}

// home goes by a lane's name alone, so that one probe meets every user's.
func (f *freshReceipts) home(name uint64) int {
	return int(spread(name) >> bits.LeadingZeros64(uint64(len(f.slots)-1)))
}

func (f *freshReceipts) next(i int) int { return (i + 1) & (len(f.slots) - 1) }

// slot returns the place where a lane is, or would go.
func (f *freshReceipts) slot(lane ownLane) *uint32 {
	for i := f.home(lane.name); ; i = f.next(i) {
		if at := f.slots[i]; at == 0 || firstReceipt(f.list[at-1:]).ownLane() == lane {
			return &f.slots[i]
		}
	}
}
