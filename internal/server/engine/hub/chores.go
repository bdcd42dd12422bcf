package hub

import "github.com/regrid/regrid/internal/server/paxos/quorum"

// This file is a shard's use of the links' credit; see pacing.Pacer.HasCredit.

// choreBytes is about what a takeover, a move or the return of a member puts on each of a slot's links, beside registers.
const choreBytes = 300

// HasCredit reports whether a chore may start in a slot. Its members must have credit, since all are sent its header.
// A suspect counts only if there is no majority without it. If one has none, the shard gets a step when a frame next comes.
func (p *Port) HasCredit(h *quorum.Header) bool {
	prompt := h.Majority(func(m *quorum.Member) bool { return m.Present() && !m.Peer.Suspect })
	p.hub.mu.Lock()
	defer p.hub.mu.Unlock()
	for _, m := range h.Members {
		if m.Peer == p.self || !m.Peer.Alive || m.Peer.Suspect && prompt {
			continue
		}
		if c, far := p.far(m.Peer); !c.Pacer.HasCredit(far, p.shard, c.shards.Len()) {
			p.Listen()
			return false
		}
	}
	return true
}

// Charge takes one chore's credit from each member that is alive.
func (p *Port) Charge(h *quorum.Header) {
	p.hub.mu.Lock()
	defer p.hub.mu.Unlock()
	for _, m := range h.Members {
		if c, far := p.far(m.Peer); m.Peer != p.self && m.Peer.Alive {
			c.Pacer.Charge(far, p.shard, c.shards.Len(), choreBytes)
		}
	}
}
