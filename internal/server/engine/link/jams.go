package link

import (
	"slices"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// jams are the peers whose direct links cannot take what they have been sent.
type jams []quorum.NodeID

// holdUp reports whether one of them is on a link's way.
func (j jams) holdUp(l *link) bool {
	if l.tunnel.nested {
		l = l.via
	}
	if l.via != nil {
		l = l.via
	}
	return slices.Contains(j, l.ID)
}

// SetJams names the peers whose links cannot take what they have been sent.
func (s *Set) SetJams(ids []quorum.NodeID) { s.jams = append(s.jams[:0], ids...) }

// AnyJammed reports whether Jammed is true of any peer.
func (s *Set) AnyJammed() bool { return len(s.jams) > 0 }

// Jammed reports whether large messages to the peer should wait, so that the rest is not stuck behind.
func (s *Set) Jammed(p *quorum.Peer) bool { return s.AnyJammed() && s.jams.holdUp(s.of(p)) }

// HasRoom reports whether the peer's link should be given a large request now.
func (s *Set) HasRoom(p *quorum.Peer) bool { return !s.Jammed(p) && len(s.of(p).out) < largestFrame }
