package status

import (
	"fmt"
	"slices"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/room"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
)

// stuckAt counts, for each node, the slots that cannot leave it for want of room elsewhere.
func (s Survey) stuckAt() map[engine.NodeID]int {
	stuck := map[engine.NodeID]int{}
	for slot := range s.Room.NoRoom.All() {
		for _, id := range s.Map.Members(slot) {
			if !slices.Contains(s.Map.Planned(slot), id) {
				stuck[id]++
			}
		}
	}
	outgrown := s.outgrown()
	for id, r := range s.Reports {
		for slot := range outgrown.All() {
			if r.Held.Has(slot) && !slices.Contains(s.Map.Members(slot), id) {
				stuck[id]++
			}
		}
	}
	return stuck
}

// outgrown returns the moving slots whose room has gone to clients' writes since they were released.
func (s Survey) outgrown() (slots slotset.Set) {
	var nearlyFull []*Report
	for _, r := range s.Reports {
		if r.Memory.nearlyFull() {
			nearlyFull = append(nearlyFull, r)
		}
	}
	for slot := range s.moving().All() {
		holderIsAsFull := slices.ContainsFunc(nearlyFull, func(r *Report) bool { return r.Held.Has(slot) })
		refuses := func(id engine.NodeID) bool {
			r := s.Reports[id]
			if r == nil || r.Held.Has(slot) {
				return false
			}
			return r.Memory.Full() || r.Disk.Full || r.Memory.nearlyFull() && !holderIsAsFull
		}
		if slices.ContainsFunc(s.Map.Members(slot), refuses) {
			slots.Add(slot)
		}
	}
	return slots
}

// heldAtLost returns the slots that the map holds at a lost disk. One that a recovery has left without
// that member differs from the map, but is not on its way there.
func (s Survey) heldAtLost() (slots slotset.Set) {
	for slot := range s.Map.Held().All() {
		if slices.ContainsFunc(s.Map.Members(slot), func(id engine.NodeID) bool { return slices.Contains(s.Lost, id) }) {
			slots.Add(slot)
		}
	}
	return slots
}

// noRoom says which nodes are too small for what is planned for them, and all the ways on.
func (s Survey) noRoom(st *Status) problems {
	p := s.shortage(st)
	p.about(st.Nodes, func(n Node) bool { return n.Stuck > 0 && n.State == string(clustermap.Leaving) && n.Answers },
		"The removal of %s waits for that room.", "Keep it running. To take the removal back: regrid node remove NAME --cancel")
	p.about(st.Nodes, func(n Node) bool { return n.Stuck > 0 && n.State != Down && n.State != Slow && !n.Answers },
		"Until then, some slots lack the copy that was on %s.", "Make room soon: those slots can spare one member fewer.")
	return p
}

func (s Survey) shortage(st *Status) (p problems) {
	if len(s.Room.Short) == 0 {
		return nil
	}
	worst := s.Room.Short[0]
	tightest, _ := s.Map.Node(worst.Node)
	var names []string
	where := " in zone " + tightest.Zone
	for _, short := range s.Room.Short {
		n, _ := s.Map.Node(short.Node)
		if names = append(names, n.Name); n.Zone == "" || n.Zone != tightest.Zone {
			where = ""
		}
	}
	slices.Sort(names)
	what := fmt.Sprintf("%s held back, for want of room on %s. With all its share, %s would use %.0f%% of its %v, and moves stop at %.0f%%.",
		count(st.Slots.NoRoom, "slot is", "slots are"), list(names), tightest.Name, 100*worst.Share, worst.Resource, 100*room.Mark)
	action := fmt.Sprintf("Add nodes%s, delete keys, or give those nodes more %v. The moves then go on by themselves.", where, worst.Resource)
	p.add(1, what, action)
	return p
}
