package link

import (
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// A node is adrift if it has needed peers, or been needed, for timing.CutOffAfter, and neither
// it nor any that it hears has owned a slot in that time. It says so in its frames. That one
// flag stands for all slots, so a node without copies need not ask about each.

// newsLasts is how long a frame's flag is believed. A peer that is needed sends another
// sooner.
const newsLasts = 2 * timing.IdleTick

// ResetAdrift notes that an owner is in touch, or that none has been looked for.
func (s *Set) ResetAdrift() { s.notAdriftAt = s.clock.Awake }

// Awaits notes that a peer waits for word from this node, as if it had asked for heartbeats.
func (s *Set) Awaits(p *quorum.Peer) { s.of(p).listensUntil = s.clock.Awake + listeningLasts }

func (s *Set) tickAdrift() {
	if s.own.Owner {
		s.ResetAdrift()
		return
	}
	for _, l := range s.listed {
		if s.needs(l) || s.clock.Awake < l.listensUntil {
			return
		}
	}
	s.ResetAdrift()
}

// Adrift reports whether a node, which may be this one, is known to be in touch with no owner.
func (s *Set) Adrift(p *quorum.Peer) bool {
	if p == s.self.Peer {
		return !s.own.Owner && s.clock.Awake-s.notAdriftAt >= timing.CutOffAfter
	}
	l := s.of(p)
	return l.says(flagAdrift) && s.clock.Awake-l.usedAt < s.Slowed(newsLasts)
}
