package register

import "math/bits"

// Lanes holds the latest time that an owner has seen in each lane whose ids have
// Acks. Every earlier id of that lane is acknowledged. Nothing of it is stored or
// sent: without an entry, receipts merely last for the retry window.
//
// The zero value is empty, and a nil one learns nothing. It is not safe for concurrent use.
type Lanes struct {
	buckets []laneBucket
	// doublings counts toward maxLaneDoublings.
	doublings int
}

const (
	laneWays = 7
	// maxLaneDoublings allows 8 MiB, for about 400,000 lanes.
	maxLaneDoublings = 16
)

// laneBucket is two cache lines. A free way has the time zero.
type laneBucket struct {
	lanes [laneWays]uint64
	// evicted is the latest time that the bucket has forgotten.
	evicted int64
	times   [laneWays]int64
	_       int64
}

func (t *Lanes) bucket(lane uint64) *laneBucket {
	i, _ := bits.Mul64(spread(lane), uint64(len(t.buckets)))
	return &t.buckets[i]
}

// way returns where a lane is, or -1. Which way that is cannot be predicted, so
// the loop has no exit.
func (b *laneBucket) way(lane uint64) int {
	found := -1
	for i := laneWays - 1; i >= 0; i-- {
		if b.lanes[i] == lane {
			found = i
		}
	}
	return found
}

func (b *laneBucket) oldest() (way int) {
	for i, time := range &b.times {
		if time < b.times[way] {
			way = i
		}
	}
	return way
}

// latest returns zero for a lane that is not known.
func (t *Lanes) latest(lane uint64) int64 {
	if t == nil || len(t.buckets) == 0 {
		return 0
	}
	b := t.bucket(lane)
	if way := b.way(lane); way >= 0 {
		return b.times[way]
	}
	return 0
}

// note takes in an id. It returns what latest would have, and whether the id is
// surely later than any of its lane that was noted before. Lanes that have
// rested since before idle make room, or else the table grows if it can.
func (t *Lanes) note(lane uint64, time, idle int64) (before int64, novel bool) {
	if t == nil {
		return 0, false
	}
	if len(t.buckets) == 0 {
		t.buckets = make([]laneBucket, 1)
	}
	b := t.bucket(lane)
	way := b.way(lane)
	if way < 0 {
		b, way = t.makeRoom(lane, idle)
	}
	before = b.times[way]
	b.times[way] = max(before, time)
	return before, time > max(before, b.evicted)
}

func (t *Lanes) makeRoom(lane uint64, idle int64) (*laneBucket, int) {
	for {
		b := t.bucket(lane)
		way := b.oldest()
		if b.times[way] <= max(idle, 0) || t.doublings == maxLaneDoublings {
			b.evicted = max(b.evicted, b.times[way])
			b.lanes[way], b.times[way] = lane, 0
			return b, way
		}
		t.double()
	}
}

// double splits each bucket in two.
func (t *Lanes) double() {
	old := t.buckets
	t.buckets, t.doublings = make([]laneBucket, 2*len(old)), t.doublings+1
	for i := range old {
		from := &old[i]
		t.buckets[2*i].evicted, t.buckets[2*i+1].evicted = from.evicted, from.evicted
		for way, time := range &from.times {
			if time != 0 {
				to := t.bucket(from.lanes[way])
				free := to.oldest()
				to.lanes[free], to.times[free] = from.lanes[way], time
			}
		}
	}
}
