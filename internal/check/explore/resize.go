package explore

import (
	"encoding/binary"

	"github.com/regrid/regrid/internal/server/cluster/growth"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file changes the cluster's replicas from three to five, and back. All nodes go by three throughout,
// as one with an old map does: a lower number never makes a takeover safer.

const (
	fewer, more = 3, 5
	// firstThree are the nodes of a cluster that starts with fewer.
	firstThree nodeSet = 1<<fewer - 1
)

// resizing is the state of such changes.
type resizing struct {
	// grown says that the guarantees of more replicas apply.
	grown bool
	// volumes has the snapshots that were taken of all machines at the first change.
	volumes [maxMachines]*local
	// lostThen are the losses that those know of.
	lostThen nodeSet
}

func (r *resizing) encode(dst []byte) []byte {
	if dst = append(dst, byte(r.lostThen)); r.grown {
		dst[len(dst)-1] |= 1 << maxMachines
	}
	for m, l := range r.volumes {
		if l != nil {
			dst = binary.LittleEndian.AppendUint32(append(dst, byte(m)), l.number)
		}
	}
	return append(dst, maxMachines)
}

// replicas is the number that nodes go by.
func (b *Bounds) replicas() int {
	if b.Resizes > 0 {
		return fewer
	}
	return b.Members
}

// minority is how many members' disks may be bad.
func (w *world) minority() int {
	if w.grown {
		return more / 2
	}
	return (w.lib.bounds.replicas() - 1) / 2
}

func (x *lister) listResizes(m machine) {
	l := x.machines[m]
	if x.volumes[m] != nil && x.volumes[m].holding.Held && !x.hidden.has(l.id) {
		x.add(oldVolume, m, 0, false)
	}
	if !l.mayMove || x.lib.bounds.Resizes == 0 {
		return
	}
	for target := allNodes(x.lib.bounds); target > 0; target-- {
		if target.size()+max(x.placement.size(), fewer) == fewer+more && target&x.lost == 0 {
			x.add(resize, m, uint8(target), false)
		}
	}
	if x.grown || x.placement.size() != more {
		return
	}
	for answering := range x.machineSets(allNodes(x.lib.bounds)) {
		if x.growthMayEnd(answering) {
			x.add(growthEnd, 0, uint8(answering), false)
			return
		}
	}
}

// growthMayEnd surveys some machines, and has the real rule decide. The operator gives no word.
func (w *world) growthMayEnd(answering machineSet) bool {
	survey := growth.Survey{Slots: theSlot, Nodes: (allNodes(w.lib.bounds) &^ w.lost).ids(), Answers: map[quorum.NodeID]growth.Answer{}, GivenUp: w.lost != 0}
	for m := range answering.all {
		l := w.machines[m]
		var answer growth.Answer
		if h := l.holding; h.Held && len(h.Voters) > 0 {
			answer.Add(0, h.Serving, l.alwaysThree, min(len(h.Voters[0]), len(h.Voters[len(h.Voters)-1])), more)
		}
		if !l.unsynced {
			survey.Answers[l.id] = answer
		}
	}
	return survey.MayEnd()
}

func (w *world) resize(m machine, target nodeSet) {
	if w.used[resizes] == 1 && w.lib.bounds.OldVolumes > 0 {
		w.volumes, w.lostThen = w.machines, w.lost
	}
	w.grown = false
	w.move(m, target)
}

// listed returns the nodes that a survey waits for. If only old volumes take part, their map may lack all later ones.
func (w *world) listed(answering machineSet) nodeSet {
	if b := w.lib.bounds; b.OldVolumes > 0 && b.Members == fewer && nodeSet(answering)&^(w.hidden&firstThree) == 0 {
		return firstThree &^ w.lostThen
	}
	return allNodes(w.lib.bounds) &^ w.lost
}
