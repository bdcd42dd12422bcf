// Package growth decides when a rise from three replicas to five has ended. It does no I/O.
//
// Five replicas survive two hidden old disks. But a disk from before the rise believes in three, and two of them serve
// a slot again if its third member of that time does not stop them: because it has missed the move, or had been given up,
// or there was none. So the rise ends only when all of that is ruled out, or on the operator's word that no old one will come back.
// See journal/replicas.md.
package growth

import (
	"slices"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
)

// Answer is what one node's disk has.
type Answer struct {
	// Grown has the slots that it serves, and that have enough voters.
	Grown slotset.Set `json:"grown,omitzero"`
	// Small says that it holds a slot that has too few, as far as it knows.
	Small bool `json:"small,omitempty"`
	// OnceTwo says that it serves a slot that may at some time have had fewer than three voters.
	OnceTwo bool `json:"onceTwo,omitempty"`
}

// Counter returns what adds a slot to the answer.
func (a *Answer) Counter(replicas int) func(*engine.SlotReport) {
	return func(r *engine.SlotReport) {
		var before, after int
		for _, m := range r.Members {
			if m.Voter && !m.OnlyAfter {
				before++
			}
			if m.Voter && !m.OnlyBefore {
				after++
			}
		}
		a.Add(r.Slot, r.Serving, r.AlwaysThree, min(before, after), replicas)
	}
}

// Add notes a slot that the node holds, by the smaller of its sets of voters.
func (a *Answer) Add(slot uint16, serving, alwaysThree bool, voters, replicas int) {
	if engine.Small(voters, replicas) {
		a.Small = true
	} else if serving {
		a.Grown.Add(slot)
		a.OnceTwo = a.OnceTwo || !alwaysThree
	}
}

// Survey is the answers of a cluster.
type Survey struct {
	Slots   slotset.Set
	Nodes   []engine.NodeID
	Answers map[engine.NodeID]Answer
	// GivenUp says that slots have had members which can no longer be asked.
	GivenUp bool
	// Vouched is the operator's word.
	Vouched bool
}

// MayEnd reports whether the guarantees of the new number hold.
func (s Survey) MayEnd() bool {
	left := s.Slots
	for _, answer := range s.Answers {
		left = left.Without(answer.Grown)
	}
	leavesDoubt := func(id engine.NodeID) bool {
		answer, answered := s.Answers[id]
		return !answered || answer.Small || answer.OnceTwo
	}
	return left.IsZero() && (s.Vouched || !s.GivenUp && !slices.ContainsFunc(s.Nodes, leavesDoubt))
}

// GivenUp reports whether a cluster has ever gone on without one of its disks.
func GivenUp(m *clustermap.Map, lost []engine.NodeID) bool {
	return len(m.Removed)+len(m.Losses)+len(lost) > 0
}

// Due reports whether a survey could end a rise: it lacks no word, and the map holds no slot back with too few members.
func Due(m *clustermap.Map, lost []engine.NodeID) bool {
	if !m.Growing() || GivenUp(m, lost) && !m.Growth.Vouched {
		return false
	}
	for slot := range uint16(engine.Slots) {
		if engine.Small(len(m.Members(slot)), m.Replicas) {
			return false
		}
	}
	return true
}
