package status

import (
	"fmt"
	"slices"
	"strings"

	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
)

// cause is why a slot has no owner.
type cause int

const (
	choosing    cause = iota // nothing is in the way
	awaited                  // members are silent
	lostForGood              // a majority was declared lost
	forgotten                // a majority runs, but has lost its copy
	uncopied                 // no node has a copy
	causes
)

// stalls explains the slots that will get no owner without the operator.
func (s Survey) stalls(st *Status) problems {
	var slots [causes]slotset.Set
	culprits := map[engine.NodeID]cause{}
	unheld, voters := s.Unheld(), s.stalledMembers()
	for slot := range st.Slots.Ownerless.All() {
		why, ids := s.diagnose(slot, voters[slot], unheld.Has(slot))
		slots[why].Add(slot)
		for _, id := range ids {
			culprits[id] = why
		}
	}
	p := problems{}
	p.about(st.Nodes, func(n Node) bool { return culprits[n.id] == awaited }, noOwner(slots[awaited])+", waiting for %s.",
		"Start it again with its disk. If that disk is gone for good: regrid node remove NAME --lost")
	p.about(st.Nodes, func(n Node) bool { return culprits[n.id] == forgotten }, noOwner(slots[forgotten])+": no copy is left on %s.",
		"If init was cut short, run it again. If the disk was damaged, stop the node and give the disk up: regrid node remove NAME --lost")
	p.add(slots[lostForGood].Len(), noOwner(slots[lostForGood])+": a majority of the members was declared lost.",
		"To go on with what is left, which may lack saved writes: regrid recover --accept-data-loss")
	p.add(slots[uncopied].Len(), noOwner(slots[uncopied])+", and no node has a copy.",
		"If init was cut short, run it again. If the data is gone: regrid recover --accept-data-loss")
	return p
}

// diagnose goes by the slot's voters if a node has named them, and else by the map.
func (s Survey) diagnose(slot uint16, voters []engine.NodeID, unheld bool) (cause, []engine.NodeID) {
	members := voters
	if len(voters) == 0 {
		members = s.Map.Members(slot)
	}
	var lost, silent, empty []engine.NodeID
	for _, id := range members {
		switch report := s.Reports[id]; {
		case slices.Contains(s.Lost, id):
			lost = append(lost, id)
		case s.Slow[id]: // It is there, and may well have its copy.
		case report == nil:
			silent = append(silent, id)
		case !report.Held.Has(slot):
			empty = append(empty, id)
		}
	}
	switch {
	case len(silent) > 0 && (len(voters) > 0 || 2*(len(silent)+len(lost)+len(empty)) >= len(members)):
		// With most members there and none of them stuck, it is an ordinary failover.
		return awaited, silent
	case 2*len(lost) >= len(members):
		return lostForGood, nil
	case unheld && len(s.Slow) == 0:
		return uncopied, nil
	case 2*(len(lost)+len(empty)) >= len(members) && len(voters) > 0:
		return forgotten, empty
	}
	return choosing, nil
}

// WithoutMajority returns the slots of which a majority was declared lost.
func (s Survey) WithoutMajority() slotset.Set {
	var slots slotset.Set
	serving := s.serving()
	for slot, voters := range s.stalledMembers() {
		if why, _ := s.diagnose(slot, voters, false); why == lostForGood && !serving.Has(slot) {
			slots.Add(slot)
		}
	}
	return slots
}

func (s Survey) stalledMembers() map[uint16][]engine.NodeID {
	members := map[uint16][]engine.NodeID{}
	for _, r := range s.Reports {
		for _, stall := range r.Stalled {
			for slot := range stall.Slots.All() {
				members[slot] = stall.Members
			}
		}
	}
	return members
}

func noOwner(slots slotset.Set) string {
	ranges := slots.String()
	if len(ranges) > maxRangeText {
		ranges = ranges[:strings.LastIndexByte(ranges[:maxRangeText], ',')] + ",..."
	}
	return fmt.Sprintf("%s no owner (%s)", count(slots.Len(), "slot has", "slots have"), ranges)
}
