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

// OnPreVote reports whether it has kept a pre-vote, which DuePreVotes then returns.
func (e *Elections) OnPreVote(from *quorum.Peer, s *paxos.Slot) (postponed bool) {
	if !s.Held() || !s.Header().Has(from) {
		return false
	}
	owner := s.Owner()
	if owner == nil {
		e.giveWay(from, s)
		return false
	}
	if owner == from || owner == e.links.Self() || !e.links.Neighbour(owner) || len(e.postponed) >= mostPostponed {
		return false
	}
	e.postponed = append(e.postponed, PreVote{from, s, owner, e.clock.Awake})
	return true
}

// giveWay starts the head start of a member with a better claim afresh, once that is known to campaign.
// It may have begun late, when thousands of takeovers share its processor.
func (e *Elections) giveWay(to *quorum.Peer, s *paxos.Slot) {
	v, h := e.of(s), s.Header()
	own := h.Index(e.links.Self())
	if v.tries > 0 || v.resigned != 0 || s.Campaigning() || own < 0 {
		return
	}
	if e.Claim(s, &h.Members[h.Index(to)]) > e.Claim(s, &h.Members[own]) {
		v.givesWayUntil = e.clock.Awake + e.headStart(s, rankStep)
	}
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
	return due
}
