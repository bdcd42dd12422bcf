package register

import (
	"encoding/binary"
	"slices"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/table"
)

const (
	// maxTail bounds the receipts in the head, which every change sends again.
	// It holds three of a counter's.
	maxTail = 104
	// packsPerSeal and packsPerTidy bound the old packs that one change drops. A
	// write may drop as many more as it adds, so dropping keeps up.
	packsPerSeal = 16
	packsPerTidy = 256
)

// receipts is the working copy of a register's receipts. From the newest to the
// oldest they are fresh, in the tail, or in packs. A receipt supersedes the
// earlier ones of its ownLane, wherever they are.
type receipts struct {
	ledger
	// content is the rest of the working copy.
	content *content
	env     *Env
	parts   *table.Parts
	fresh   freshReceipts
	// held is the tail, decoded from a copy in buffer. Seal builds the next one in spare.
	held          []heldReceipt
	buffer, spare []byte
	// folded says that held has yet to be filled, which no read needs. The tail's first receipt may imply
	// the version and the inline value that Open found.
	folded        bool
	sealedVersion uint64
	sealedInline  []byte
	// sealedLatest is packs.latest as Open found it.
	sealedLatest int64
	// inTail is the tail's receipt in the lane of the id that was checked last.
	inTail *heldReceipt
	// mayIndex is what is left of indexedPerRound.
	mayIndex int

	// leaving is the packs that Seal is to drop. aged is set once the old ones are in it.
	leaving []table.Part
	aged    bool
}

type heldReceipt struct {
	receipt
	age     ticks
	dropped bool
}

// open goes on from the ledger that has just been read.
func (b *receipts) open(c *content, inline []byte, parts *table.Parts, env *Env) {
	b.content, b.parts, b.env, b.sealedLatest = c, parts, env, b.packs.latest
	b.held, b.folded, b.sealedVersion, b.sealedInline = b.held[:0], len(b.tail) > 0, c.version, inline
	if cap(b.fresh.list) > keptBuffer && b.packs.bytes < indexedBytes {
		b.fresh = freshReceipts{}
	}
	b.fresh.reset()
	b.leaving, b.aged, b.mayIndex = b.leaving[:0], false, indexedPerRound
}

// unfold must precede any use of held.
func (b *receipts) unfold() {
	if b.folded {
		b.decodeTail()
	}
}

func (b *receipts) decodeTail() {
	b.folded = false
	age, first, rest := b.tail.first()
	if first == nil {
		return
	}
	b.buffer = binary.AppendUvarint(b.buffer[:0], uint64(age))
	start := len(b.buffer)
	b.buffer = first.appendWhole(b.buffer, b.sealedVersion, b.sealedInline)
	end := len(b.buffer)
	b.buffer = append(b.buffer, rest...)
	b.tail, b.held = b.buffer, append(b.held, heldReceipt{receipt: b.buffer[start:end], age: age + b.waited})
	for rest := b.tail[end:]; len(rest) > 0; {
		age, r, next := rest.first()
		if r == nil {
			break
		}
		b.held, rest = append(b.held, heldReceipt{receipt: r, age: age + b.waited}), next
	}
}

func (b *receipts) empty() bool { return b.ledger.empty() && b.fresh.count == 0 }

func (b *receipts) bytes() int { return b.packs.bytes + len(b.tail) + len(b.fresh.list) }

// check returns an id's receipt; or the fault for an id that must not run; or neither, if it
// has not run and may. The fault NotApplied means that the fence refuses it. Novel says that
// this owner has surely never been given this id with Acks by its user, which spares a search.
func (b *receipts) check(id *op.ID, novel bool) (receipt, op.Fault) {
	b.unfold()
	s := search{lane: laneOf(id), time: id.Time}
	b.searchTail(&s)
	if b.fresh.mayBearOn(id, novel) {
		b.fresh.search(&s)
	}
	// The times under one lane's name rise, whoever sends them. So packs have only earlier ones than the tail.
	if !s.settled() && b.inTail == nil && b.packsMayBearOn(id, novel) && !b.searchPacks(&s) {
		return nil, op.Indexing
	}
	switch latest := s.found; {
	case latest != nil && latest.time() == id.Time:
		return latest, 0
	case latest != nil:
		return nil, op.LaneMovedOn
	case id.Time <= max(b.horizon, b.env.BaseHorizon):
		return nil, op.IDExpired
	}
	return nil, b.fences.refusal(id, b.env.BaseFence)
}

func (b *receipts) searchTail(s *search) {
	b.inTail = nil
	for i := range b.held {
		r := &b.held[i]
		if r.lane() != s.lane.name || r.dropped {
			continue
		}
		s.see(r.receipt)
		if r.user() == s.lane.user && (b.inTail == nil || r.time() > b.inTail.time()) {
			b.inTail = r
		}
	}
}

func (b *receipts) packsMayBearOn(id *op.ID, novel bool) bool {
	return id.Time <= b.packs.latest && (!novel || id.Time <= b.cache().unnoted || id.User != b.cache().user)
}

// add saves the receipt of the id that was checked last.
func (b *receipts) add(id *op.ID, hash uint32, reply []byte) {
	if b.inTail != nil {
		b.inTail.dropped = true
	}
	b.fresh.add(id, hash, reply)
}

