package explore

import (
	"slices"

	"github.com/regrid/regrid/internal/server/cluster/rescue"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file has an empty disk take a node's name. Unlike one that is declared lost, the replaced disk is not
// shut out: it may have been cut off or swapped out for a while, and so it may still vote and own the slot.

// successors has at index i the id of the node that has taken the name of node i+1, or zero.
type successors [maxMachines]uint8

func (s successors) byID() map[quorum.NodeID]quorum.NodeID {
	ids := map[quorum.NodeID]quorum.NodeID{}
	for i, successor := range s {
		if successor != 0 {
			ids[quorum.NodeID(i+1)] = quorum.NodeID(successor)
		}
	}
	return ids
}

// listReplacements offers the first spare that has had no part yet. The others are just like it.
func (x *lister) listReplacements(m machine) {
	if !x.may[replacements] || x.successors[x.machines[m].id-1] != 0 {
		return
	}
	for _, spare := range (allNodes(x.lib.bounds) &^ x.involved).ids() {
		if !slices.Contains(x.successors[:], uint8(spare)) {
			x.add(replacement, m, uint8(spare), false)
			return
		}
	}
}

// giveUpReplaced is for a survey that gives permits. A replaced disk is sound until one has heard its successor in its stead.
func (w *world) giveUpReplaced(s rescue.Survey) {
	for _, id := range s.Silent {
		if _, heard := s.Answers[s.Successors[id]]; heard {
			w.harm(machine(id-1), false)
		}
	}
}
