package rebalance

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/spin"
)

// This file judges whether a node has more slots than it can carry, and how many it may be given. See journal/relief.md.

const (
	// spell is the time over which a node's load is judged.
	spell = 250 * time.Millisecond
	// A spell is strained if requests have queued while the cores were fullBusy. With more time
	// to spare, they have queued for another node. It is overloaded if they queued for mostOfSpell.
	fullBusy, mostOfSpell = 0.8, 0.75
	// Clients take followTime to follow a slot, and only then does its load show. Whoever acted sooner
	// would make slots swing between nodes that are all nearly full.
	followTime = time.Second
	// In that time a node gives away one of givenParts of its slots, and asks for no more once it has gained one of gainedParts.
	givenParts, gainedParts = 4, 8
	// It then rests. The rest doubles each time that taking the slots back has been too much.
	shortestRest, longestRest = 2 * time.Second, 32 * time.Second
	// It takes them back in returnParts, one in a spell.
	returnParts = 32
	// It has them all back once its room for more has been unusedFor.
	unusedFor = 4 * time.Second
)

// Burden is shared by a node's shards. The zero value is a node with time to spare. It is safe for concurrent use.
type Burden struct {
	// Shards read these in each step. rationed is ration.applies, and most is how many slots that allows at present.
	strained, rationed atomic.Bool
	most               atomic.Int64

	mu spin.Mutex
	// Of the time that has been noted in this spell, the cores have been busy for some, and requests have queued for some.
	noted, busy, queued   time.Duration
	spellEnds, strainEnds time.Duration
	last                  verdict
	// partDue is when the next part may go.
	partDue time.Duration
	ration  ration
	gain    gain
}

// verdict is that on a spell. A part of the slots goes after the second overloaded one in a row, at the earliest.
type verdict struct {
	number           int
	overloaded, give bool
}

// ration limits the slots that a node is given, from when it gives some away until it has them back.
// most is zero until its rest is over, and before is what it owned when the ration began.
type ration struct {
	applies                 bool
	most, before            int
	rest, restEnds, grownAt time.Duration
}

// gain counts from the slots that the node had at a time. full says that it had then just gained a part.
type gain struct {
	from int
	at   time.Duration
	full bool
}

// Note takes the share of the elapsed time for which the node's cores have been busy, and whether requests queue.
func (b *Burden) Note(busy float64, crowded bool, elapsed time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.noted, b.busy = b.noted+elapsed, b.busy+time.Duration(busy*float64(elapsed))
	if crowded {
		b.queued += elapsed
	}
}

// Strained reports whether the node has lately had no time to spare, or has yet to find out.
func (b *Burden) Strained() bool { return b.strained.Load() }

// Sated reports whether a node that owns so many slots should be given none of its own back for now.
func (b *Burden) Sated(owned int) bool { return b.rationed.Load() && int64(owned) >= b.most.Load() }

// review is for each tick of a shard, and is given the whole node's slots. It returns the verdict on the last spell.
func (b *Burden) review(now time.Duration, owned int, benched bool) verdict {
	b.mu.Lock()
	defer b.mu.Unlock()
	r := &b.ration
	if benched {
		r.applies, r.most = true, 0
	}
	if now >= b.spellEnds {
		b.endSpell(now)
		r.endSpell(now, owned, benched || now < b.strainEnds)
	}
	if full := owned > b.gain.from+max(b.gain.from, r.before)/gainedParts; full || now >= b.gain.at+followTime {
		b.gain = gain{owned, now, full}
	}
	b.strained.Store(now < b.strainEnds || b.gain.full)
	b.rationed.Store(r.applies)
	b.most.Store(int64(r.most))
	return b.last
}

func (b *Burden) endSpell(now time.Duration) {
	strained := b.queued > 0 && float64(b.busy) >= fullBusy*float64(b.noted)
	if strained {
		b.strainEnds = now + followTime
	}
	overloaded := strained && float64(b.queued) >= mostOfSpell*float64(b.noted)
	b.last = verdict{b.last.number + 1, overloaded, overloaded && b.last.overloaded && now >= b.partDue}
	b.noted, b.busy, b.queued, b.spellEnds = 0, 0, 0, now+spell
}

func (r *ration) endSpell(now time.Duration, owned int, unable bool) {
	part := max(r.before/returnParts, 1)
	switch {
	case !r.applies:
		r.before = max(owned, r.before-part) // A late node may lose its slots a moment before it is benched.
	case now >= r.restEnds && !unable:
		if r.most < owned+2*part {
			r.most, r.grownAt = cmp.Or(r.most, owned)+part, now
		}
		r.applies = now < r.grownAt+unusedFor
	}
}

// gave follows each slot that the node has given away for its relief.
func (b *Burden) gave(now time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	r := &b.ration
	if now >= r.restEnds+longestRest {
		r.rest = 0
	}
	if now >= r.restEnds {
		r.rest = min(max(2*r.rest, shortestRest), longestRest)
	}
	r.applies, r.most, r.restEnds = true, 0, now+r.rest
	b.partDue = b.spellEnds - spell + followTime
}
