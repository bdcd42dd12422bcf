package elect

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// Members notice an owner's failure at slightly different times. One that is late would refuse
// the candidate's pre-vote or prepare, which would cost another round trip and a wait. So it answers only once
// it has heard the owner since, or has given up on it too.

// mostPostponed bounds the questions that wait. Any more are answered at once.
const mostPostponed = 1 << 15

// Question is a fellow member's pre-vote, or its prepare if Epoch is not zero.
type Question struct {
	From  *quorum.Peer
	Slot  *paxos.Slot
	Epoch uint32
	// owner is the one that was followed when it came.
	owner *quorum.Peer
	came  time.Duration
}

// Postpone reports whether it has kept a question, which DueQuestions then returns.
func (e *Elections) Postpone(from *quorum.Peer, s *paxos.Slot, epoch uint32) bool {
	if !s.Held() || !s.Header().Has(from) || len(e.postponed) >= mostPostponed {
		return false
	}
	owner := s.Owner()
	if owner == nil || owner == from || owner == e.links.Self() || !e.links.Liveness.Neighbour(owner) {
		return false
	}
	e.postponed = append(e.postponed, Question{from, s, epoch, owner, e.clock.Awake})
	return true
}

// DueQuestions returns the postponed ones whose answer is now known.
func (e *Elections) DueQuestions() (due []Question) {
	e.postponed = slices.DeleteFunc(e.postponed, func(v Question) bool {
		waits := v.Slot.Owner() == v.owner && v.owner.Heard() && e.links.Liveness.HeardAt(v.owner) <= v.came
		if !waits && v.From.Alive {
			due = append(due, v)
		}
		return !waits
	})
	return due
}
