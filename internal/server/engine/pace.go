package engine

import (
	"slices"
	"time"
)

const (
	// An owner spreads its moves over spreadOver, with no more than longestGap
	// between two. Since all owners then end together, a node takes its new slots in
	// at the same rate however many send them.
	spreadOver, longestGap = 20 * time.Second, 25 * time.Millisecond
	// copyRate is the bytes a second for which an owner waits on top of that.
	copyRate = 16 << 20
	// busyMoves bounds the paced moves under way, so that they slow down with the
	// members that they wait for. It doubles for each spreadOver that they have lasted,
	// or they would take minutes in an overloaded cluster.
	busyMoves = 8
	// handoverGap is the time between two hand-overs, which copy nothing.
	handoverGap = 1500 * time.Microsecond

	// The cluster is busy at busyRate operations a second, and for busyLasts after.
	busyRate  = 500
	busyLasts = 5 * time.Second
	// paceWindow is the shortest time over which that rate is taken.
	paceWindow = 500 * time.Millisecond
	// freshLoss is how long after a member's death its replacement is in a hurry.
	freshLoss = time.Minute
)

// movePace spreads moves and hand-overs evenly over time while there are clients,
// who would otherwise queue behind bursts of them.
type movePace struct {
	// freeAt is when the work that has been started is paid for.
	freeAt                time.Duration
	busyUntil, hurryUntil time.Duration
	// backlog is the most slots that have waited to move, since none did.
	backlog int
	// idleAt is when no slot last moved or waited to.
	idleAt time.Duration
	// operations is Stats.Operations at the time since.
	operations uint64
	since      time.Duration
}

// measureLoad takes this node's slots for a sample of all. Its own rate would not
// do: that falls as it gives slots away, and it is the others that feel the moves.
func (n *Node) measureLoad() {
	p := &n.steering.pace
	window := n.awake - p.since
	if window < paceWindow {
		return
	}
	rate := float64(n.stats.Operations-p.operations) / window.Seconds()
	if rate*Slots > busyRate*float64(max(n.stats.OwnedSlots, Slots/64)) {
		p.busyUntil = n.awake + busyLasts
	}
	p.operations, p.since = n.stats.Operations, n.awake
}

// hurryIfShort lifts the pace for a slot whose move replaces a member that has just
// died. After a longer absence, some seconds more add little to the risk.
func (n *Node) hurryIfShort(s *slot) {
	for _, m := range s.header.members {
		if p := m.peer; !p.alive && m.roles != 0 && n.awake-p.heardAt < freshLoss && !slices.Contains(n.placement(s.id), p.id) {
			n.steering.pace.hurryUntil = n.awake + 2*steerAgainAfter
		}
	}
}

func (n *Node) movesArePaced() bool {
	p := &n.steering.pace
	return n.awake < p.busyUntil && n.awake >= p.hurryUntil && !n.retiring()
}

func (n *Node) paceAllows() bool {
	return !n.movesArePaced() || n.steering.pace.freeAt <= n.awake
}

// spend delays the next start. Time that went unused does not add up to a burst.
func (n *Node) spend(cost time.Duration) {
	if p := &n.steering.pace; n.movesArePaced() {
		p.freeAt = max(p.freeAt, n.awake-steerEvery) + cost
	}
}

func (n *Node) mayStartMove() bool {
	moving, doublings := n.steering.moving, (n.awake-n.steering.pace.idleAt)/spreadOver
	return moving < n.limits.Moves && (!n.movesArePaced() || moving>>doublings < busyMoves) && n.paceAllows()
}

// spendOnMove takes the slot to be of this node's average size.
func (n *Node) spendOnMove(newcomers int) {
	st := &n.steering
	st.pace.backlog = max(st.pace.backlog, st.toMove.count+1)
	gap := min(spreadOver/time.Duration(st.pace.backlog), longestGap)
	if st.toMove.count == 0 {
		st.pace.backlog = 0
	}
	copied := int64(max(newcomers, 0)) * n.table.Bytes / int64(max(n.stats.HeldSlots, 1))
	n.spend(gap + time.Duration(float64(copied)/copyRate*float64(time.Second)))
}
