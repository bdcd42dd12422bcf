package register

import (
	"iter"
	"math/bits"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/prefetch"
)

// Lanes holds the latest time that an owner has seen in each user's lane whose ids have
// Acks. Every earlier id of that lane is acknowledged. Nothing of it is stored or
// sent: without an entry, receipts merely last for the retry window.
//
// The zero value is empty, and a nil one learns nothing. It is not safe for concurrent use.
type Lanes struct {
	// pages is indexed by the top bits of a lane's hash, and one page may have a run of places. A full
	// page is split in two, so growing takes no long step and leaves no garbage but this list.
	pages []*lanePage
	// homes counts the numbers given to registers.
	homes uint64
}

const (
	laneWays = 7
	// pageBuckets make 4 KiB. The bits of a hash after the first lanePageBits choose among them.
	pageBuckets = 16
	// lanePageBits allows 16 MiB, for about 400,000 lanes.
	lanePageBits = 12
)

type lanePage [pageBuckets]laneBucket

// laneBucket is four cache lines. A free way has the time zero. Buckets come in pairs, and a lane whose own
// is full lies in the other. A table that grew for each full bucket would be half as large again.
type laneBucket struct {
	// tags has a byte of each way's lane, so that one comparison finds it.
	tags uint64
	// evicted is the latest time that the pair has forgotten.
	evicted int64
	// spilled says that the other bucket may have lanes of this one.
	spilled bool
	ways    [laneWays]laneEntry
	_       uint64
}

type laneEntry struct {
	lane ownLane
	time int64
	// home, unless zero, is the number of the register in whose packs that id has a receipt.
	home uint64
}

// lanePair is a lane's own bucket, and the other.
type lanePair struct{ own, other *laneBucket }

func (t *Lanes) pair(key uint64) lanePair {
	page, i := t.pages[t.place(key)], (spread(key)<<lanePageBits)/(1<<64/pageBuckets)
	if page == nil { // Go's own check would read the page, and so make a prefetch wait for memory.
		panic("register: a place in the table of lanes has no page")
	}
	return lanePair{&page[i], &page[i^1]}
}

// place returns an index into pages.
func (t *Lanes) place(key uint64) int {
	i, _ := bits.Mul64(spread(key), uint64(len(t.pages)))
	return int(i)
}

// LaneHint tells Lanes.Prefetch which entry to load. Zero is for none.
type LaneHint uint64

// Locate starts to load what Prefetch will need for an encoded operation's lane, if it has one.
func (t *Lanes) Locate(ahead *prefetch.List, encoded []byte) LaneHint {
	name, user, acks := op.AckingLane(encoded)
	if !acks || len(t.pages) == 0 {
		return 0
	}
	key := ownLane{name, user}.key()
	prefetch.AddLine(ahead, &t.pages[t.place(key)])
	return LaneHint(key)
}

// Prefetch starts to load a lane's entry.
func (t *Lanes) Prefetch(ahead *prefetch.List, lane LaneHint) {
	if lane != 0 {
		t.prefetch(ahead, uint64(lane))
	}
}

func (t *Lanes) prefetch(ahead *prefetch.List, key uint64) {
	if t != nil && len(t.pages) > 0 {
		prefetch.AddValue(ahead, t.pair(key).own)
	}
}

// fetching yields a list's receipts, and prefetches their lanes in groups. The first is a group by
// itself, since a search that ends early mostly ends there.
func (t *Lanes) fetching(list receiptList) iter.Seq[receipt] {
	return func(yield func(receipt) bool) {
		for at, fetched, group := 0, 0, 1; ; group = maxPackReceipts {
			for ; group > 0; group-- {
				r := firstReceipt(list[fetched:])
				if r == nil {
					break
				}
				t.prefetch(nil, r.ownLane().key())
				fetched += len(r)
			}
			if at == fetched {
				return
			}
			for at < fetched {
				r := firstReceipt(list[at:])
				if at += len(r); !yield(r) {
					return
				}
			}
		}
	}
}

// find returns nil for a lane that is not there.
func (b *laneBucket) find(lane ownLane) *laneEntry {
	const ones, tops = 0x01_0101_0101_0101, 0x80_8080_8080_8080
	differences := b.tags ^ uint64(byte(lane.name))*ones
	// The top bit is left in each byte that is zero, and in a few others.
	for found := (differences - ones) &^ differences & tops; found != 0; found &= found - 1 {
		if e := &b.ways[bits.TrailingZeros64(found)/8]; e.lane == lane {
			return e
		}
	}
	return nil
}

