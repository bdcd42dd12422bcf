package register

import (
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/table"
)

const (
	// maxTail bounds the receipts in the head, which every change sends again.
	// It holds six of a counter's.
	maxTail = 210
	// packsPerSeal and packsPerTidy bound the old packs that one change drops. A
	// write may drop as many more as it adds, so dropping keeps up.
	packsPerSeal = 16
	packsPerTidy = 256
)

// receipts is the working copy of a register's receipts. The newest are in the
// tail, which is part of the head; older ones are in packs. A lane's receipt
// supersedes the lane's earlier ones, wherever they are.
//
// The rule that gives at-most-once: for each id that has run, its lane has a
// receipt at least as late, or the horizon is at least as late.
type receipts struct {
	parts   *table.Parts
	horizon int64
	clock   ticks
	packs   packSummary
	tail    receiptList
	lanes   tailIndex
	// inTail is the tail's receipt in the lane of the id that was checked last.
	inTail receipt
	// mayIndex is what is left of indexedPerRound.
	mayIndex int

	// aged is the packs that dropOld took, once it has run.
	aged    []table.Part
	dropped bool
}

func (b *receipts) open(h *head, parts *table.Parts) {
	b.parts, b.horizon, b.clock, b.packs = parts, h.horizon, h.clock, h.packs
	if cap(b.tail) > keptBuffer && h.packs.bytes < indexedBytes {
		b.tail, b.lanes = nil, tailIndex{}
	}
	b.tail = append(b.tail[:0], h.tail...)
	b.lanes.reset()
	b.aged, b.dropped, b.mayIndex = b.aged[:0], false, indexedPerRound
}

func (b *receipts) empty() bool { return b.packs.count == 0 && len(b.tail) == 0 }

// check returns an id's receipt, or why there is no telling, or neither
// if the id has not run.
func (b *receipts) check(id op.ID) (receipt, op.Fault) {
	b.inTail = b.lanes.find(b.tail, id.Lane)
	latest := b.inTail
	if latest == nil && id.Time <= b.packs.latest {
		var sure bool
		if latest, sure = b.inPacks(id); !sure {
			return nil, op.Indexing
		}
	}
	switch {
	case latest != nil && latest.time() == id.Time:
		return latest, 0
	case latest != nil && latest.time() > id.Time:
		return nil, op.LaneMovedOn
	case id.Time <= b.horizon:
		return nil, op.IDExpired
	}
	return nil, 0
}

// add saves the receipt of the id that was checked last.
func (b *receipts) add(id op.ID, hash uint32, reply []byte) {
	if b.inTail != nil {
		b.inTail.replace()
	}
	at := len(b.tail)
	b.tail = appendReceipt(b.tail, id, hash, b.clock, reply)
	b.lanes.add(b.tail, at)
}

// untilTidy returns the served time until dropping receipts is worth a round of
// its own. That is a quarter of a window after a write could have dropped them,
// and for a mere tail only when all of it can go.
func untilTidy(now ticks, packs *packSummary, tail receiptList, env *Env) time.Duration {
	if packs.count == 0 && len(tail) == 0 {
		return Never
	}
	stamp, keep := packs.oldest, env.Window+windowMargin
	if packs.count == 0 {
		for _, r := range tail.all {
			if stamp = r.stamp(); env.ReceiptsFull {
				break
			}
		}
	}
	if !env.ReceiptsFull {
		keep += env.Window / 4
	}
	return keep - now.since(stamp)
}

// dropOld drops the receipts that are past the window, and raises the horizon
// over them.
func (b *receipts) dropOld(window time.Duration, maxPacks int) {
	keep := window + windowMargin
	if b.packs.count > 0 && !b.dropped && b.clock.since(b.packs.oldest) >= keep {
		b.dropped = true
		b.dropOldPacks(keep, maxPacks)
	}
	kept := b.tail[:0]
	for at, r := range b.tail.all {
		switch {
		case r.replaced():
		case b.clock.since(r.stamp()) >= keep:
			b.horizon = max(b.horizon, r.time())
		case at == len(kept):
			kept = kept[:at+len(r)]
		default:
			kept = append(kept, r...)
		}
	}
	b.tail = kept
	b.lanes.reset()
}

func (b *receipts) dropOldPacks(keep time.Duration, limit int) {
	b.parts.Ascend(table.Ballot{}, func(part table.Part) bool {
		p := asPack(part.Data)
		if p == nil {
			return true
		}
		b.packs.oldest = p.stamp()
		if len(b.aged) == limit || b.clock.since(p.stamp()) < keep {
			return false
		}
		b.horizon = max(b.horizon, p.latest())
		b.packs.remove(p)
		b.aged = append(b.aged, part)
		return b.packs.count > 0
	})
}

func (b *receipts) seal(c *table.Change, window time.Duration, nextID func() table.Ballot) {
	index := b.index()
	limit := packsPerSeal + len(b.tail)/maxTail
	b.dropOld(window, limit)
	for _, part := range b.aged {
		c.Drop = append(c.Drop, part.ID)
		if index != nil {
			index.forgetOldest(part)
		}
	}
	clear(b.aged)
	if len(b.tail) > maxTail {
		b.packTail(c, index, nextID)
	}
	if index != nil {
		b.dropSuperseded(c, index, limit)
	}
	c.Receipts, c.ReceiptBytes = uint32(b.packs.receipts+b.tail.count()), uint32(b.packs.bytes+len(b.tail))
}

func (b *receipts) packTail(c *table.Change, index *packIndex, nextID func() table.Ballot) {
	for rest := b.tail; ; {
		p := newPack(c, rest, b.packs.latest)
		if p == nil {
			break
		}
		part := table.Part{ID: nextID(), Data: p}
		c.Add = append(c.Add, part)
		b.packs.add(p)
		if index != nil {
			index.addNewest(part)
		}
		rest = rest[len(p.receipts()):]
	}
	b.tail = b.tail[:0]
}

// dropSuperseded leaves the horizon alone, since each of the packs' lanes has a
// later receipt.
func (b *receipts) dropSuperseded(c *table.Change, index *packIndex, limit int) {
	for range limit {
		id, ok := index.takeSuperseded()
		if !ok {
			break
		}
		data, _ := b.parts.Get(id)
		b.packs.remove(data)
		c.Drop = append(c.Drop, id)
	}
	if b.packs.count == 0 {
		cacheOf(b.parts).index = nil
	}
}
