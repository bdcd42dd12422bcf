package repair

import (
	"slices"

	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file decides when a tenure stops waiting for a catch-up, and has the member vouch for single registers meanwhile.

// fewPages is what the catch-up of a small slot takes: a guess, and a listing.
const fewPages = 2

func (r *Scheduler) shouldVouch(l *paxos.Leader) bool {
	if l.Vouching() || !r.needsLaggard(l) {
		return false
	}
	registers := l.Slot().Registers()
	takesPages := registers.Bytes() > int64(r.limits.PageBytes) || registers.Records() > int64(r.limits.PageRecords)
	// A slot that is small here may be of any size at the member.
	takesPages = takesPages || slices.ContainsFunc(*r.jobsOf(l), func(j *job) bool { return j.pages > fewPages })
	return takesPages && (l.Serves() || r.Wanted(l.Slot())) || r.awaitsMove(l)
}

// awaitsMove reports whether one member has no room for the slot, and another's disk has been replaced.
// A majority may then never have all of it, until a move has taken the new disk in.
func (r *Scheduler) awaitsMove(l *paxos.Leader) bool {
	replaced := func(m quorum.Member) bool { return m.Peer.Successor != nil }
	return slices.ContainsFunc(*r.jobsOf(l), func(j *job) bool { return j.noRoom }) && slices.ContainsFunc(l.Slot().Header().Members, replaced)
}
