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
	// Catch-ups get a share all the same, which grows to assuredShare once work has queued for assuredAfter.
	// Their own queue counts, since they must end. So does that of requests, which only they may be able to relieve.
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
	// queued says that a catch-up has waited for its turn since the last Note.
	queued atomic.Bool
	// granted is what that gave, and behind for how much longer work has queued than not.
	granted, behind time.Duration
}

// Note takes the share of the time since the last call for which so many cores have been busy, and whether requests
// queue for them. Calls must not overlap.
func (s *SpareTime) Note(busy float64, crowded bool, cores int, elapsed time.Duration) {
	unused, spell := time.Duration(max(s.left.Load(), 0)), min(elapsed, longestSpell)
	if s.queued.Swap(false) || crowded {
		s.behind = min(s.behind+spell, assuredAfter)
	} else {
		s.behind = max(s.behind-elapsed, 0)
	}
	spare := (busyEnough - busy) * float64(cores) * float64(SpareEvery)
	assured := assuredShare * float64(s.behind) / float64(assuredAfter) * float64(cores) * float64(spell)
	s.granted = max(s.granted-unused+time.Duration(spare), time.Duration(assured))
	s.left.Add(int64(s.granted - unused))
	s.limited.Store(true)
}

func (s *SpareTime) noteQueue() {
	if !s.queued.Load() { // Most steps then leave the cache line shared.
		s.queued.Store(true)
	}
}

func (s *SpareTime) usedUp() bool { return s.limited.Load() && s.left.Load() <= 0 }

func (s *SpareTime) spend(cost time.Duration) {
	if s.limited.Load() {
		s.left.Add(-int64(cost))
	}
}