// dropOld drops the receipts that are past the window, by their age and by their ids' time,
// and raises the horizon over them.
func (b *receipts) dropOld(maxPacks int) {
	b.unfold()
	keep := b.env.Window + windowMargin
	if b.packs.count > 0 && !b.aged && b.age(b.packs.oldest) >= keep {
		b.aged = true
		b.dropOldPacks(maxPacks)
	}
	// The oldest are last.
	for len(b.held) > 0 {
		last := &b.held[len(b.held)-1]
		if last.age.duration() < keep || b.untilWindowEnds(b.env, last.time()) > 0 {
			break
		}
		b.horizon, b.held = max(b.horizon, last.time()), b.held[:len(b.held)-1]
	}
	if len(b.held) == 0 {
		b.tail = nil
	}
	b.foldFence()
}

// foldFence leaves only a horizon once the last receipt has gone. The fence rises
// only in a change that adds a receipt, so by then it too is a window old.
func (b *receipts) foldFence() {
	if b.empty() {
		b.horizon, b.fences = max(b.horizon, b.fences.latest()), fences{}
	}
}

func (b *receipts) dropOldPacks(limit int) {
	b.parts.AscendOthers(table.Ballot{}, func(part table.Part) bool {
		p := asPack(part.Data)
		if p == nil {
			return true
		}
		b.packs.oldest = p.madeAt()
		if len(b.leaving) == limit || b.age(p.madeAt()) < b.env.Window+windowMargin {
			return false
		}
		if wait := b.untilWindowEnds(b.env, p.latest()); wait > 0 {
			b.packs.oldest = b.clock - ticks(max(b.env.Window+windowMargin-wait, 0)/tick)
			return false
		}
		b.horizon = max(b.horizon, p.latest())
		b.packs.remove(p)
		b.leaving = append(b.leaving, part)
		return b.packs.count > 0
	})
}

func (b *receipts) seal(c *table.Change, nextID func() table.Ballot) {
	index := b.index(b.fresh.latestLasting != 0)
	added := b.fresh.count/maxPackReceipts + len(b.fresh.list)/maxPackBytes + 1
	b.dropOld(packsPerSeal + added)
	if b.fresh.latestAcks != 0 {
		b.dropAcknowledged(2 * added)
	}
	for _, part := range b.leaving {
		c.Drop = append(c.Drop, part.ID)
		if index != nil {
			index.forget(part)
		}
	}
	clear(b.leaving)
	if b.packs.count == 0 {
		b.clock = 0
	}
	inTail := b.sealTail(c, index, nextID)
	if index != nil {
		b.dropSuperseded(c, index, packsPerSeal+added)
	}
	b.waited = 0 // The new tail has the ages as of now.
	if inTail == 0 {
		b.origin = b.packs.latest
	}
	c.Receipts, c.ReceiptBytes = uint32(b.packs.receipts+inTail), uint32(b.packs.bytes+len(b.tail))
}

// sealTail joins the fresh receipts and the tail, or packs both if they are too many.
// It returns the number that stay in the tail.
func (b *receipts) sealTail(c *table.Change, index *packIndex, nextID func() table.Ballot) (count int) {
	if len(b.fresh.list) > maxTail {
		b.pack(c, index, nextID)
		return 0
	}
	next := tail(b.spare[:0])
	add := func(age ticks, r receipt) {
		if count == 0 {
			b.origin, next = r.time(), next.addFirst(age, r, b.content)
		} else {
			next = next.add(age, r)
		}
		count++
	}
	for _, r := range b.fresh.list.all {
		add(-b.env.lead(r.time()), r)
	}
	for i := range b.held {
		if r := &b.held[i]; !r.dropped {
			add(r.age, r.receipt)
		}
	}
	b.spare, b.tail = next, next
	if len(next) > maxTail {
		b.pack(c, index, nextID)
		return 0
	}
	return count
}

func (b *receipts) pack(c *table.Change, index *packIndex, nextID func() table.Ballot) {
	older := receiptList(b.spare[:0])
	for _, r := range b.held {
		if !r.dropped {
			older = append(older, r.receipt...)
		}
	}
	b.spare, b.tail = older, nil
	b.adopt(older)
	lasting, rest := b.fresh.sortOut(older)
	b.packList(c, index, nextID, lasting)
	b.packList(c, index, nextID, rest)
}

func (b *receipts) packList(c *table.Change, index *packIndex, nextID func() table.Ballot, list receiptList) {
	for rest := list; len(rest) > 0; {
		p := newPack(c, rest, b.clock, b.packs.latest)
		p.postdate(b.env.lead(p.latest()))
		part := table.Part{ID: nextID(), Data: p}
		c.Add = append(c.Add, part)
		b.packs.add(p)
		if index != nil {
			index.addNewest(part)
		}
		rest = rest[len(p)-packFixed:]
	}
}

// dropSuperseded leaves the horizon and the fence alone, since each of the packs'
// lanes has a later receipt.
func (b *receipts) dropSuperseded(c *table.Change, index *packIndex, limit int) {
	for range limit {
		id, ok := index.takeSuperseded()
		if !ok {
			break
		}
		if data, sealed := b.parts.Get(id); sealed {
			b.packs.remove(data)
			c.Drop = append(c.Drop, id)
			continue
		}
		i := slices.IndexFunc(c.Add, func(part table.Part) bool { return part.ID == id })
		b.packs.remove(c.Add[i].Data)
		c.Add = slices.Delete(c.Add, i, i+1)
	}
	if b.packs.count == 0 {
		cacheOf(b.parts).index = nil
		cacheOf(b.parts).weigh(b.parts)
		b.foldFence()
	}
}
