package register

import (
	"math"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/table"
)

// indexedReceipts is the number of packed receipts from which a register is hot
// enough for an index. Fewer are quicker to scan than to keep indexed.
const indexedReceipts = 256

// packIndex is the owner's index of a hot register's packs. It finds a lane's
// latest receipt, and the packs in which every receipt is superseded. It covers
// only the newest packs, and goes further back when a search needs it to, so a
// new owner starts at once however many receipts there are.
type packIndex struct {
	lanes laneTable
	// ring holds the covered packs, which are numbered from first up to end.
	ring       []packRef
	first, end uint32
	// Packs up to the ID below are not covered, and hold no id later than reach.
	below table.Ballot
	reach int64
	// superseded numbers the packs whose count of live receipts has reached zero.
	superseded []uint32
}

type packRef struct {
	id      table.Ballot
	live    int32
	dropped bool
}

// cache is what an owner keeps beside a register's parts. It describes only the
// sealed state, so a working copy can be abandoned.
type cache struct {
	index *packIndex
	value []byte
}

func cacheOf(parts *table.Parts) *cache {
	c, ok := parts.Cache.(*cache)
	if !ok {
		c = new(cache)
		parts.Cache = c
	}
	return c
}

// index returns nil for a register that does without one.
func (b *receipts) index() *packIndex {
	if b.parts == nil || (b.parts.Cache == nil && b.packs.receipts < indexedReceipts) {
		return nil
	}
	c := cacheOf(b.parts)
	if c.index == nil && b.packs.receipts >= indexedReceipts {
		c.index = &packIndex{below: table.Ballot{Epoch: math.MaxUint32, Seq: math.MaxUint64}, reach: math.MaxInt64}
		c.index.extend(b.parts, func() bool { return c.index.end-c.index.first < indexedReceipts/4 })
	}
	return c.index
}

func (x *packIndex) ref(number uint32) *packRef { return &x.ring[number&uint32(len(x.ring)-1)] }

// find is receipts.inPacks for a register with an index.
func (x *packIndex) find(parts *table.Parts, id op.ID) receipt {
	entry := x.lanes.get(id.Lane)
	if entry.time == 0 && id.Time <= x.reach {
		x.extend(parts, func() bool {
			entry = x.lanes.get(id.Lane)
			return entry.time == 0 && id.Time <= x.reach
		})
	}
	if entry.time < id.Time {
		return nil
	}
	data, _ := parts.Get(x.ref(entry.pack).id)
	return pack(data).receipts().find(id.Lane)
}

// extend covers one older pack after another, while more returns true.
func (x *packIndex) extend(parts *table.Parts, more func() bool) {
	exhausted := true
	parts.DescendFrom(x.below, func(part table.Part) bool {
		if part.ID == x.below || asPack(part.Data) == nil {
			return true
		}
		x.makeRoom()
		x.first--
		x.cover(part, x.first)
		x.below, x.reach = part.ID, pack(part.Data).reach()
		exhausted = more()
		return exhausted
	})
	if exhausted {
		x.reach = 0
	}
}

func (x *packIndex) addNewest(part table.Part) {
	x.makeRoom()
	x.end++
	x.cover(part, x.end-1)
}

// cover enters a pack's receipts. Of two in one lane, the earlier is superseded.
func (x *packIndex) cover(part table.Part, number uint32) {
	p := pack(part.Data)
	*x.ref(number) = packRef{id: part.ID, live: int32(p.count())}
	for _, r := range p.receipts().all {
		if loser := x.lanes.keepLater(r.lane(), laneEntry{r.time(), number}); loser.time != 0 {
			ref := x.ref(loser.pack)
			if ref.live--; ref.live == 0 {
				x.superseded = append(x.superseded, loser.pack)
			}
		}
	}
}

func (x *packIndex) makeRoom() {
	x.trim()
	if int(x.end-x.first) < len(x.ring) {
		return
	}
	old := *x
	x.ring = make([]packRef, max(2*len(x.ring), 16))
	for n := x.first; n != x.end; n++ {
		*x.ref(n) = *old.ref(n)
	}
}

func (x *packIndex) trim() {
	for x.first != x.end && x.ref(x.first).dropped {
		x.first++
	}
}

// forgetOldest takes out the register's oldest pack, if it is covered.
func (x *packIndex) forgetOldest(part table.Part) {
	if x.trim(); x.first == x.end || x.ref(x.first).id != part.ID {
		return
	}
	x.ref(x.first).dropped = true
	for _, r := range pack(part.Data).receipts().all {
		x.lanes.remove(r.lane(), x.first)
	}
}

// takeSuperseded takes out a pack that holds no lane's latest receipt.
func (x *packIndex) takeSuperseded() (table.Ballot, bool) {
	for last := len(x.superseded) - 1; last >= 0; last-- {
		ref := x.ref(x.superseded[last])
		x.superseded = x.superseded[:last]
		// The pack may have aged out meanwhile, and its place been reused.
		if ref.live == 0 && !ref.dropped && ref.id != (table.Ballot{}) {
			ref.dropped = true
			return ref.id, true
		}
	}
	return table.Ballot{}, false
}
