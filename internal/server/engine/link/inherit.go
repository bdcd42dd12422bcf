package link

// Inherit is for a set whose links have carried no frames yet. It takes another's word for that one's neighbours'
// clocks and health, so that slots can be served before the first round trip.
func (s *Set) Inherit(from *Set) {
	s.Time.InheritBounds(from.Time)
	for _, theirs := range from.Liveness.Neighbours() {
		ours := s.Peer(theirs.ID)
		s.Time.InheritReading(ours, from.Time, theirs)
		s.Health.Read(ours, from.Health.Said(theirs))
	}
}
