package register

import (
	"math/bits"
	"slices"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/prefetch"
)

// Lanes holds the latest time that an owner has seen in each lane whose ids have
// Acks. Every earlier id of that lane is acknowledged. Nothing of it is stored or
// sent: without an entry, receipts merely last for the retry window.
//
// The zero value is empty, and a nil one learns nothing. It is not safe for concurrent use.
type Lanes struct {
	// A large table is in segments, which grow one at a time. Doubling all of it stopped an owner for 40 ms.
	segments [][]laneBucket
	// fewerDoublings lowers maxLaneDoublings.
	fewerDoublings int
	// homes counts the numbers given to registers.
	homes uint64
}

const (
	// A bucket has bucketLines cache lines of lineWays entries each.
	bucketLines, lineWays = 3, 2
	// maxLaneDoublings allows 12 MiB, for about 350,000 lanes.
	maxLaneDoublings = 16
	// A table is cut into laneSegments once it has as many buckets.
	laneSegments = 256
)

// laneBucket holds a lane in any of its lines, but nearly always in the one that the lane
// prefers. So a lookup is one cache miss.
type laneBucket [bucketLines]laneLine

// laneLine fills a cache line. A free way has the time zero.
type laneLine struct {
	ways [lineWays]laneEntry
	// evicted is the latest time that the bucket has forgotten, of the lanes that prefer this line.
	evicted int64
	_       uint64
}

type laneEntry struct {
	lane uint64
	time int64
	// home, unless zero, is the number of the register in whose packs that id has a receipt.
	home uint64
}

func (t *Lanes) bucket(lane uint64) *laneBucket {
	segment, rest := t.segment(lane)
	i, _ := bits.Mul64(rest, uint64(len(*segment)))
	return &(*segment)[i]
}

// segment also returns the bits of the lane's hash that choose its bucket there.
func (t *Lanes) segment(lane uint64) (segment *[]laneBucket, rest uint64) {
	i, rest := bits.Mul64(spread(lane), uint64(len(t.segments)))
	return &t.segments[i], rest
}

// Prefetch starts to load the entry for an encoded operation's lane, if it has one.
func (t *Lanes) Prefetch(encoded []byte) {
	if lane, acks := op.AckingLane(encoded); acks {
		t.prefetch(lane)
	}
}

func (t *Lanes) prefetch(lane uint64) {
	if t != nil && len(t.segments) > 0 {
		prefetch.Line(t.bucket(lane).preferred(lane))
	}
}

// preferred goes by bits of the lane's hash that have no say in its bucket.
func (b *laneBucket) preferred(lane uint64) *laneLine {
	return &b[uint64(uint16(spread(lane)>>24))*bucketLines>>16]
}

// find returns nil for a lane that is not there.
func (b *laneBucket) find(lane uint64) *laneEntry {
	if e := b.preferred(lane).find(lane); e != nil {
		return e
	}
	for i := range b {
		if e := b[i].find(lane); e != nil {
			return e
		}
	}
	return nil
}

func (l *laneLine) find(lane uint64) *laneEntry {
	way := 1 // The compiler needs no branch for this choice, which would be mispredicted.
	if l.ways[0].lane == lane {
		way = 0
	}
	if e := &l.ways[way&1]; e.lane == lane && e.time != 0 {
		return e
	}
	return nil
}

func (l *laneLine) oldest() *laneEntry {
	if l.ways[1].time < l.ways[0].time {
		return &l.ways[1]
	}
	return &l.ways[0]
}

// victim returns the way for a new lane: one in its own line that has been unused since the
// time idle, or else the oldest of all.
func (b *laneBucket) victim(lane uint64, idle int64) *laneEntry {
	oldest := b.preferred(lane).oldest()
	for i := 0; i < len(b) && oldest.time > idle; i++ {
		if e := b[i].oldest(); e.time < oldest.time {
			oldest = e
		}
	}
	return oldest
}

func (b *laneBucket) replace(way *laneEntry, e laneEntry) {
	line := b.preferred(way.lane)
	line.evicted, *way = max(line.evicted, way.time), e
}

// find returns nil for a lane that is not known.
func (t *Lanes) find(lane uint64) *laneEntry {
	if t == nil || len(t.segments) == 0 {
		return nil
	}
	return t.bucket(lane).find(lane)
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
func (t *Lanes) note(lane uint64, time, idle int64) (before int64, novel bool) {
	if t == nil {
		return 0, false
	}
	if len(t.segments) == 0 {
		t.segments = [][]laneBucket{make([]laneBucket, 1)}
	}
	b := t.bucket(lane)
	e := b.find(lane)
	if e == nil {
		b, e = t.makeRoom(lane, idle)
	}
	before = e.time
	if time > before {
		e.time, e.home = time, 0
	}
	return before, time > max(before, b.preferred(lane).evicted)
}

func (t *Lanes) makeRoom(lane uint64, idle int64) (*laneBucket, *laneEntry) {
	for {
		b := t.bucket(lane)
		segment, _ := t.segment(lane)
		way := b.victim(lane, max(idle, 0))
		if way.time <= max(idle, 0) || len(*segment)*len(t.segments) == 1<<(maxLaneDoublings-t.fewerDoublings) {
			b.replace(way, laneEntry{lane: lane})
			return b, way
		}
		t.double(segment)
	}
}

// double splits each bucket of a segment in two.
func (t *Lanes) double(segment *[]laneBucket) {
	old, grown := *segment, make([]laneBucket, 2*len(*segment))
	*segment = grown
	if len(t.segments) == 1 && len(grown) == laneSegments {
		t.segments = slices.Collect(slices.Chunk(grown, 1))
	}
	for i := range old {
		for k, line := range &old[i] {
			grown[2*i][k].evicted, grown[2*i+1][k].evicted = line.evicted, line.evicted
			for _, e := range line.ways {
				if e.time != 0 {
					*t.bucket(e.lane).victim(e.lane, 0) = e
				}
			}
		}
	}
}
