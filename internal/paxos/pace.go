package paxos

import (
	"slices"
	"time"
)

const (
	// A node that runs more than busyRate operations a second moves only busyMoves
	// slots at a time, so that clients do not queue behind the copying.
	busyRate, busyMoves = 2000, 4
	// paceWindow is the shortest time over which that rate is taken.
	paceWindow = 250 * time.Millisecond
)

// movePace says how many slots may move at a time.
type movePace struct {
	limit int
	busy  bool
	// operations is Stats.Operations at the time since.
	operations uint64
	since      time.Duration
}

// paceMoves puts clients first, unless some slot is a member short.
func (n *Node) paceMoves() {
	p := &n.steering.pace
	if window := n.awake - p.since; window >= paceWindow {
		p.busy = float64(n.stats.Operations-p.operations) > busyRate*window.Seconds()
		p.operations, p.since = n.stats.Operations, n.awake
	}
	p.limit = n.limits.Moves
	if p.busy && !slices.ContainsFunc(n.peerList, func(q *peer) bool { return q.neighbour && !q.alive }) {
		p.limit = min(p.limit, busyMoves)
	}
}

func (st *steering) hasRoom() bool { return st.moving < st.pace.limit }
