package paxos

import (
	"slices"
	"time"
)

// A former member that missed its drop would keep the slot for as long as it hears
// the node that it takes for the owner. So a node that holds a slot against the
// placement's advice probes that owner now and then. A real owner answers with the
// drop, if it is due; after any other answer the slot is orphaned, and the
// campaign's probes find the real one.

const probeStraysEvery = 2 * time.Second

type strays struct {
	// possible is set by each change of the placement or of a header.
	possible bool
	next     time.Duration
}

func (n *Node) tickStrays() {
	if !n.strays.possible || n.awake < n.strays.next {
		return
	}
	n.strays = strays{next: n.awake + probeStraysEvery}
	for _, s := range n.known {
		if wanted := n.placement(s.id); !s.held() || len(wanted) == 0 || slices.Contains(wanted, n.cfg.ID) {
			continue
		}
		if n.strays.possible = true; s.owner != nil && s.owner != n.self {
			n.need(s.owner)
			n.send(s.owner, n.begin(msgProbe, s.id, 0))
		}
	}
}

// checkOwner acts on a verdict from the supposed owner that names another, or none.
func (n *Node) checkOwner(e envelope, named NodeID) {
	if s := n.slots[e.slot]; s != nil && s.owner == e.from && e.from != n.self && named != e.from.id && !e.late {
		n.forgetOwner(s.id, s.promise)
		n.orphan(s, 0)
	}
}
