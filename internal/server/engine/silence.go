package engine

import (
	"slices"
	"time"
)

// This file decides when a silent peer counts as gone.

const (
	// suspectBriskAfter is for a neighbour that had been sending all the time.
	suspectBriskAfter = suspectAfter - idleTick
	// suspectLastAfter is for one without which a slot would have no majority. No
	// failover could follow, so all that is left to do in time is to refuse requests.
	suspectLastAfter = cutOffAfter - idleTick
)

func (n *Node) tooSilent(p *peer) bool {
	if n.awake-p.heardAt < n.patience(p) || n.awake < p.reprievedUntil {
		return false
	}
	if until := p.heardAt + suspectLastAfter; n.awake < until && n.indispensable(p) {
		p.reprievedUntil = until
		return false
	}
	return true
}

// unheard reports whether to tell p that its frames do not arrive. Any frame ends
// that, also one that says the same, so two nodes cannot keep each other waiting.
func (n *Node) unheard(p *peer) bool {
	return p.neighbour && !p.alive && n.awake-p.usedAt >= suspectBriskAfter
}

// patience is the silence that is allowed as a rule.
func (n *Node) patience(p *peer) time.Duration {
	allowance := 4 * max(p.delay.standing, n.congestion.recent)
	if p.neighbour && p.delay.brisk {
		return suspectBriskAfter + allowance
	}
	return suspectAfter + allowance
}

// indispensable reports whether some slot had only a bare majority, with p in it,
// when p was last heard. Peers that fall silent together thus get no reprieve.
func (n *Node) indispensable(p *peer) bool {
	wasThere := func(q *peer) bool { return q.alive || q.lostAt > p.heardAt }
	if !p.neighbour || !slices.ContainsFunc(n.peerList, func(q *peer) bool { return q.neighbour && !wasThere(q) }) {
		return false
	}
	return slices.ContainsFunc(n.known, func(s *slot) bool {
		h := &s.header
		return h.index(p) >= 0 && h.majority(func(i int) bool { return wasThere(h.members[i].peer) }) &&
			!h.majority(func(i int) bool { return h.members[i].peer != p && wasThere(h.members[i].peer) })
	})
}
