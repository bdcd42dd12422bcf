package hub

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine/link"
	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file answers a shard's questions on the links. Each method is described at the one that it calls. The answers decide
// only when to try what, and may be newer than the shard's Peers. What every request needs is looked at once in a step.

// glance is the links as of the step's beginning.
type glance struct {
	slowing           time.Duration
	gridSize          int
	someStale, jammed bool
	// othersLate says that another shard has found the disk late.
	othersLate bool
	// past is set if the neighbours' clocks have been counted.
	past    int64
	hasPast bool
}

// look needs Hub.mu.
func (p *Port) look(mono time.Duration, wall time.Time) {
	links := p.hub.links
	p.hub.setClock(mono, wall)
	links.AgreeOnTime()
	p.Clock.Follow(&p.hub.clock)
	p.glance = glance{slowing: links.Pacer.Slowed(0), gridSize: links.Paths.GridSize(), someStale: links.Liveness.SomeStale(), jammed: links.AnyJammed()}
	p.glance.othersLate = p.hub.late.With(p.shard, false) != 0
	p.glance.past, p.glance.hasPast = links.Time.Counted()
	p.Health.Own.Benched = links.Health.Own.Benched
}

// ask puts a question on a peer to the links.
func ask[T any](p *Port, peer *quorum.Peer, question func(*link.Set, *quorum.Peer) T) T {
	p.hub.mu.Lock()
	defer p.hub.mu.Unlock()
	far := p.far(peer)
	return question(p.hub.links, far)
}

// Slowed is pacing.Pacer.Slowed.
func (p *Port) Slowed(wait time.Duration) time.Duration { return wait + p.glance.slowing }

// GridSize is reach.Paths.GridSize.
func (p *Port) GridSize() int { return p.glance.gridSize }

// SomeStale is liveness.Detector.SomeStale.
func (p *Port) SomeStale() bool { return p.glance.someStale }

// AnyJammed is link.Set.AnyJammed.
func (p *Port) AnyJammed() bool { return p.glance.jammed }

// Late is health.Condition.Late for the whole node, as its peers are told.
func (p *Port) Late() bool { return p.Health.Own.Late || p.glance.othersLate }

// Jammed is link.Set.Jammed.
func (p *Port) Jammed(peer *quorum.Peer) bool {
	return p.glance.jammed && ask(p, peer, (*link.Set).Jammed)
}

// HasRoom reports whether the peer's link should be given a large request now.
func (p *Port) HasRoom(peer *quorum.Peer) bool {
	waiting := ask(p, peer, func(s *link.Set, far *quorum.Peer) int { return s.Outbox.Size(far) })
	return !p.Jammed(peer) && waiting+len(p.of(peer).out) < frame.Large
}

// Past is timeofday.Vote.Past.
func (p *Port) Past(peer *quorum.Peer) (micros int64, known bool) {
	if p.glance.hasPast {
		return p.glance.past, true
	}
	p.hub.mu.Lock()
	defer p.hub.mu.Unlock()
	far := p.far(peer)
	return p.hub.links.Time.Past(far)
}

// RoundTrip is pacing.Pacer.RoundTrip.
func (p *Port) RoundTrip(peer *quorum.Peer) time.Duration {
	return ask(p, peer, func(s *link.Set, far *quorum.Peer) time.Duration { return s.Pacer.RoundTrip(far) })
}

// Shortest is pacing.Pacer.Shortest.
func (p *Port) Shortest(peer *quorum.Peer) time.Duration {
	return ask(p, peer, func(s *link.Set, far *quorum.Peer) time.Duration { return s.Pacer.Shortest(far) })
}

// LongAndFree is pacing.Pacer.LongAndFree.
func (p *Port) LongAndFree(peer *quorum.Peer) bool {
	return ask(p, peer, func(s *link.Set, far *quorum.Peer) bool { return s.Pacer.LongAndFree(far) })
}

// Answered is lane.Set.Answered.
func (p *Port) Answered(peer *quorum.Peer) time.Duration {
	return ask(p, peer, func(s *link.Set, far *quorum.Peer) time.Duration { return s.Lanes.Answered(far) })
}

// Backlogged is link.Set.Backlogged.
func (p *Port) Backlogged(peer *quorum.Peer) bool {
	return ask(p, peer, (*link.Set).Backlogged)
}

// RelyOn is liveness.Detector.RelyOn.
func (p *Port) RelyOn(peer *quorum.Peer, period time.Duration) {
	p.hub.mu.Lock()
	defer p.hub.mu.Unlock()
	p.hub.links.Liveness.RelyOn(p.far(peer), period)
}

// HeardAt is liveness.Detector.HeardAt.
func (p *Port) HeardAt(peer *quorum.Peer) time.Duration {
	return ask(p, peer, func(s *link.Set, far *quorum.Peer) time.Duration { return s.Liveness.HeardAt(far) })
}

// AliveAt is liveness.Detector.AliveAt.
func (p *Port) AliveAt(peer *quorum.Peer) time.Duration {
	return ask(p, peer, func(s *link.Set, far *quorum.Peer) time.Duration { return s.Liveness.AliveAt(far) })
}

// Concerns is liveness.Detector.Concerns.
func (p *Port) Concerns(peer *quorum.Peer) bool {
	return p.Neighbour(peer) || ask(p, peer, func(s *link.Set, far *quorum.Peer) bool { return s.Liveness.Concerns(far) })
}

// Needs is liveness.Detector.Needs.
func (p *Port) Needs(peer *quorum.Peer) bool {
	return p.Neighbour(peer) || ask(p, peer, func(s *link.Set, far *quorum.Peer) bool { return s.Liveness.Needs(far) })
}

// InReach is liveness.Detector.InReach.
func (p *Port) InReach(peer *quorum.Peer) bool {
	return peer.Alive && !p.SomeStale() || ask(p, peer, func(s *link.Set, far *quorum.Peer) bool { return s.Liveness.InReach(far) })
}

// LacksDisks reports whether a slot has a hung disk, and no majority without such disks and members that are out of reach.
func (p *Port) LacksDisks(h *quorum.Header) bool {
	if !p.Health.AnyHung() {
		return false
	}
	hung := func(m quorum.Member) bool { return p.Health.Hung(m.Peer) }
	stores := func(m *quorum.Member) bool { return !hung(*m) && (m.Peer.Alive || p.InReach(m.Peer)) }
	return slices.ContainsFunc(h.Members, hung) && !h.Majority(stores)
}

// Stale is liveness.Detector.Stale.
func (p *Port) Stale(peer *quorum.Peer) bool {
	return ask(p, peer, func(s *link.Set, far *quorum.Peer) bool { return s.Liveness.Stale(far) })
}

// Adrift is liveness.Detector.Adrift.
func (p *Port) Adrift(peer *quorum.Peer) bool {
	return ask(p, peer, func(s *link.Set, far *quorum.Peer) bool { return s.Liveness.Adrift(far) })
}

// MayGiveTo is link.Set.MayGiveTo.
func (p *Port) MayGiveTo(peer *quorum.Peer) bool { return ask(p, peer, (*link.Set).MayGiveTo) }
