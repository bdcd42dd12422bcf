package engine

import (
	"slices"
	"time"
)

// A former member that missed its drop would keep the slot for as long as it hears
// the node that it takes for the owner. So a node that holds a slot against the
// placement's advice probes that owner now and then. A real owner answers with the
// drop, if it is due; after any other answer the slot is orphaned, and the
// campaign's probes find the real one.

const (
	// A lap over the slots goes on by straysInStep at each idleTick, and is followed
	// by a rest. While nodes join or leave, half of all slots may look like strays,
	// and to probe them at once would hold up the owners for 10 ms.
	straysInStep = 32
	straysRest   = 2 * time.Second
)

type strays struct {
	// possible is set by each change of the placement or of a header.
	possible bool
	// left is the slots that the lap under way has yet to look at.
	left int
	next time.Duration
}

func (n *Node) tickStrays() {
	st := &n.strays
	if n.awake < st.next || st.left == 0 && !st.possible {
		return
	}
	if st.left == 0 {
		st.left, st.possible = len(n.known), false
	}
	step := n.known[max(st.left-straysInStep, 0):st.left]
	for _, s := range step {
		n.probeIfStray(s)
	}
	if st.left, st.next = st.left-len(step), n.awake+idleTick; st.left == 0 {
		st.next = n.awake + straysRest
	}
}

func (n *Node) probeIfStray(s *slot) {
	if wanted := n.placement(s.id); !s.held() || len(wanted) == 0 || slices.Contains(wanted, n.cfg.ID) {
		return
	}
	if n.strays.possible = true; s.owner != nil && s.owner != n.self {
		n.need(s.owner)
		n.send(s.owner, n.begin(msgProbe, s.id, 0))
	}
}

// checkOwner acts on a verdict from the supposed owner that names another, or none.
func (n *Node) checkOwner(e envelope, named NodeID) {
	if s := n.slots[e.slot]; s != nil && s.owner == e.from && e.from != n.self && named != e.from.id && !e.late {
		n.forgetOwner(s.id, s.promise)
		n.orphan(s, 0)
	}
}
