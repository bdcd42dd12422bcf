package elect

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// Members notice an owner's failure at slightly different times. One that is late would refuse
// the candidate's pre-vote, which would cost another round trip and a wait. So it answers only once
// it has heard the owner since, or has given up on it too.

// mostPostponed bounds the pre-votes that wait. Any more are answered at once.
const mostPostponed = 1 << 15

// PreVote is one that a fellow member has asked for.
type PreVote struct {
	From *quorum.Peer
	Slot *paxos.Slot
	// owner is the one that was followed when it came.
	owner *quorum.Peer
	came  time.Duration
}

// Postpone reports whether it has kept a pre-vote, which DuePreVotes then returns.
func (e *Elections) Postpone(from *quorum.Peer, s *paxos.Slot) bool {
	owner := e.challenged(from, s)
	if owner == nil || len(e.postponed) >= mostPostponed {
		return false
	}
	e.links.Await(owner)
	e.postponed = append(e.postponed, PreVote{from, s, owner, e.clock.Awake})
	return true
}

// NotePrepare precedes a prepare, with the epoch that it says has resigned. Without one, a majority has given up on the slot's owner.
// If this node were more patient than they, the slots that it should take would wait for it.
func (e *Elections) NotePrepare(from *quorum.Peer, s *paxos.Slot, resigned uint32) {
	if owner := e.challenged(from, s); owner != nil && resigned == 0 {
		e.links.Outvote(owner)
	}
}

// challenged returns the neighbour that this node follows in a slot for which a fellow member campaigns, or nil.
func (e *Elections) challenged(from *quorum.Peer, s *paxos.Slot) *quorum.Peer {
	if !s.Held() {
		return nil
	}
	owner := s.Owner()
	if owner == nil || owner == from || owner == e.links.Self() || !s.Header().Has(from) || !e.links.Neighbour(owner) {
		return nil
	}
	return owner
}

// DuePreVotes returns the postponed ones whose answer is now known.
func (e *Elections) DuePreVotes() (due []PreVote) {
	e.postponed = slices.DeleteFunc(e.postponed, func(v PreVote) bool {
		waits := v.Slot.Owner() == v.owner && v.owner.Heard() && e.links.HeardAt(v.owner) <= v.came
		if !waits {
			due = append(due, v)
		}
		return !waits
	})
	if len(e.postponed) > 0 {
		e.links.Listen()
	}
	return due
}
