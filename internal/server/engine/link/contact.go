package link

import (
	"time"

	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file keeps in touch with the peers that are needed. A neighbour, which is a member
// of a slot held here, always is.

const (
	// InterestLasts is how long a peer that shares no slot is kept in touch with.
	InterestLasts = time.Second
	// listeningLasts is how long a peer's wish for heartbeats is met. It repeats the wish in its own.
	listeningLasts = 2 * timing.IdleTick
	// redialAfter spaces the wishes for one link.
	redialAfter = 20 * time.Millisecond
	// A peer gets its slots back once it has been heard for its probation, which
	// doubles with each loss and starts afresh after a calm spell.
	shortestProbation = 2 * time.Second
	longestProbation  = 16 * time.Second
	calmSpell         = time.Minute
)

type contact struct {
	neighbour bool
	// flags are those of the peer's last frame.
	flags flags

	heardAt, sentAt, aliveAt time.Duration
	probation                time.Duration
	neededUntil, closeUntil  time.Duration
	listensUntil, dialAt     time.Duration
	// usedAt is when a frame last came. Unlike heardAt, nothing else moves it.
	usedAt time.Duration
	// reachedAt is the uptime at which frames last went both ways, or had no need to.
	reachedAt time.Duration
}

func (s *Set) hear(l *link, f flags) {
	now := s.clock.Awake
	s.noteSilence(l, f)
	if (f^l.flags)&lastingFlags != 0 && s.concerns(l) {
		s.emit(HealthChanged, l)
	}
	l.flags, l.Stalled, l.MemoryFull = f, f&flagStalled != 0, f&flagMemoryFull != 0
	s.neighbours.anyFull = s.neighbours.anyFull || l.MemoryFull
	if l.says(flagListening) {
		l.listensUntil = now + listeningLasts
		if !l.neighbour && now-l.sentAt >= heartbeatAfter {
			s.touch(l) // It has waited some time already.
		}
	}
	if l.says(flagUnheard) || s.unheard(l) {
		s.touch(l) // One end awaits a sign that frames go both ways again.
	}
	l.usedAt = now
	if l.says(flagUnheard) {
		// A link that works one way is no link, and has been none for a while.
		l.heardAt, l.reachedAt = min(l.heardAt, now-unheardAfter), min(l.reachedAt, s.clock.Uptime()-unheardAfter)
		return
	}
	l.heardAt, l.reachedAt = now, s.clock.Uptime()
	if l.says(flagOwner) {
		s.ResetAdrift()
	}
	if !l.Alive {
		s.regain(l)
	} else if l.Suspect {
		l.Suspect = false
		s.emit(Cleared, l)
	}
}

func (s *Set) regain(l *link) {
	l.Alive, l.aliveAt = true, s.clock.Awake
	s.vote.stale = s.vote.stale || l.neighbour
	s.list(l)
	s.emit(Regained, l)
}

func (s *Set) lose(l *link, how EventKind) {
	if l.Alive && l.neighbour {
		// A peer that gave notice, as in a clean shutdown, is not flapping.
		if s.clock.Awake-l.aliveAt > calmSpell || l.says(flagUnfit) {
			l.probation = 0
		}
		l.probation = min(max(2*l.probation, shortestProbation), longestProbation)
	}
	l.Alive, l.Suspect = false, false
	s.emit(how, l)
}

// Need keeps a direct link to a peer, with heartbeats both ways, for InterestLasts.
func (s *Set) Need(p *quorum.Peer) {
	s.of(p).closeUntil = s.clock.Awake + InterestLasts
	s.NeedFor(p, InterestLasts)
}

// NeedFor keeps a link of any kind for the given time.
func (s *Set) NeedFor(p *quorum.Peer, d time.Duration) {
	l := s.of(p)
	idle := !s.needs(l)
	if idle && !l.Alive && l.via != nil && s.clock.Awake-l.usedAt >= staleAfter {
		s.sendHangUp(l)
		s.forget(l)
	}
	s.expect(l)
	l.neededUntil = max(l.neededUntil, s.clock.Awake+d)
	if !l.up {
		s.reach(l)
	} else if idle && !l.Alive {
		s.regain(l)
	}
}

// expect is for a peer that is about to be needed. If it was not, it had no
// reason to send anything, and its silence so far says nothing.
func (s *Set) expect(l *link) {
	if !s.needs(l) {
		l.heardAt, l.reachedAt = s.clock.Awake, s.clock.Uptime()
		s.list(l)
	}
}

// Befriend makes a slot's members neighbours.
func (s *Set) Befriend(h *quorum.Header) {
	for _, m := range h.Members {
		l := s.of(m.Peer)
		if l.neighbour {
			continue
		}
		s.expect(l)
		l.neighbour, s.vote.stale = true, true
		if !l.direct() {
			s.dialDirect(l)
		}
	}
}

// SetNeighbours forgets the neighbours that are not among the members of these headers.
func (s *Set) SetNeighbours(headers func(yield func(*quorum.Header) bool)) {
	for _, l := range s.listed {
		l.neighbour = false
	}
	for h := range headers {
		for _, m := range h.Members {
			s.of(m.Peer).neighbour = true
		}
	}
}

// Neighbour reports whether this node shares slots with a peer.
func (s *Set) Neighbour(p *quorum.Peer) bool { return s.of(p).neighbour }

// Neighbours returns the nodes with which this one shares slots.
func (s *Set) Neighbours() (ids []quorum.NodeID) {
	for _, l := range s.listed {
		if l.neighbour {
			ids = append(ids, l.ID)
		}
	}
	return ids
}

// Concerns reports whether a peer has, or may soon have, a part in the slots held here.
// Any other is only forwarded to.
func (s *Set) Concerns(p *quorum.Peer) bool { return s.concerns(s.of(p)) }

func (s *Set) concerns(l *link) bool { return l.neighbour || s.clock.Awake < l.closeUntil }

// Needs reports whether the peer is being kept in touch with.
func (s *Set) Needs(p *quorum.Peer) bool { return s.needs(s.of(p)) }

func (s *Set) needs(l *link) bool { return l.neighbour || s.clock.Awake < l.neededUntil }

// InReach is false only for a peer that has been needed in vain for a while.
func (s *Set) InReach(p *quorum.Peer) bool {
	l := s.of(p)
	return l.Alive || !s.needs(l) || s.clock.Uptime()-l.reachedAt < timing.CutOffAfter
}

// AliveAt returns when the peer last became alive.
func (s *Set) AliveAt(p *quorum.Peer) time.Duration { return s.of(p).aliveAt }

// HeardAt returns when the peer was last heard.
func (s *Set) HeardAt(p *quorum.Peer) time.Duration { return s.of(p).heardAt }

// listensTo reports whether to ask for heartbeats. A forward that is answered in good time should cost none.
func (s *Set) listensTo(l *link) bool {
	return l.neighbour || s.needs(l) && s.clock.Awake-l.heardAt >= heartbeatAfter/2
}

func (s *Set) dialDirect(l *link) {
	if s.clock.Awake >= l.dialAt && !l.Decommissioned {
		s.Output.Dial = append(s.Output.Dial, l.ID)
		l.dialAt = s.clock.Awake + redialAfter
	}
}