func (b *laneBucket) oldest() (way int) {
	for i := range b.ways {
		if b.ways[i].time < b.ways[way].time {
			way = i
		}
	}
	return way
}

func (p lanePair) find(lane ownLane) *laneEntry {
	e := p.own.find(lane)
	if e == nil && p.own.spilled {
		return p.other.find(lane)
	}
	return e
}

// vacancy returns the way that a new lane would take: one of its own bucket if that
// has been unused since the time idle, and else the pair's oldest.
func (p lanePair) vacancy(idle int64) (*laneBucket, int) {
	way := p.own.oldest()
	if oldest := p.own.ways[way].time; oldest > idle {
		if other := p.other.oldest(); p.other.ways[other].time < oldest {
			return p.other, other
		}
	}
	return p.own, way
}

// put takes what vacancy has returned.
func (p lanePair) put(b *laneBucket, way int, e laneEntry) *laneEntry {
	if evicted := b.ways[way].time; evicted > p.own.evicted {
		p.own.evicted, p.other.evicted = evicted, evicted
	}
	p.own.spilled = p.own.spilled || b != p.own
	b.ways[way], b.tags = e, b.tags&^(0xff<<(8*way))|uint64(byte(e.lane.name))<<(8*way)
	return &b.ways[way]
}

// find returns nil for a lane that is not known.
func (t *Lanes) find(lane ownLane) *laneEntry {
	if t == nil || len(t.pages) == 0 {
		return nil
	}
	return t.pair(lane.key()).find(lane)
}

// newHome returns a number that no other register has had.
func (t *Lanes) newHome() uint64 {
	if t == nil {
		return 0
	}
	t.homes++
	return t.homes
}

// note records an id. It returns the lane's previous time, if any, and whether the id is
// surely later than any of its lane that was noted before. To make room it evicts a lane that
// has been unused since the time idle, or else grows the table if it can.
func (t *Lanes) note(lane ownLane, time, idle int64) (before int64, novel bool) {
	if t == nil {
		return 0, false
	}
	if len(t.pages) == 0 {
		t.pages = []*lanePage{{}}
	}
	p := t.pair(lane.key())
	e := p.find(lane)
	if e == nil {
		p, e = t.makeRoom(lane, max(idle, 0))
	}
	before = e.time
	if time > before {
		e.time, e.home = time, 0
	}
	return before, time > max(before, p.own.evicted)
}

func (t *Lanes) makeRoom(lane ownLane, idle int64) (lanePair, *laneEntry) {
	for {
		p := t.pair(lane.key())
		b, way := p.vacancy(idle)
		if b.ways[way].time <= idle || !t.split(lane.key()) {
			return p, p.put(b, way, laneEntry{lane: lane})
		}
	}
}

// split gives half of the places of a key's page to a new one, unless the table is at its limit there.
func (t *Lanes) split(key uint64) bool {
	if len(t.run(key)) == 1 {
		if len(t.pages) == 1<<lanePageBits {
			return false
		}
		doubled := make([]*lanePage, 2*len(t.pages))
		for i := range doubled {
			doubled[i] = t.pages[i/2]
		}
		t.pages = doubled
	}
	run, added := t.run(key), new(lanePage)
	for i := len(run) / 2; i < len(run); i++ {
		run[i] = added
	}
	old := *run[0]
	for i := range old {
		added[i].evicted = old[i].evicted
	}
	*run[0] = *added
	t.putBack(&old)
	return true
}

// run returns the places that a key's page has.
func (t *Lanes) run(key uint64) []*lanePage {
	at, size := t.place(key), 1
	for size < len(t.pages) && t.pages[at^size] == t.pages[at] {
		size *= 2
	}
	return t.pages[at&^(size-1):][:size]
}

// putBack enters the lanes of a page that has been split. Each keeps the number of its pair, which so has room.
func (t *Lanes) putBack(old *lanePage) {
	for i := range old {
		for _, e := range &old[i].ways {
			if e.time != 0 {
				p := t.pair(e.lane.key())
				b, way := p.vacancy(0)
				p.put(b, way, e)
			}
		}
	}
}
