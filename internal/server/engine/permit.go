package engine

import (
	"slices"

	"github.com/regrid/regrid/internal/server/table"
)

// A slot's members cannot tell by themselves that their header is the newest in the
// cluster. So a slot that needs more than they can know waits for a Permit, which
// package rescue works out from the Holdings of all nodes.

// Holding is what one node knows of a slot.
type Holding struct {
	Slot    uint16
	Promise uint32
	// Ballot is that of the header held, or of the one that the node was left with
	// when it dropped the slot. Voters are that header's sets: two in a move, else one.
	Ballot table.Ballot
	Voters [][]NodeID
	// Held says that the node has some of the slot, Whole that it has once had all of
	// it, and Witness that it counts in a takeover.
	Held, Whole, Witness bool
	Serving              bool `json:",omitempty"`
}

// Voter is one incarnation of a node.
type Voter struct {
	ID          NodeID
	Incarnation uint64
}

// PermitKind says what a Permit allows.
type PermitKind byte

const (
	// Resume vouches that the quorum, taken together, has forgotten nothing.
	Resume PermitKind = iota
	// Salvage goes on from the copies that the quorum has, which becomes the members.
	Salvage
	// Refound starts the slot empty, with the quorum as its members.
	Refound
)

// Permit allows a takeover in which all of Quorum take part. It names incarnations,
// so it says nothing of a disk that is put back later.
type Permit struct {
	Slot   uint16
	Kind   PermitKind
	Quorum []Voter
	// Ballot is the highest that any node had for the header. A higher one shows
	// that the slot has had an owner since, and voids a Salvage.
	Ballot table.Ballot
	// Epoch is the first of a slot that is refounded.
	Epoch uint32 `json:",omitempty"`
}

// Holding reports false if the node knows nothing of the slot.
func (n *Node) Holding(id uint16) (Holding, bool) {
	s := n.slots[id%Slots]
	if s == nil {
		return Holding{}, false
	}
	ballot, data := s.newestHeader()
	h, _ := n.parseHeader(data) // Without one, there are no voters.
	holding := Holding{
		Slot: s.id, Promise: s.promise, Ballot: ballot, Voters: [][]NodeID{h.voters(inOld)},
		Held: s.held(), Whole: s.floor.Epoch != 0, Witness: s.witness(), Serving: s.lead.admits(),
	}
	if h.joint() {
		holding.Voters = append(holding.Voters, h.voters(inNew))
	}
	return holding, true
}

func (h *header) voters(set roles) (ids []NodeID) {
	for _, m := range h.members {
		if m.roles&set != 0 {
			ids = append(ids, m.peer.id)
		}
	}
	return ids
}

// AwaitingPermit returns the slots that lack only the assurance that their header is
// the newest: most members are witnesses, and the rest are empty or declared lost.
func (n *Node) AwaitingPermit() (slots []uint16) {
	for _, s := range n.elections.orphans {
		if s.vacant() && s.vacancy.accounted {
			slots = append(slots, s.id)
		}
	}
	return slots
}

// Allow acts on a permit, unless the slot has found an owner meanwhile.
func (n *Node) Allow(p Permit) {
	if p.Slot >= Slots || len(p.Quorum) == 0 || len(p.Quorum) > maxMembers || slices.ContainsFunc(p.Quorum, func(v Voter) bool { return v.ID == 0 }) {
		return
	}
	switch s := n.slot(p.Slot); {
	case p.Kind != Refound && s.vacant():
		s.vacancy.permit, s.vacancy.tries, s.vacancy.stuck = &p, 0, false
		if s.campaign == nil {
			n.orphan(s, 0)
		}
	case p.Kind == Refound && !s.held() && s.promise < p.Epoch:
		var members []NodeID
		for _, v := range p.Quorum {
			members = append(members, v.ID)
		}
		n.found(p.Slot, p.Epoch, members)
	}
}

// Incarnation is the one that a Permit must name for this node.
func (n *Node) Incarnation() uint64 { return n.cfg.Incarnation }
