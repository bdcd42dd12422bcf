package link

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file compares wall clocks. Every frame has its sender's, and a node goes by the
// time that most of its neighbours keep. docs/safety.md has the rules.

const wallBytes = 8

// wall bounds a peer's wall clock, in microseconds, as an offset from the monotonic clock here.
type wall struct {
	low, high int64
	known     bool
}

// readWall takes a reading that is at most one round trip old. It narrows the bounds, or
// replaces them if the clock has left them.
func (s *Set) readWall(l *link, src []byte, trip time.Duration) {
	low := int64(binary.LittleEndian.Uint64(src)) - s.clock.Now.Microseconds()
	high := low + trip.Microseconds()
	if w := &l.wall; w.known && low <= w.high && w.low <= high {
		w.low, w.high = max(w.low, low), min(w.high, high)
		return
	}
	s.vote.stale = s.vote.stale || !l.wall.known
	l.wall = wall{low, high, true}
}

// vote is the neighbours' part in the agreed time.
type vote struct {
	// These bound the median clock, wherever this node's own may be in the order. A majority of the
	// clocks have reached some time within reached, and have not passed some time within unpassed.
	reached, unpassed span
	// held says that some neighbour has had a part.
	held bool
	// stale asks for a count before the next tick.
	stale       bool
	lows, highs []int64
}

// span is of offsets from the monotonic clock.
type span struct{ from, to int64 }

func (s span) clamp(offset int64) int64 { return min(max(offset, s.from), s.to) }

// count works out the bounds that a majority of the neighbours' clocks agree on. If fewer
// than a majority are heard, all of those must agree. If none is, the last bounds stay.
func (v *vote) count(links []*link) {
	voters := 1
	v.lows, v.highs, v.stale = v.lows[:0], v.highs[:0], false
	for _, l := range links {
		if l.neighbour && !l.Decommissioned {
			voters++
			if l.Alive && l.wall.known {
				v.lows, v.highs = append(v.lows, l.wall.low), append(v.highs, l.wall.high)
			}
		}
	}
	heard := len(v.lows)
	if heard == 0 {
		v.held = v.held && voters > 1
		return
	}
	// The two extremes leave room for this node's own clock at any place in the order.
	v.lows, v.highs = append(v.lows, math.MinInt64, math.MaxInt64), append(v.highs, math.MinInt64, math.MaxInt64)
	slices.Sort(v.lows)
	slices.Sort(v.highs)
	needed := min(voters/2, heard) + 1
	v.reached = span{v.lows[heard+1-needed], v.lows[heard+2-needed]}
	v.unpassed = span{v.highs[needed-1], v.highs[needed]}
	v.held = true
}

// AgreeOnTime must follow each advance of the clock. It sets the bounds on the time of day.
func (s *Set) AgreeOnTime() {
	if s.vote.stale {
		s.vote.count(s.listed)
	}
	if c, v := s.clock, &s.vote; v.held {
		c.Earliest, c.Latest = s.ownWallWithin(v.reached), s.ownWallWithin(v.unpassed)
		c.Wall = min(max(c.OwnWall, c.Earliest), c.Latest)
	}
}

func (s *Set) ownWallWithin(bounds span) int64 {
	mono := s.clock.Now.Microseconds()
	return mono + bounds.clamp(s.clock.OwnWall-mono)
}

// Past returns a time of day that has surely come, even if this node's clock is ahead.
// A node without neighbours needs the given peer's word as well, and knows none until it has that.
func (s *Set) Past(p *quorum.Peer) (micros int64, known bool) {
	if s.vote.held {
		return s.ownWallWithin(s.vote.reached), true // The clock's bounds may be from before the first count.
	}
	w := &s.of(p).wall
	return min(s.clock.Earliest, s.clock.Now.Microseconds()+w.low), w.known
}
