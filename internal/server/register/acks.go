package register

import (
	"time"

	"github.com/regrid/regrid/internal/lanes"
	"github.com/regrid/regrid/internal/server/table"
)

// This file drops receipts that their lanes have acknowledged, and raises the fence
// over them. The fence also refuses earlier ids that are still on their way, which
// costs their clients a round trip. So a receipt first stays for a grace, on two clocks:
// by its id's time, so that a client whose clock is ahead cannot lift the fence over
// everyone's ids, and by its own age, so that an owner whose clock is ahead cannot.

const (
	// tailGrace is short because each change sends the tail again. Few ids can be
	// overtaken there, since a busy register has packs.
	tailGrace = lanes.LeastGrace
	packGrace = 300 * time.Millisecond
)

// pastGrace takes an age that may be up to a tick too high.
func (b *receipts) pastGrace(idTime int64, age, grace time.Duration) bool {
	return age > grace && idTime <= b.env.Wall-grace.Microseconds()
}

func (b *receipts) acknowledged(r receipt) bool {
	return r.acks() && b.env.Lanes.latest(r.lane()) > r.time()
}

// dropAcknowledged looks at the tail, and at the next few packs.
func (b *receipts) dropAcknowledged(packs int) {
	for i := range b.held {
		if r := &b.held[i]; !r.dropped && b.pastGrace(r.time(), r.age.duration(), tailGrace) && b.acknowledged(r.receipt) {
			b.fence = max(b.fence, r.time())
			r.dropped = true
		}
	}
	if b.packs.count > 0 {
		b.dropAcknowledgedPacks(packs)
	}
}

// dropAcknowledgedPacks goes round the packs that are past their grace. Since it
// looks at more than a change adds, those that could go stay fewer than those that cannot.
func (b *receipts) dropAcknowledgedPacks(limit int) {
	c, aged := b.cache(), len(b.leaving)
	from := c.hand.Max(c.firstPack)
	atFirst := from == c.firstPack
	c.hand = table.Ballot{}
	b.parts.Ascend(from, func(part table.Part) bool {
		p := asPack(part.Data)
		if p == nil || aged > 0 && part.ID.Compare(b.leaving[aged-1].ID) <= 0 {
			return true
		}
		if atFirst {
			c.firstPack, atFirst = part.ID, false
		}
		age := b.age(p.stamp())
		if age <= packGrace {
			return false
		}
		if limit--; limit < 0 {
			c.hand = part.ID
			return false
		}
		if b.pastGrace(p.latest(), age, packGrace) && b.allAcknowledged(p.receipts()) {
			b.fence = max(b.fence, p.latest())
			b.packs.remove(p)
			b.leaving = append(b.leaving, part)
		}
		return true
	})
}

func (b *receipts) allAcknowledged(list receiptList) bool {
	for _, r := range list.all {
		if !b.acknowledged(r) {
			return false
		}
	}
	return true
}

// cache returns the cache of a register that has parts.
func (b *receipts) cache() *cache {
	c := cacheOf(b.parts)
	if c.lanes != b.env.Lanes {
		c.lanes, c.unnoted = b.env.Lanes, b.sealedLatest
	}
	return c
}

// adopt keeps the cache's rule when the fresh receipts are packed, along with older
// ones that another owner may have made.
func (b *receipts) adopt(older receiptList) {
	if b.parts == nil || b.parts.Cache == nil {
		return
	}
	c := b.cache()
	c.unnoted = max(c.unnoted, b.fresh.latestLasting)
	for _, r := range older.all {
		if r.acks() {
			b.note(r.lane(), r.time())
		} else {
			c.unnoted = max(c.unnoted, r.time())
		}
	}
}

func (b *receipts) note(lane uint64, idTime int64) (before int64, novel bool) {
	return b.env.Lanes.note(lane, idTime, b.env.Wall-b.env.Window.Microseconds())
}
