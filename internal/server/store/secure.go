package store

// This file backs Capacity with room that no other file can take. Without that, what owners have proposed on
// the strength of the file system's free space might no longer fit when it comes.

// burstExtents are enough for the large writes that all owners can have under way to one member.
const burstExtents = 64

// forBurst is how many extents a file needs in all, to take such a burst and still write its live data anew.
func (sp *space) forBurst() int { return burstExtents + 5*sp.liveExtents()/2 }

// Secure takes the room for a burst, within a quarter of what the file could have, and keeps it until Relax.
// A disk that has none left is Full, unless the file has some beyond its reserve.
func (s *Store) Secure() {
	sp := &s.space
	has := len(sp.kept) + sp.spare
	free, err := s.file.Free()
	if err != nil || s.Full() || s.failed != nil || s.renewLease() != nil {
		return
	}
	sp.pledged = min(sp.forBurst(), (has+int(free/sp.extentSize))/4)
	wanted := sp.pledged - len(sp.kept)
	if free < sp.extentSize {
		wanted = sp.reserve() + 1
	}
	s.refused = sp.provide(wanted) != nil || s.refused
	s.publish(s.refused && sp.spare <= sp.reserve()-sp.swell())
}

// Relax lets that room go.
func (s *Store) Relax() { s.space.pledged = 0 }

// Ample reports whether the file needs no Secure. Any goroutine may call it.
func (s *Store) Ample() bool {
	live := s.space.liveExtents()
	return 3*live+2*live/marginShare >= s.space.forBurst()
}
