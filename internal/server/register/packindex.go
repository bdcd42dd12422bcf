package register

import (
	"math"
	"sort"
	"unsafe"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/prefetch"
	"github.com/regrid/regrid/internal/server/table"
)

const (
	// indexedBytes is the size of packs from which a register is hot enough for
	// an index: about 230 of a counter's receipts. Fewer are quicker to scan than
	// to keep indexed.
	indexedBytes = 8 << 10
	// indexedAtOnce is how many receipts a new index starts with.
	indexedAtOnce = 512
	// indexedPerRound bounds how far back the searches of one round take the
	// index, to a few milliseconds of work. It is more than 40,000 lanes hold.
	indexedPerRound = 1 << 17
)

// packIndex is the owner's index of a hot register's packs. It finds a lane's
// latest receipt, and the packs in which every receipt is superseded. It covers
// only the newest packs, and goes further back when a search needs it to, so a
// new owner starts at once however many receipts there are.
type packIndex struct {
	// users has an entry for each whose receipts the index has covered.
	users []*userLanes
	// ring holds the covered packs, which are numbered from first up to end.
	// It holds them in blocks, so that growing it copies only pointers.
	ring       []*refBlock
	first, end uint32
	// lastNeeded is the value of end when the index was last needed.
	lastNeeded uint32
	// Packs up to the ID below are not covered, and hold no id later than reach.
	below table.Ballot
	reach int64
	// superseded numbers the packs whose count of live receipts has reached zero.
	superseded []uint32
}

type userLanes struct {
	user  op.User
	lanes laneTable
}

func (x *packIndex) lanesOf(user op.User) *laneTable {
	for _, u := range x.users {
		if u.user == user {
			return &u.lanes
		}
	}
	u := &userLanes{user: user}
	x.users = append(x.users, u)
	return &u.lanes
}

type packRef struct {
	id      table.Ballot
	latest  int64
	live    int32
	dropped bool
}

const refsInBlock = 32

type refBlock [refsInBlock]packRef

// index returns the register's index, or nil if it does without. One is made only
// when it is needed, and lasts while that is cheaper than making it again.
func (b *receipts) index(needed bool) *packIndex {
	wanted := needed && b.packs.bytes >= indexedBytes
	if b.parts == nil || (b.parts.Cache() == nil && !wanted) {
		return nil
	}
	c := cacheOf(b.parts)
	if c.index != nil && c.index.stale(b.packs.count) {
		c.index = nil
	}
	if c.index == nil && wanted {
		c.index = &packIndex{below: table.LastID, reach: math.MaxInt64}
		allowance := indexedAtOnce
		c.index.extend(b.parts, &allowance, func() bool { return true })
	}
	if c.index != nil && needed {
		c.index.lastNeeded = c.index.end
	}
	c.weigh(b.parts)
	return c.index
}

// bytes is about what the index takes, which can be as much as the receipts themselves.
func (x *packIndex) bytes() int64 {
	if x == nil {
		return 0
	}
	total := len(x.ring) * int(unsafe.Sizeof(refBlock{}))
	for _, u := range x.users {
		total += (u.lanes.slots + cap(u.lanes.scratch)) * int(unsafe.Sizeof(laneSlot{}))
	}
	return int64(total)
}

// stale reports whether the register's packs have turned over since the index was
// last needed, or a few old ones keep a ring that is nearly all gaps.
func (x *packIndex) stale(packs int) bool {
	return int(x.end-x.lastNeeded) > packs || int(x.end-x.first) > 64*(packs+refsInBlock)
}

func (x *packIndex) block(number uint32) **refBlock {
	return &x.ring[number/refsInBlock&uint32(len(x.ring)-1)]
}

func (x *packIndex) ref(number uint32) *packRef {
	block := x.block(number)
	if *block == nil {
		*block = new(refBlock)
	}
	return &(*block)[number%refsInBlock]
}

// search is receipts.searchPacks for a register with an index.
func (x *packIndex) search(parts *table.Parts, s *search, allowance *int) (sure bool) {
	unsure := func() bool {
		for _, u := range x.users {
			if number, found := u.lanes.get(s.lane.name); found && x.ref(number).latest >= s.time {
				data, _ := parts.Get(x.ref(number).id)
				s.seeAll(pack(data).receipts())
			}
		}
		return !s.settled() && s.time <= x.reach
	}
	if !unsure() {
		return true
	}
	x.extend(parts, allowance, unsure)
	return !unsure()
}

// extend covers one older pack after another, while more returns true and the
// allowance of receipts lasts.
func (x *packIndex) extend(parts *table.Parts, allowance *int, more func() bool) {
	stopped := false
	parts.DescendOthers(x.below, func(part table.Part) bool {
		p := asPack(part.Data)
		if p == nil || part.ID == x.below {
			return true
		}
		stopped = *allowance <= 0 || !more()
		if !stopped {
			x.addOldest(part)
			*allowance -= p.count()
		}
		return !stopped
	})
	if !stopped {
		x.reach = 0
	}
}

func (x *packIndex) addOldest(part table.Part) {
	x.makeRoom()
	x.first--
	p := x.cover(part, x.first)
	for _, r := range p.receipts().all {
		if _, superseded := x.lanesOf(r.user()).get(r.lane()); superseded {
			x.supersede(x.first)
		} else {
			x.lanesOf(r.user()).swap(r.lane(), x.first)
		}
	}
	x.below, x.reach = part.ID, p.reach()
}

func (x *packIndex) addNewest(part table.Part) {
	x.makeRoom()
	x.prefetch(part.Data)
	for _, r := range x.cover(part, x.end).receipts().all {
		if earlier, ok := x.lanesOf(r.user()).swap(r.lane(), x.end); ok {
			x.supersede(earlier)
		}
	}
	x.end++
}

func (x *packIndex) prefetch(p pack) {
	var ahead prefetch.List
	for _, r := range p.receipts().all {
		x.lanesOf(r.user()).prefetch(&ahead, r.lane())
	}
	ahead.Fetch()
}

func (x *packIndex) cover(part table.Part, number uint32) pack {
	p := pack(part.Data)
	*x.ref(number) = packRef{id: part.ID, latest: p.latest(), live: int32(p.count())}
	return p
}

// supersede counts one receipt of a pack as no longer its lane's latest.
func (x *packIndex) supersede(number uint32) {
	ref := x.ref(number)
	ref.live--
	if ref.live == 0 {
		x.superseded = append(x.superseded, number)
	}
}

// makeRoom keeps a block to spare, so that the ring's two ends never share one.
func (x *packIndex) makeRoom() {
	x.trim()
	if int(x.end-x.first) < (len(x.ring)-1)*refsInBlock {
		return
	}
	old := *x
	x.ring = make([]*refBlock, max(2*len(x.ring), 2))
	for n := x.first; int32(x.end-n) > 0; n += refsInBlock - n%refsInBlock {
		*x.block(n) = *old.block(n)
	}
}

func (x *packIndex) trim() {
	for x.first != x.end && x.ref(x.first).dropped {
		x.first++
	}
}

// forget takes out a pack, if it is covered.
func (x *packIndex) forget(part table.Part) {
	i, covered := sort.Find(int(x.end-x.first), func(i int) int { return part.ID.Compare(x.ref(x.first + uint32(i)).id) })
	if !covered {
		return
	}
	number := x.first + uint32(i)
	x.ref(number).dropped = true
	x.prefetch(part.Data)
	for _, r := range pack(part.Data).receipts().all {
		x.lanesOf(r.user()).remove(r.lane(), number)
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
