package link

import "github.com/regrid/regrid/internal/server/paxos/quorum"

// This file is for engines that pass slots on. The links of the one that is given them have carried no frames yet.

// ExpectPause says whether the engine is about to yield slots, for which it should not be suspected.
func (s *Set) ExpectPause(soon bool) {
	s.Liveness.Pausing = soon
	for _, p := range s.Liveness.Neighbours() {
		if s.Outbox.Linked(p) {
			s.Outbox.Touch(p)
		}
	}
}

// Inherit takes the other engine's word for its neighbours' clocks and health, so that the slots
// can be served before the first round trip.
func (s *Set) Inherit(from *Set) {
	s.Time.InheritBounds(from.Time)
	for _, theirs := range from.Liveness.Neighbours() {
		ours := s.Peer(theirs.ID)
		s.Time.InheritReading(ours, from.Time, theirs)
		s.Health.Read(ours, from.Health.Said(theirs))
	}
}

// SameRun reports whether this set hears the run of a peer to which another is linked.
func (s *Set) SameRun(other *Set, theirs *quorum.Peer) bool {
	ours := s.Peer(theirs.ID)
	return ours.Alive && ours.Incarnation == theirs.Incarnation && s.Outbox.RunOf(ours) == other.Outbox.RunOf(theirs)
}
