package link

import "github.com/regrid/regrid/internal/server/paxos/quorum"

// This file is for an engine that is given another's slots. Its links have carried no frames yet.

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
