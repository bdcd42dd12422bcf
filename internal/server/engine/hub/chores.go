package hub

import "github.com/regrid/regrid/internal/server/paxos/quorum"

// This file is a shard's use of the links' credit; see pacing.Pacer.Credit.

// Chore is about how many bytes one puts on each of a slot's links, beside registers.
type Chore int

const (
	// LongChore is one that sends headers: a takeover with a pre-vote, a move, or the return of a member.
	LongChore Chore = 300
	// ShortChore is a takeover that needs only a prepare and a sweep.
	ShortChore Chore = 100
)

// chores is a shard's account with one peer during a step. A failover asks thousands of times, so the hub's lock is taken only at the first.
type chores struct {
	peer            *quorum.Peer
	credit, charged int
}

func (p *Port) choresWith(peer *quorum.Peer) *chores {
	for i := range p.chores {
		if p.chores[i].peer == peer {
			return &p.chores[i]
		}
	}
	p.hub.mu.Lock()
	defer p.hub.mu.Unlock()
	far := p.far(peer)
	p.chores = append(p.chores, chores{peer: peer, credit: p.hub.links.Pacer.Credit(far, p.shard, p.hub.cfg.Layout.Shards)})
	return &p.chores[len(p.chores)-1]
}

// HasCredit reports whether a chore may start in a slot. Its members must have credit, since all are sent its header.
// A suspect counts only if there is no majority without it. If one has none, the shard gets a step when a frame next comes.
func (p *Port) HasCredit(h *quorum.Header) bool { return p.HasCreditWithout(h, 0) }

// HasCreditWithout is HasCredit for a chore that cannot wait for the members with a role.
func (p *Port) HasCreditWithout(h *quorum.Header, role quorum.Roles) bool {
	prompt := h.Majority(func(m *quorum.Member) bool { return m.Present() && !m.Peer.Suspect })
	for _, m := range h.Members {
		if m.Peer == p.self || !m.Peer.Alive || m.Peer.Suspect && prompt || m.Roles&role != 0 {
			continue
		}
		if account := p.choresWith(m.Peer); account.charged >= account.credit {
			p.Listen()
			return false
		}
	}
	return true
}

// Charge takes one chore's credit from each member that is alive.
func (p *Port) Charge(h *quorum.Header, size Chore) {
	for _, m := range h.Members {
		if m.Peer != p.self && m.Peer.Alive {
			p.choresWith(m.Peer).charged += int(size)
		}
	}
}

// passCharges is for End.
func (p *Port) passCharges() {
	for _, account := range p.chores {
		if far := p.far(account.peer); account.charged > 0 {
			p.hub.links.Pacer.Charge(far, p.shard, p.hub.cfg.Layout.Shards, account.charged)
		}
	}
	p.chores = p.chores[:0]
}
