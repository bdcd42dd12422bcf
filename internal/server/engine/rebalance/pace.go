package rebalance

import (
	"time"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/server/engine/timing"
)

const (
	// An owner spreads its moves over spreadOver, with no more than longestGap
	// between two. Since all owners then end together, a node takes its new slots in
	// at the same rate however many send them.
	spreadOver, longestGap = 20 * time.Second, 25 * time.Millisecond
	// copyRate is the bytes a second for which an owner waits on top of that.
	copyRate = 16 << 20

	// The cluster is busy at busyRate operations a second, and for busyLasts after.
	busyRate  = 500
	busyLasts = 5 * time.Second
	// paceWindow is the shortest time over which that rate is taken.
	paceWindow = 500 * time.Millisecond
	// freshLoss is how long after a member's death its replacement is in a hurry.
	freshLoss = time.Minute
)

// pace spreads moves evenly over time while there are clients,
// who would otherwise queue behind bursts of them.
type pace struct {
	clock *timing.Clock
	// freeAt is when the work that has been started is paid for.
	freeAt                time.Duration
	busyUntil, hurryUntil time.Duration
	// stepDue is when the present step should have begun.
	stepDue time.Duration
	// backlog is the most slots that have waited to move, since none did.
	backlog int
	// operations is how many had run at the time since.
	operations uint64
	since      time.Duration
}

// measure estimates the whole cluster's rate from that of this node's slots. The node's own
// rate would not do: it falls as the node gives slots away, while the other nodes' clients
// still feel the moves.
func (p *pace) measure(operations uint64, ownedSlots int) {
	window := p.clock.Awake - p.since
	if window < paceWindow {
		return
	}
	rate := float64(operations-p.operations) / window.Seconds()
	if rate*keyslot.Count > busyRate*float64(max(ownedSlots, keyslot.Count/64)) {
		p.busyUntil = p.clock.Awake + busyLasts
	}
	p.operations, p.since = operations, p.clock.Awake
}

func (p *pace) applies() bool { return p.clock.Awake < p.busyUntil && p.clock.Awake >= p.hurryUntil }

func (p *pace) allows() bool { return p.freeAt <= p.clock.Awake }

// spend delays the next start. Time that went unused does not add up to a burst, but
// a step that is late, as on a busy host, makes up for that.
func (p *pace) spend(cost time.Duration) { p.freeAt = max(p.freeAt, p.stepDue-stepEvery) + cost }

// moveCost returns the wait after a move that copies some bytes, while others are waiting.
func (p *pace) moveCost(waiting int, copied int64) time.Duration {
	p.backlog = max(p.backlog, waiting+1)
	gap := min(spreadOver/time.Duration(p.backlog), longestGap)
	if waiting == 0 {
		p.backlog = 0
	}
	return gap + time.Duration(float64(copied)/copyRate*float64(time.Second))
}
