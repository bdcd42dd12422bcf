package engine

import (
	"time"

	"github.com/regrid/regrid/internal/server/engine/timing"
)

// stallsEvery is how often all slots are looked at, while a disk is stalled.
const stallsEvery = 5 * timing.IdleTick

// stalls is the last look: whether it found a disk stalled, and when the next is due.
type stalls struct {
	found  bool
	nextAt time.Duration
}

// tickStalls tells each slot whether stalled disks keep it from taking writes.
func (n *Node) tickStalls() {
	found := n.links.Health.AnyStalled()
	if found == n.stalls.found && (!found || n.clock.Awake < n.stalls.nextAt) {
		return
	}
	n.stalls = stalls{found, n.clock.Awake + stallsEvery}
	for _, s := range n.paxos.Known() {
		s.SetStalled(found && !s.Header().Majority(n.elections.CanPromise))
	}
}
