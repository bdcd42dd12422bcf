package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/store/fakedisk"
)

// placement lists the members of each slot. It is never changed in place.
type placement [][]engine.NodeID

func (p placement) of(slot uint16) []engine.NodeID {
	if int(slot) >= len(p) {
		return nil
	}
	return p[slot]
}

// membership stands in for the cluster map and the operator.
type membership struct {
	placement placement
	// size is how many members a slot that moves is to have.
	size int
	// placements are all that there have been.
	placements []placement
	// ids are the nodes that may be given slots, out those that may not, and gone those
	// whose disks no longer exist.
	ids, out, gone []engine.NodeID
	lastID         engine.NodeID
	// declared are the gone nodes that the operator has called lost.
	declared []engine.NodeID
	// successors has the disk that has replaced each of those that are gone.
	successors map[engine.NodeID]engine.NodeID
	// far are the nodes that should own slots only while no other can.
	far []engine.NodeID
}

func (m *membership) tier(_ uint16, id engine.NodeID) engine.Tier {
	if slices.Contains(m.far, id) {
		return engine.Far
	}
	return 0
}

func nodeName(id engine.NodeID) string { return fmt.Sprint("n", id) }

func (w *world) addMachine(id engine.NodeID, file *fakedisk.File) *machine {
	m := &machine{world: w, name: nodeName(id), id: id, file: file, marker: &fakedisk.Marker{}}
	m.backUp()
	if w.profile.wrongClocks {
		m.clock.drift = pick(w.rng, -maxDrift, 0, maxDrift)
	}
	w.machines = append(w.machines, m)
	return m
}

func (w *world) newID() engine.NodeID {
	w.lastID++
	w.ids = append(w.ids, w.lastID)
	return w.lastID
}

// found starts the nodes as init does, and waits until every slot serves.
func (w *world) found() {
	w.size, w.successors = w.profile.replicas, map[engine.NodeID]engine.NodeID{}
	for range w.profile.nodes {
		w.addMachine(w.newID(), &fakedisk.File{})
	}
	for range w.profile.slots {
		w.placement = append(w.placement, w.drawMembers(nil))
	}
	w.placements = append(w.placements, w.placement)
	for _, m := range w.machines {
		m.boot()
		m.process.input(m.process.core.Found)
	}
	w.awaitHealth()
	for _, m := range w.machines {
		m.backUp()
	}
}

// drawMembers fills up a list of members, and puts it in a new order.
func (w *world) drawMembers(kept []engine.NodeID) []engine.NodeID {
	members := slices.Clone(kept[:min(len(kept), w.size)])
	for len(members) < w.size {
		if id := pick(w.rng, w.ids...); !slices.Contains(members, id) {
			members = append(members, id)
		}
	}
	w.rng.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	return members
}

// replace advises new members in place of those that leave picks.
func (w *world) replace(leaves func(engine.NodeID) bool) {
	w.placement = slices.Clone(w.placement)
	for slot, members := range w.placement {
		if kept := slices.DeleteFunc(slices.Clone(members), leaves); len(kept) < len(members) {
			w.placement[slot] = w.drawMembers(kept)
		}
	}
	w.placements = append(w.placements, w.placement)
	w.logf("placement %v", w.placement)
	w.spread()
}

// longestNews is how long a node may take to hear of a change.
const longestNews = 300 * time.Millisecond

// spread lets each node hear the news in its own time.
func (w *world) spread() {
	for _, p := range w.running() {
		w.after(w.between(time.Millisecond, longestNews), func() { w.brief(p) })
	}
}

// brief tells a node the placement and the declared losses.
func (w *world) brief(p *process) {
	p.input(func() {
		p.core.SetPlacement(w.placement.of)
		p.core.SetTiers(w.tier)
		if p.revision = w.set.Number; w.set.Replicas != 0 {
			p.core.SetReplicas(p.believedReplicas())
			p.core.SetRetryWindow(w.retryWindow(), w.set.WindowChanges)
		}
		p.core.SetAutomatic(w.profile.automatic)
		p.core.SetRoster(slices.Clone(w.ids))
		p.core.SetSuccessors(w.successors)
		for _, id := range w.declared {
			p.core.DeclareLost(id)
		}
	})
}

func (w *world) isGone(id engine.NodeID) bool { return slices.Contains(w.gone, id) }

func (w *world) declareLosses() {
	if len(w.declared) < len(w.gone) {
		w.logf("nodes %v are declared lost", w.gone)
		w.declared = slices.Clone(w.gone)
		w.spread()
	}
}
