package status

import (
	"cmp"
	"slices"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/rescue"
	"github.com/regrid/regrid/internal/server/cluster/room"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
)

// Survey is the answers of all nodes, taken at about one time.
type Survey struct {
	Map  *clustermap.Map
	Lost []engine.NodeID
	// Reports has nothing for a node that did not answer.
	Reports map[engine.NodeID]*Report
	// Slow holds the nodes that gave no report in time, but are known to run.
	Slow map[engine.NodeID]bool
	// ShutOut holds the members that run a release which is older than the cluster's.
	ShutOut map[engine.NodeID]bool
	// TooOld holds the nodes that wait to join, and whose release cannot read the map.
	TooOld map[engine.NodeID]bool
	// Cases is a dry run of a rescue for the slots that are Stuck.
	Cases []rescue.Case
	// Room says which of the slots that the map holds back have no room to go to.
	Room room.Verdict
	// Joining holds the surveyor, if the map lacks it.
	Joining []clustermap.Node
}

func (s Survey) union(part func(*Report) slotset.Set) slotset.Set {
	var all slotset.Set
	for _, r := range s.Reports {
		all.AddAll(part(r))
	}
	return all
}

func (s Survey) serving() slotset.Set {
	return s.union(func(r *Report) slotset.Set { return r.Serving })
}

// Unserved returns the slots that no node that answered serves.
func (s Survey) Unserved() slotset.Set { return s.serving().Complement() }

func (s Survey) moving() slotset.Set {
	return s.union(func(r *Report) slotset.Set { return r.Moving })
}

// outOfStep counts the nodes whose map is not the surveyor's. What such a node
// says about moves is about another placement. One that is out or useless may never hear, and matters only if it serves.
func (s Survey) outOfStep(useless ...engine.NodeID) int {
	n := 0
	for id, r := range s.Reports {
		if r.Revision == s.Map.Revision() {
			continue
		}
		entry, _ := s.Map.Node(id)
		if givenUp := entry.State.IsOut() || slices.Contains(useless, id); !givenUp || !r.Serving.IsZero() {
			n++
		}
	}
	return n
}

// Settled reports whether every slot has an owner, and has moved as far as it can.
// A move toward a node that does not answer, or cannot store, may not end until that node is taken out. Nor may one toward the given nodes.
func (s Survey) Settled(useless ...engine.NodeID) bool {
	unable := func(id engine.NodeID) bool {
		r := s.Reports[id]
		return r == nil || r.Disk.Stalled() || slices.Contains(useless, id)
	}
	for slot := range s.moving().All() {
		if !slices.ContainsFunc(s.Map.Members(slot), unable) {
			return false
		}
	}
	return s.outOfStep(useless...) == 0 && s.Room.Fit.IsZero() && s.serving().Len() == engine.Slots
}

// LargeOutage reports whether more than one node in outageShare is silent, or among the given ones. That is a
// zone or the network, whose slots would crowd the rest and are coming back. Only nodes that are given slots count.
func (s Survey) LargeOutage(useless ...engine.NodeID) bool {
	const outageShare = 5
	down, ring := 0, s.Map.Layout.Ring
	for _, id := range ring {
		if s.Reports[id] == nil && !s.Slow[id] || s.Reports[id] != nil && slices.Contains(useless, id) {
			down++
		}
	}
	return down > max(1, len(ring)/outageShare)
}

// stuck reports whether some owner says that a node never catches up.
func (s Survey) stuck(id engine.NodeID) bool {
	for _, r := range s.Reports {
		if slices.Contains(r.Stuck, id) {
			return true
		}
	}
	return false
}

// accountsForAll reports whether the owners name every node that any slot may need.
func (s Survey) accountsForAll() bool {
	for _, r := range s.Reports {
		if r.Shedding {
			return false
		}
	}
	return s.serving().Len() == engine.Slots
}

// sparesTheSilent reports whether every slot has a sound majority among the nodes that run.
// Only then is it known that no other disk has the last copy of something.
func (s Survey) sparesTheSilent() bool {
	short := s.union(func(r *Report) slotset.Set { return r.Short })
	return s.accountsForAll() && short.IsZero()
}

// Drained returns the nodes that are departing or out, and that no slot needs any more. That is known
// only while every slot has an owner, and each has heard that they are to get none.
func (s Survey) Drained() []engine.NodeID {
	if s.outOfStep() > 0 || !s.accountsForAll() {
		return nil
	}
	members := s.members()
	var drained []engine.NodeID
	for _, n := range s.Map.Nodes {
		if s.Map.Draining(n) && members[n.ID].Slots == 0 && !s.Map.HoldsAt(n.ID) {
			drained = append(drained, n.ID)
		}
	}
	return drained
}

// Silent returns the nodes that gave no report, and which of them some owner hears.
func (s Survey) Silent() (heard map[engine.NodeID]bool) {
	heard = map[engine.NodeID]bool{}
	members := s.members()
	for _, n := range s.Map.Nodes {
		if s.Reports[n.ID] == nil && !slices.Contains(s.Lost, n.ID) {
			m := members[n.ID]
			heard[n.ID] = m.Unreachable < m.Slots
		}
	}
	return heard
}

// unreported returns the slots that a slow node may be serving.
func (s Survey) unreported() (slots slotset.Set) {
	stalled := s.foundStuck()
	for slot := range s.serving().Complement().All() {
		if !stalled.Has(slot) && slices.ContainsFunc(s.Map.Members(slot), func(id engine.NodeID) bool { return s.Slow[id] }) {
			slots.Add(slot)
		}
	}
	return slots
}

// members sums up what the owners say of each node.
func (s Survey) members() map[engine.NodeID]Member {
	sums := map[engine.NodeID]Member{}
	for _, r := range s.Reports {
		for id, m := range r.Members {
			sum := sums[id]
			sums[id] = Member{
				sum.Slots + m.Slots, sum.Unreachable + m.Unreachable, sum.Untrusted + m.Untrusted, sum.Behind + m.Behind, sum.Withheld + m.Withheld,
			}
		}
	}
	return sums
}

// Waiting returns the nodes that want to join and are not in the map yet, leaving
// out those that will be refused.
func (s Survey) Waiting() []clustermap.Node {
	all := slices.Clone(s.Joining)
	for _, r := range s.Reports {
		all = append(all, r.Joining...)
	}
	all = slices.DeleteFunc(all, func(n clustermap.Node) bool {
		_, listed := s.Map.Node(n.ID)
		holder, _ := s.Map.Holder(n)
		return listed || s.Map.WasRemoved(n.ID) || s.Reports[holder.ID] != nil
	})
	slices.SortFunc(all, func(a, b clustermap.Node) int { return cmp.Compare(a.ID, b.ID) })
	return slices.CompactFunc(all, func(a, b clustermap.Node) bool { return a.ID == b.ID })
}
