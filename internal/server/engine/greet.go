package engine

import (
	"slices"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file spreads a peer's return over many steps. An owner has thousands of slots to announce to it, and to
// catch it up in. Until a slot's turn comes, it is as if those messages were slow.

// greetingsInStep bounds the slots that one step of each shard takes, in all, to about 0.1 ms of work.
const greetingsInStep = 128

// greeting is the slots in which a peer has yet to be greeted.
type greeting struct {
	peer  *quorum.Peer
	slots keyslot.Set
}

// greetSoon starts a peer's greeting afresh.
func (n *Node) greetSoon(p *quorum.Peer) {
	n.greetings = slices.DeleteFunc(n.greetings, func(g *greeting) bool { return g.peer == p })
	n.greetings = append(n.greetings, &greeting{p, n.paxos.LedWith(p)})
}

// greet takes a step's part, and reports whether more is left. The peers take turns.
func (n *Node) greet() (unfinished bool) {
	for left := max(greetingsInStep/n.cfg.Limits.Shards, 1); left > 0 && len(n.greetings) > 0; {
		g := n.greetings[0]
		n.greetings = slices.Delete(n.greetings, 0, 1)
		if !g.peer.Alive {
			continue
		}
		for id := g.slots.Next(0); id < keyslot.Count && left > 0; id = g.slots.Next(id) {
			g.slots.Remove(uint16(id))
			n.paxos.Slot(uint16(id)).Greet(g.peer)
			left--
		}
		if g.slots.Len() > 0 {
			n.greetings = append(n.greetings, g)
		}
	}
	n.dispatch()
	return len(n.greetings) > 0
}
