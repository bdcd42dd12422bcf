package status

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
)

// cause is why a slot has no owner.
type cause int

const (
	choosing     cause = iota // nothing is in the way
	inGrace                   // enough members are back, and give the rest a moment
	bareMajority              // too few are back to outvote an old disk
	unconfirmed               // all are accounted for, but too many other nodes are silent to be sure of that
	awaited                   // a majority needs members that are silent
	lostForGood               // a majority was declared lost
	unsurveyed                // only a salvage can help, and that needs the answer of every node
	copied                    // a majority has copies that do not count
	forgotten                 // a majority runs, but has lost its copy
	uncopied                  // no node has a copy
	causes
)

func (c cause) needsSalvage() bool {
	return c == lostForGood || c == copied || c == forgotten || c == uncopied
}

const (
	noReverts  = "no volume was put back to an earlier state"
	lostAdvice = "If that disk is gone for good: regrid node remove NAME --lost"
)

// stalls explains the slots that lack an owner for more than a failover.
func (s Survey) stalls(st *Status) problems {
	var slots [causes]slotset.Set
	culprits := map[engine.NodeID][causes]bool{}
	unheld, voters, silent := s.unheld(), s.stalledMembers(), slices.Collect(maps.Keys(s.Silent()))
	down := slices.DeleteFunc(slices.Clone(silent), func(id engine.NodeID) bool { return s.Slow[id] })
	for slot := range st.Slots.Ownerless.All() {
		why, ids := s.diagnose(slot, voters[slot], unheld.Has(slot), len(silent))
		if why.needsSalvage() && len(down) > 0 {
			why, ids = unsurveyed, down
		}
		slots[why].Add(slot)
		for _, id := range ids {
			blame := culprits[id]
			blame[why] = true
			culprits[id] = blame
		}
	}
	p := problems{}
	blame := func(why cause, what, action string) {
		p.about(st.Nodes, func(n Node) bool { return culprits[n.id][why] }, noOwner(slots[why])+what, action)
	}
	blame(inGrace, ", giving %s a few seconds to return.", noAction)
	blame(bareMajority, " after reboots, waiting for %s.",
		"Start it again with its disk. To go on without it, run 'regrid resume' if "+noReverts+". "+lostAdvice)
	p.add(slots[unconfirmed].Len(), noOwner(slots[unconfirmed])+" after reboots, and a node that does not answer may have a newer copy.",
		"Start the nodes that are down. To go on without them, if "+noReverts+": regrid resume")
	blame(awaited, ", waiting for %s.", "Start it again with its disk. "+lostAdvice)
	blame(unsurveyed, ": too few copies count, and what is left cannot be used without an answer from %s.",
		"Start it again with its disk. "+lostAdvice)
	blame(copied, ": the data on %s is a copy, or out of date.",
		"If it was moved on purpose and is the latest, run 'regrid resume'. If not, to go on with what is left: regrid recover --accept-data-loss")
	blame(forgotten, ": no copy is left on %s.",
		"If init was cut short, run it again. If the data is gone, to go on with what is left: regrid recover --accept-data-loss")
	p.add(slots[lostForGood].Len(), noOwner(slots[lostForGood])+": a majority of the members was declared lost.",
		"To go on with what is left, which may lack saved writes: regrid recover --accept-data-loss")
	p.add(slots[uncopied].Len(), noOwner(slots[uncopied])+", and no node has a copy.",
		"If init was cut short, run it again. If the data is gone: regrid recover --accept-data-loss")
	return p
}

// roll sorts a slot's members by what they can give to a takeover.
type roll struct {
	lost, silent, empty, disowned, restarted, trusted []engine.NodeID
}

func (s Survey) roll(slot uint16, members []engine.NodeID) (r roll) {
	for _, id := range members {
		switch report := s.Reports[id]; {
		case slices.Contains(s.Lost, id):
			r.lost = append(r.lost, id)
		case s.Slow[id]: // It is there, and may well have its copy.
			r.trusted = append(r.trusted, id)
		case report == nil:
			r.silent = append(r.silent, id)
		case !report.Held.Has(slot):
			r.empty = append(r.empty, id)
		case report.Disowned.Has(slot):
			r.disowned = append(r.disowned, id)
		case report.Restarted.Has(slot):
			r.restarted = append(r.restarted, id)
		default:
			r.trusted = append(r.trusted, id)
		}
	}
	return r
}

// diagnose goes by the slot's voters if a node has found it stuck, and else by the map.
func (s Survey) diagnose(slot uint16, voters []engine.NodeID, unheld bool, silentNodes int) (cause, []engine.NodeID) {
	members, stuck := voters, len(voters) > 0
	if !stuck {
		members = s.Map.Members(slot)
	}
	r := s.roll(slot, members)
	most := func(count int) bool { return 2*count > len(members) }
	onceTrusted := len(r.trusted) + len(r.restarted)
	switch {
	case most(onceTrusted) && !stuck: // It is an ordinary failover.
		return choosing, nil
	case most(onceTrusted) && !most(len(r.trusted)):
		return s.diagnoseReboots(r, most(onceTrusted-1), silentNodes > 0)
	case len(r.silent) > 0:
		return awaited, r.silent
	case !most(len(members) - len(r.lost)):
		return lostForGood, nil
	case unheld && len(s.Slow) == 0:
		return uncopied, nil
	case most(onceTrusted) || !stuck:
		return choosing, nil
	case most(onceTrusted + len(r.disowned)):
		return copied, r.disowned
	}
	return forgotten, slices.Concat(r.empty, r.disowned)
}

// diagnoseReboots is for a slot that has most of its members, but too few that are trusted.
func (s Survey) diagnoseReboots(r roll, oneToSpare, mayBeHidden bool) (cause, []engine.NodeID) {
	switch {
	case oneToSpare && s.Map.FourOfFive || s.Map.AutoResume:
		return inGrace, r.silent
	case len(r.silent) > 0:
		return bareMajority, r.silent
	case mayBeHidden && len(r.lost)+len(r.empty)+len(r.disowned) > 0:
		return unconfirmed, nil
	}
	return choosing, nil
}

// stalledMembers returns the voters of each slot that some node has found stuck. A former
// member names others than the present ones do, so it takes those most like the map's.
func (s Survey) stalledMembers() map[uint16][]engine.NodeID {
	members := map[uint16][]engine.NodeID{}
	for _, id := range slices.Sorted(maps.Keys(s.Reports)) {
		for _, stall := range s.Reports[id].Stalled {
			for slot := range stall.Slots.All() {
				if members[slot] == nil || s.placed(slot, stall.Members) > s.placed(slot, members[slot]) {
					members[slot] = stall.Members
				}
			}
		}
	}
	return members
}

// placed counts the nodes to which the map gives the slot.
func (s Survey) placed(slot uint16, ids []engine.NodeID) (count int) {
	for _, id := range s.Map.Members(slot) {
		if slices.Contains(ids, id) {
			count++
		}
	}
	return count
}

func noOwner(slots slotset.Set) string {
	ranges := slots.String()
	if len(ranges) > maxRangeText {
		ranges = ranges[:strings.LastIndexByte(ranges[:maxRangeText], ',')] + ",..."
	}
	return fmt.Sprintf("%s no owner (%s)", count(slots.Len(), "slot has", "slots have"), ranges)
}
