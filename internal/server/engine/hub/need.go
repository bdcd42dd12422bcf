package hub

import (
	"iter"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine/link"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file tells the hub which links a shard wants.

// Need is link.Set.Need.
func (p *Port) Need(peer *quorum.Peer) { p.want(peer, (*link.Set).Need) }

// NeedFor is link.Set.NeedFor.
func (p *Port) NeedFor(peer *quorum.Peer, period time.Duration) {
	e, now := p.of(peer), p.Clock.Awake
	if e.neededAt == now && now+period <= e.neededUntil { // Every forward of the step asks.
		return
	}
	e.neededAt, e.neededUntil = now, now+period
	p.want(peer, func(s *link.Set, far *quorum.Peer) { s.NeedFor(far, period) })
}

func (p *Port) want(peer *quorum.Peer, need func(*link.Set, *quorum.Peer)) {
	p.hub.mu.Lock()
	defer p.hub.mu.Unlock()
	far := p.far(peer)
	need(p.hub.links, far)
	p.hub.passNews()
	// An idle link counts as alive once it is needed, and the caller need not wait for that news.
	peer.Alive = peer.Alive || far.Alive && p.hub.of(far).serial == p.of(peer).serial
}

// Await is liveness.Detector.Await, as of the step's end.
func (p *Port) Await(peer *quorum.Peer) {
	if e := p.of(peer); !e.awaited {
		e.awaited, p.awaited = true, append(p.awaited, peer)
	}
}

// Outvote is liveness.Detector.Outvote.
func (p *Port) Outvote(peer *quorum.Peer) {
	p.hub.mu.Lock()
	defer p.hub.mu.Unlock()
	far := p.far(peer)
	p.hub.links.Liveness.Outvote(far)
}

// passAwaited is for End.
func (p *Port) passAwaited() {
	for _, peer := range p.awaited {
		far := p.far(peer)
		p.hub.links.Liveness.Await(far)
		p.of(peer).awaited = false
	}
	p.awaited = p.awaited[:0]
}

// Introduce is reach.Paths.Introduce.
func (p *Port) Introduce(peer, by *quorum.Peer) {
	if peer == by {
		return
	}
	p.hub.mu.Lock()
	defer p.hub.mu.Unlock()
	far := p.far(peer)
	guide := p.far(by)
	p.hub.links.Paths.Introduce(far, guide)
}

// ResetAdrift is liveness.Detector.ResetAdrift.
func (p *Port) ResetAdrift() {
	p.hub.mu.Lock()
	defer p.hub.mu.Unlock()
	p.hub.links.Liveness.ResetAdrift()
}

// Neighbour reports whether the shard shares slots with a peer.
func (p *Port) Neighbour(peer *quorum.Peer) bool { return p.of(peer).member }

// Neighbours returns the other nodes with which it does. The list lasts until the next change.
func (p *Port) Neighbours() []*quorum.Peer { return p.members }

// Befriend makes a slot's members neighbours.
func (p *Port) Befriend(h *quorum.Header) {
	for _, m := range h.Members {
		if e := p.of(m.Peer); !e.member && m.Peer != p.self {
			p.members = append(p.members, m.Peer)
			p.share(m.Peer, true)
		}
	}
}

// KeepNeighbours forgets the neighbours that are not among these, of which it is also given how many slots they share.
func (p *Port) KeepNeighbours(fellows iter.Seq2[*quorum.Peer, int]) {
	shared := map[*quorum.Peer]int{}
	for m, slots := range fellows {
		shared[m] += slots
	}
	p.hub.mu.Lock()
	for _, m := range append(p.members, p.self) {
		far := p.far(m)
		p.hub.links.Liveness.Share(far, p.shard, shared[m])
	}
	p.hub.mu.Unlock()
	p.members = slices.DeleteFunc(p.members, func(m *quorum.Peer) bool {
		if shared[m] == 0 {
			p.share(m, false)
		}
		return shared[m] == 0
	})
}

func (p *Port) share(peer *quorum.Peer, shares bool) {
	p.of(peer).member = shares
	p.hub.mu.Lock()
	defer p.hub.mu.Unlock()
	far := p.far(peer)
	p.hub.share(far, p.shard, shares)
}

// share notes whether a shard shares slots with a peer, which is the node's neighbour while any does.
func (h *Hub) share(p *quorum.Peer, shard int, shares bool) {
	far := h.of(p)
	if far.sharing = far.sharing.With(shard, shares); far.sharing != 0 {
		h.links.Befriend(p)
	} else {
		h.links.Liveness.DropNeighbour(p)
	}
}
