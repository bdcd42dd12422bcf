package rebalance

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine/timing"
)

// A former member that missed its drop would keep the slot for as long as it hears the
// node that it takes for the owner. So a node that holds a slot against the placement's
// advice asks that owner now and then. A real owner answers with the drop, if it is due.
// After any other answer the slot is vacant, and the campaign's pre-vote finds the real one.

const (
	// A lap over the slots goes on by straysInStep at each idle tick, and is followed
	// by a rest. While nodes join or leave, half of all slots may look like strays,
	// and to ask about them at once would hold up the owners for 10 ms.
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

func (b *Balancer) tickStrays() {
	st, known := &b.strays, b.Node.Known()
	if b.Clock.Awake < st.next || st.left == 0 && !st.possible {
		return
	}
	if st.left == 0 {
		st.left, st.possible = len(known), false
	}
	step := known[max(st.left-straysInStep, 0):st.left]
	for _, s := range step {
		if wanted := b.Placement(s.ID()); s.Held() && len(wanted) > 0 && !slices.Contains(wanted, b.Links.Self().ID) {
			st.possible = true
			s.AskOwner()
		}
	}
	st.left, st.next = st.left-len(step), b.Clock.Awake+timing.IdleTick
	if st.left == 0 {
		st.next = b.Clock.Awake + straysRest
	}
}
