package register

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/lanes"
	"github.com/regrid/regrid/internal/prefetch"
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

// pastGrace reports whether a receipt's grace has passed on both clocks. The age may be up to
// a tick too high.
func (l *ledger) pastGrace(env *Env, idTime int64, age, grace time.Duration) bool {
	return age > grace && idTime <= min(l.now(env), env.Wall)-grace.Microseconds()
}

// mayDrop reports whether a receipt in the tail has been acknowledged, and has had its grace.
func (b *receipts) mayDrop(r *heldReceipt) bool {
	return !r.dropped && b.pastGrace(b.env, r.time(), r.age.duration(), tailGrace) && b.env.successor(r.receipt) != nil
}

// successor returns the later id that acknowledges a receipt, or nil.
func (e *Env) successor(r receipt) *laneEntry {
	if !r.acks() || !r.declared() {
		return nil
	}
	if next := e.Lanes.find(r.ownLane()); next != nil && next.time > r.time() {
		return next
	}
	return nil
}

// dispensable reports whether the receipts may go with an absent register's record, and the fence
// that must then pass to the slot. A deleted key takes no write that would drop them, so without
// this, deletes would fill the room. But that fence binds every key, so it rises only while room is short.
//
// Nor may the slot take a time that has not surely come. An id from a fast clock then shuts right ids out of one key at most.
func (l *ledger) dispensable(env *Env) (fence int64, ok bool) {
	if l.horizon > env.earliest() {
		return 0, false
	}
	if l.empty() {
		return 0, true
	}
	if !env.short() || l.packs.count > 0 || l.fences.old > l.horizon {
		return 0, false
	}
	fence = l.fences.declared
	for age, r, rest := l.tail.first(); r != nil; age, r, rest = rest.first() {
		if !r.declared() || env.successor(r) == nil || !l.pastGrace(env, r.time(), (age+l.waited).duration(), packGrace) {
			return 0, false
		}
		fence = max(fence, r.time())
	}
	return fence, fence <= env.earliest()
}

// dropAcknowledged looks at the tail, and at the next few packs.
func (b *receipts) dropAcknowledged(packs int) {
	for i := range b.held {
		if r := &b.held[i]; b.mayDrop(r) {
			b.fences.cover(r.receipt)
			r.dropped = true
		}
	}
	if b.packs.count > 0 {
		b.markHome()
		b.dropAcknowledgedPacks(packs)
	}
}

// markHome notes in each lane's entry that its latest receipt is in this register's packs, if
// the fresh receipts are sure to be packed.
func (b *receipts) markHome() {
	if len(b.fresh.list) <= maxTail {
		return
	}
	home := b.cache().home
	for r := range b.env.Lanes.fetching(b.fresh.list) {
		if e := b.env.Lanes.find(r.ownLane()); e != nil && e.time == r.time() {
			e.home = home
		}
	}
}

// dropAcknowledgedPacks looks at the next few packs in a cycle. It looks at more than a change
// adds, so packs that could be dropped never outnumber those that are still needed.
//
// Small changes save their looks up, since every member finds several neighbours at little more cost than one.
func (b *receipts) dropAcknowledgedPacks(looks int) {
	const together = 16
	c, aged := b.cache(), len(b.leaving)
	if c.looks += looks; c.looks < min(together, b.packs.count/together) {
		return
	}
	limit := c.looks
	c.looks = 0
	from := c.hand.Max(c.firstPack)
	atFirst := from == c.firstPack
	c.hand = table.Ballot{}
	b.parts.AscendOthers(from, func(part table.Part) bool {
		p := asPack(part.Data)
		if p == nil || aged > 0 && part.ID.Compare(b.leaving[aged-1].ID) <= 0 {
			return true
		}
		if atFirst {
			c.firstPack, atFirst = part.ID, false
		}
		limit--
		if limit < 0 {
			c.hand = part.ID
			return false
		}
		b.leaving = append(b.leaving, part)
		return true
	})
	var ahead prefetch.List
	looked := b.leaving[aged:]
	for _, part := range looked {
		if first := firstReceipt(pack(part.Data).receipts()); first != nil {
			b.env.Lanes.prefetch(&ahead, first.ownLane().key())
		}
	}
	ahead.Fetch()
	stays := func(part table.Part) bool { return !b.dropIfAcknowledged(part.Data, c.home) }
	b.leaving = b.leaving[:aged+len(slices.DeleteFunc(looked, stays))]
}

func (b *receipts) mayFence(p pack) bool {
	return b.pastGrace(b.env, p.latest(), b.age(p.madeAt()), packGrace)
}

// dropIfAcknowledged drops a pack whose receipts are all acknowledged, and raises the fence
// over them. A receipt whose lane has a later one in this register needs neither the grace nor
// the fence, since that later one refuses its id.
func (b *receipts) dropIfAcknowledged(p pack, home uint64) bool {
	mayFence, raised := b.mayFence(p), b.fences
	for r := range b.env.Lanes.fetching(p.receipts()) {
		switch next := b.env.successor(r); {
		case next == nil:
			return false
		case next.home == home:
		case mayFence:
			raised.cover(r)
		default:
			return false
		}
	}
	b.fences = raised
	b.packs.remove(p)
	return true
}

// cache returns the cache of a register that has parts.
func (b *receipts) cache() *cache {
	c := cacheOf(b.parts)
	if c.lanes != b.env.Lanes {
		c.lanes, c.unnoted, c.home = b.env.Lanes, b.sealedLatest, b.env.Lanes.newHome()
	}
	return c
}

// adopt is called when fresh receipts are packed, along with older ones that another owner may
// have made. The lane table must know every packed id that is newer than cache.unnoted. So each id
// is either noted there, or cache.unnoted is raised to its time.
func (b *receipts) adopt(older receiptList) {
	if b.parts == nil || b.parts.Cache() == nil {
		return
	}
	c := b.cache()
	c.unnoted = max(c.unnoted, b.fresh.latestLasting)
	if b.fresh.user != c.user {
		c.user, c.unnoted = b.fresh.user, max(c.unnoted, b.packs.latest)
	}
	if b.fresh.severalUsers {
		c.unnoted = max(c.unnoted, b.fresh.latestAcks)
	}
	for _, r := range older.all {
		if r.acks() && r.user() == c.user {
			b.note(r.ownLane(), r.time())
		} else {
			c.unnoted = max(c.unnoted, r.time())
		}
	}
}

func (b *receipts) note(lane ownLane, idTime int64) (before int64, novel bool) {
	return b.env.Lanes.note(lane, idTime, b.env.Wall-b.env.Window.Microseconds())
}
