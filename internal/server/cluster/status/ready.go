package status

import (
	"errors"
	"fmt"
	"slices"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
)

// share returns the slots that the map gives a node.
func share(m *clustermap.Map, id engine.NodeID) (slots slotset.Set) {
	for slot := range uint16(engine.Slots) {
		if slices.Contains(m.Members(slot), id) {
			slots.Add(slot)
		}
	}
	return slots
}

// Trusted returns nil if, by its own report, a node has a vote in all of its share.
func (r *Report) Trusted(m *clustermap.Map, self engine.NodeID) error {
	slots := share(m, self)
	if slots.IsZero() {
		return errors.New("this node has no share of the slots")
	}
	return lacking(slots.Without(r.Held).Len()+r.Untrusted, "not copied or not trusted here yet")
}

// CaughtUp returns nil if the owners of a node's slots say that it has stored all of them.
func (s Survey) CaughtUp(id engine.NodeID) error {
	slots, m := share(s.Map, id), s.members()[id]
	if err := lacking(slots.Without(s.serving()).Len(), "without an owner that answers"); err != nil {
		return err
	}
	return lacking(max(0, slots.Len()-m.Slots)+m.Unreachable+m.Untrusted+m.Behind, "still catching up here")
}

// NextMayGo returns nil if a node has caught up, its share has the members that the map wants,
// and each slot of that, or that it holds, can do without one more voter.
func (s Survey) NextMayGo(id engine.NodeID) error {
	if s.outOfStep() > 0 {
		return errors.New("a change to the cluster map is still spreading")
	}
	if err := s.CaughtUp(id); err != nil {
		return err
	}
	others := share(s.Map, id).Complement()
	if err := lacking(s.moving().Without(others).Len(), "still moving"); err != nil {
		return err
	}
	return s.canSpareOne(others.Without(s.Reports[id].Held).Complement())
}

// MayStandIn returns nil unless a node misses writes for lack of room, and most of so many nodes do not.
// Where most do, clients need them all to make room.
func (s Survey) MayStandIn(self engine.NodeID, asked int) error {
	members, full := s.members(), map[engine.NodeID]string{}
	for id, r := range s.Reports {
		if r.Disk.Full {
			full[id] = "disk"
		} else if r.Memory.Full() && members[id].Behind > 0 {
			full[id] = "memory"
		}
	}
	if full[self] != "" && 2*(len(s.Reports)-len(full)) > asked {
		return fmt.Errorf("the %s is full, so this node cannot stand in for another", full[self])
	}
	return nil
}

// Predecessors returns the other disks that have had a node's name, and that slots may still need.
func Predecessors(m *clustermap.Map, self clustermap.Node) (ids []engine.NodeID) {
	for _, n := range m.Nodes {
		if n.Name == self.Name && n.ID != self.ID {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// Refilled returns nil if the loss of a node's earlier data has been made good. Only all owners
// together can tell, since the map may have given its slots to others, to which they cannot move.
func (s Survey) Refilled(self clustermap.Node) error {
	members := s.members()
	for _, id := range Predecessors(s.Map, self) {
		if err := lacking(members[id].Slots, "still counting on the disk that it replaced"); err != nil {
			return err
		}
	}
	if err := s.canSpareOne(slotset.Set{}.Complement()); err != nil {
		return err
	}
	if !s.accountsForAll() {
		return errors.New("slots are still moving")
	}
	return s.NextMayGo(self.ID)
}

// canSpareOne goes by the slots' headers. With one replica no node may ever go, so there is nothing to wait for.
func (s Survey) canSpareOne(slots slotset.Set) error {
	if err := lacking(slots.Without(s.serving()).Len(), "without an owner that answers"); err != nil || s.Map.Replicas == 1 {
		return err
	}
	bare := s.union(func(r *Report) slotset.Set { return r.Bare })
	return lacking(bare.Without(slots.Complement()).Len(), "down to a bare majority")
}

func lacking(slots int, state string) error {
	if slots == 0 {
		return nil
	}
	return fmt.Errorf("%s %s", count(slots, "slot is", "slots are"), state)
}
