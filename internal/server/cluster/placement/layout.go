// Package placement works out which nodes should hold and own each slot. It is
// pure: the same input always gives the same answer.
//
// Nodes stand on a ring on which hosts and zones alternate. Each node leads one
// group, made of itself and the next few nodes, and owns that group's slots. So
// a node shares slots only with the nodes beside it, however large the cluster.
package placement

import (
	"errors"
	"iter"
	"slices"

	"github.com/regrid/regrid/internal/server/engine"
)

// Node is a node and its failure domains.
type Node struct {
	ID         engine.NodeID
	Host, Zone string
}

// Layout assigns every slot to a group. It is never changed once made. Only Keeping puts a node on the ring twice.
type Layout struct {
	Ring []engine.NodeID `json:"ring"`
	// Groups[i] holds positions on the ring, the first of which is i.
	Groups [][]int `json:"groups"`
	// Runs are (length, group) pairs that cover the slots in order.
	Runs [][2]int `json:"runs"`
}

// Plan returns the layout for the given nodes, of which there must be at least
// one, that is closest to old. For a new cluster old is the zero Layout.
func Plan(old Layout, nodes []Node, replicas int) Layout {
	ring := arrange(old.Ring, nodes, replicas)
	next := Layout{Groups: formGroups(ring, replicas)}
	for _, node := range ring {
		next.Ring = append(next.Ring, node.id)
	}
	next.Runs = toRuns(assign(old, next))
	return next
}

// Replace returns the layout in which heir has all the places of id.
func (l Layout) Replace(id, heir engine.NodeID) Layout {
	l.Ring = slices.Clone(l.Ring)
	for i := range l.Ring {
		if l.Ring[i] == id {
			l.Ring[i] = heir
		}
	}
	return l
}

// Keeping returns the layout in which some slots have the members that an earlier one gives them.
// A node may then stand on the ring several times, once for each group that it leads.
func (l Layout) Keeping(earlier Layout, slots iter.Seq[uint16]) Layout {
	groupOf, before := l.groupsBySlot(), earlier.groupsBySlot()
	l.Ring, l.Groups = slices.Clone(l.Ring), slices.Clone(l.Groups)
	taken := map[int]int{}
	for slot := range slots {
		if _, ok := taken[before[slot]]; !ok {
			taken[before[slot]] = l.addGroup(earlier.members(before[slot]))
		}
		groupOf[slot] = taken[before[slot]]
	}
	l.Runs = toRuns(groupOf)
	return l
}

// addGroup returns the group with these members, which it adds if there is none.
func (l *Layout) addGroup(members []engine.NodeID) int {
	for group, leader := range l.Ring {
		if leader == members[0] && slices.Equal(l.members(group), members) {
			return group
		}
	}
	var positions []int
	for i, id := range members {
		position := slices.Index(l.Ring, id)
		if i == 0 || position < 0 {
			position = len(l.Ring)
			l.Ring, l.Groups = append(l.Ring, id), append(l.Groups, []int{position})
		}
		positions = append(positions, position)
	}
	l.Groups[positions[0]] = positions
	return positions[0]
}

// Validate checks a layout that came from outside the process.
func (l Layout) Validate() error {
	onRing := func(i int) bool { return i >= 0 && i < len(l.Ring) }
	if len(l.Groups) != len(l.Ring) {
		return errors.New("layout: not one group for each node")
	}
	for i, group := range l.Groups {
		for j, member := range group {
			if !onRing(member) || slices.Contains(group[:j], member) {
				return errors.New("layout: bad member")
			}
		}
		if len(group) == 0 || group[0] != i {
			return errors.New("layout: a group lacks its leader")
		}
	}
	covered := 0
	for _, run := range l.Runs {
		if run[0] <= 0 || run[0] > engine.Slots || !onRing(run[1]) {
			return errors.New("layout: bad run")
		}
		covered += run[0]
	}
	if covered != engine.Slots {
		return errors.New("layout: the runs do not cover the slots")
	}
	return nil
}

// Neighbours returns the nodes that share a group with id.
func (l Layout) Neighbours(id engine.NodeID) []engine.NodeID {
	self := slices.Index(l.Ring, id)
	var ids []engine.NodeID
	for g, group := range l.Groups {
		if slices.Contains(group, self) {
			ids = append(ids, l.members(g)...)
		}
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(n engine.NodeID) bool { return n == id })
}

// Group returns the members of the group that id leads, id first, or nil.
func (l Layout) Group(id engine.NodeID) []engine.NodeID {
	if group := slices.Index(l.Ring, id); group >= 0 {
		return l.members(group)
	}
	return nil
}

func (l Layout) members(group int) []engine.NodeID {
	ids := make([]engine.NodeID, len(l.Groups[group]))
	for i, position := range l.Groups[group] {
		ids[i] = l.Ring[position]
	}
	return ids
}

// slotsByGroup lists each group's slots in rising order.
func (l Layout) slotsByGroup() [][]uint16 {
	slots := make([][]uint16, len(l.Groups))
	next := uint16(0)
	for _, run := range l.Runs {
		for range run[0] {
			slots[run[1]] = append(slots[run[1]], next)
			next++
		}
	}
	return slots
}

func (l Layout) groupsBySlot() (groupOf []int) {
	for _, run := range l.Runs {
		groupOf = append(groupOf, slices.Repeat([]int{run[1]}, run[0])...)
	}
	return groupOf
}

func toRuns(groupOf []int) [][2]int {
	var runs [][2]int
	for slot, group := range groupOf {
		if slot == 0 || group != groupOf[slot-1] {
			runs = append(runs, [2]int{0, group})
		}
		runs[len(runs)-1][0]++
	}
	return runs
}
