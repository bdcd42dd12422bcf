package repair

import (
	"sync/atomic"
	"time"
)

// This file keeps ordinary catch-ups to the time that the node's cores have to spare. journal/thaw.md has the measurements.

const (
	// SpareEvery is how often a node should note how busy it is.
	SpareEvery = 10 * time.Millisecond
	// Time is spare while the cores are less busy than this. They look less full than they are, since batches grow with the load.
	busyEnough = 0.85
	// Catch-ups that go short get a share all the same, which grows to assuredShare in assuredAfter.
	assuredShare, assuredAfter = 0.125, 10 * time.Second
	// No more of the time between two notes counts toward that. The node may have been paused.
	longestSpell = 10 * SpareEvery

	// startCost and byteCost are about what a catch-up takes, and each byte of its pages. An error in
	// them is made up for, since what is really used is no longer spare.
	startCost, byteCost = 20 * time.Microsecond, 15 * time.Nanosecond
)

// SpareTime is what a node's shards may spend. Until the first Note there is no limit. It is safe for concurrent use.
type SpareTime struct {
	limited atomic.Bool
	left    atomic.Int64
	// granted is what the last Note gave, and short for how much longer grants have been used up than not.
	granted, short time.Duration
}

// Note takes the share of the time since the last call for which so many cores have been busy. Calls must not overlap.
func (s *SpareTime) Note(busy float64, cores int, elapsed time.Duration) {
	unused := time.Duration(max(s.left.Load(), 0))
	if unused > 0 { // Even full cores have lulls, so one must not start the wait anew.
		elapsed = -elapsed
	}
	s.short = min(max(s.short+min(elapsed, longestSpell), 0), assuredAfter)
	spare := (busyEnough - busy) * float64(cores) * float64(SpareEvery)
	assured := assuredShare * float64(s.short) / float64(assuredAfter) * float64(cores) * float64(SpareEvery)
	s.granted = max(s.granted-unused+time.Duration(spare), time.Duration(assured))
	s.left.Add(int64(s.granted - unused))
	s.limited.Store(true)
}

func (s *SpareTime) usedUp() bool { return s.limited.Load() && s.left.Load() <= 0 }

func (s *SpareTime) spend(cost time.Duration) {
	if s.limited.Load() {
		s.left.Add(-int64(cost))
	}
}
