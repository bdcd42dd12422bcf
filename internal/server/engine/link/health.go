package link

import (
	"github.com/regrid/regrid/internal/server/ceiling"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file is what nodes tell each other of their condition, in every frame.

type flags uint16

const (
	// flagListening asks for heartbeats.
	flagListening flags = 1 << iota
	// flagUnfit asks not to be given slots.
	flagUnfit
	flagStalled
	flagDiskFull
	flagMemoryFull
	// flagCrowded asks for fewer and larger frames.
	flagCrowded
	// flagUnheard says that the receiver's frames do not arrive.
	flagUnheard
	flagSlow
	// flagBrisk says that the next frame follows within briskHeartbeat.
	flagBrisk
	// flagShort says that memory or disk is running short, so that forwarders stop lending ids.
	flagShort
	flagOwner
	flagAdrift
	// flagScarce and flagAtCeiling say how full the fuller of memory and disk is.
	flagScarce
	flagAtCeiling

	// lastingFlags change seldom enough to move slots by.
	lastingFlags = flagUnfit | flagStalled | flagDiskFull
)

// Health is a node's own condition.
type Health struct {
	// Draining says that it is about to stop.
	Draining bool
	// Disk and Memory say how full those are, and AtBrim that it has reached limit.Memory.Brim.
	Disk, Memory ceiling.Level
	AtBrim       bool
	// Tight says that receipts take more memory than is still free.
	Tight bool
	// Stalled says that its disk takes no writes, and Slow that commits take long.
	Stalled, Slow bool
	// Owner says that it owns some slot.
	Owner bool
}

// SetHealth sets what the peers are told.
func (s *Set) SetHealth(h Health) { s.own = h }

func (s *Set) flagsFor(l *link) (f flags) {
	set := func(flag flags, on bool) {
		if on {
			f |= flag
		}
	}
	set(flagListening, s.listensTo(l))
	set(flagUnfit, !s.Fit(s.self.Peer) || s.neighbours.isolated)
	set(flagStalled, s.own.Stalled)
	set(flagDiskFull, s.own.Disk >= ceiling.Full)
	set(flagMemoryFull, s.own.Memory >= ceiling.Full)
	set(flagScarce, max(s.own.Disk, s.own.Memory) >= ceiling.Scarce)
	set(flagAtCeiling, max(s.own.Disk, s.own.Memory) >= ceiling.Reached)
	set(flagCrowded, s.clock.Awake < s.congestion.crowdedUntil)
	set(flagUnheard, s.unheard(l))
	set(flagShort, s.own.Tight || s.AnyFull())
	set(flagOwner, s.own.Owner)
	set(flagAdrift, s.Adrift(s.self.Peer))
	set(flagSlow, s.own.Slow)
	set(flagBrisk, s.brisk(l) && s.gap(l) < briskHeartbeat)
	return f
}

func (l *link) says(f flags) bool { return l.flags&f != 0 }

// Retiring reports whether this node should own nothing.
func (s *Set) Retiring() bool { return s.own.Draining || s.own.Stalled || s.own.Disk >= ceiling.Full }

// Fit reports whether a node could take a slot over.
func (s *Set) Fit(p *quorum.Peer) bool {
	if p == s.self.Peer {
		return !s.Retiring() && !s.own.AtBrim
	}
	return p.Heard() && !s.of(p).says(flagUnheard|flagUnfit)
}

// Slow reports whether a node's disk has lately been slow.
func (s *Set) Slow(p *quorum.Peer) bool {
	if p == s.self.Peer {
		return s.own.Slow
	}
	return s.of(p).says(flagSlow)
}

// Slower reports whether the peer's disk is slow and this node's is not.
func (s *Set) Slower(p *quorum.Peer) bool { return s.Slow(p) && !s.own.Slow }

// MayGiveTo reports whether the peer should be given a slot that this node could keep. A takeover
// waits twice for the new owner's disk, so a slow one would hold up the slot's clients.
func (s *Set) MayGiveTo(p *quorum.Peer) bool {
	l := s.of(p)
	return s.Fit(p) && s.clock.Awake-l.aliveAt >= l.probation && !s.Slower(p)
}

// DiskLevel returns how full a node's disk is.
func (s *Set) DiskLevel(p *quorum.Peer) ceiling.Level {
	if p == s.self.Peer {
		return s.own.Disk
	}
	return s.of(p).level(flagDiskFull)
}

// MemoryLevel returns how full a peer's memory is.
func (s *Set) MemoryLevel(p *quorum.Peer) ceiling.Level { return s.of(p).level(flagMemoryFull) }

// level returns how full that is of which the flag speaks.
func (l *link) level(full flags) ceiling.Level {
	switch {
	case !l.says(full):
		return ceiling.Roomy
	case l.says(flagAtCeiling):
		return ceiling.Reached
	case l.says(flagScarce):
		return ceiling.Scarce
	}
	return ceiling.Full
}

// ShortOfRoom reports whether a peer, or one of its neighbours, has little room on disk or in memory.
func (s *Set) ShortOfRoom(p *quorum.Peer) bool { return s.of(p).says(flagShort) }
