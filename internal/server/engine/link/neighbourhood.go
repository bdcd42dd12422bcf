package link

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/ceiling"
)

// neighbourhood is what a node's neighbours have in common, as of the last tick.
type neighbourhood struct {
	// isolated says that most are not alive, and anyFull that one has no room.
	isolated, anyFull bool
	// distance is the round trip within which most are heard, this node among them.
	distance time.Duration
	trips    []time.Duration // scratch space
}

func (n *neighbourhood) survey(links []*link) {
	*n = neighbourhood{trips: append(n.trips[:0], 0)}
	known, alive := 0, 0
	for _, l := range links {
		if !l.neighbour || l.Decommissioned {
			continue
		}
		known++
		if l.Alive {
			alive++
			n.anyFull = n.anyFull || l.says(flagDiskFull|flagMemoryFull)
		}
		if l.Heard() {
			n.trips = append(n.trips, l.delay.base)
		}
	}
	slices.Sort(n.trips)
	n.isolated, n.distance = 2*alive < known, n.trips[min((known+1)/2, len(n.trips)-1)]
}

// Distance returns the round trip to the nearest majority, without its queues. No operation
// can take much less.
func (s *Set) Distance() time.Duration { return min(s.neighbours.distance, s.limits.Delay) }

// AnyFull reports whether this node's disk, or a neighbour's disk or memory, may be full.
func (s *Set) AnyFull() bool { return s.own.Disk >= ceiling.Full || s.neighbours.anyFull }
