package engine

import (
	"slices"

	"github.com/regrid/regrid/internal/server/paxos"
)

// Position is the part of store.Notes by which a data file gets above what peers have noted of a copy of it.
// Only the one that has the node's place may do so, or the two would overtake each other in turn.
type Position interface {
	// Contradicted reports that a peer has noted a higher position.
	Contradicted() bool
	// Outrun has the position leap before the next commit.
	Outrun()
}

func (n *Node) tickPosition() {
	inPlace := func(s *paxos.Slot) bool { return s.Trusted() && s.Served() }
	if p := n.cfg.Position; p != nil && p.Contradicted() && slices.ContainsFunc(n.paxos.Known(), inPlace) {
		p.Outrun()
	}
}
