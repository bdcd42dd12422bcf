package status

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/rescue"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
)

// This file puts into words what package rescue has found of the slots that stay without an owner.

// cause is why a slot has no owner.
type cause int

const (
	choosing    cause = iota // nothing is in the way
	inGrace                  // enough members are back, and give the rest a moment
	incomplete               // too few are back to outvote the old disks that must be allowed for
	unconfirmed              // all are accounted for, but other nodes are silent
	small                    // all are back, but they are too few to outvote anything
	bypassed                 // most of those who are back have been noted as away
	inDoubt                  // a majority needs a disk that is in doubt
	awaited                  // a majority needs members that are silent
	unsurveyed               // only a salvage can help, and that needs the answer of every node
	copied                   // a majority has copies that do not count
	outOfDate                // a majority has copies, but some of them show a loss
	forgotten                // a majority runs, but has lost its copy
	lostForGood              // a majority was declared lost
	uncopied                 // no node has a copy
	causes
)

const (
	noReverts   = "no volume was put back to an earlier state"
	startAdvice = "Start it again with its disk. "
	lostAdvice  = "If that disk is gone for good: regrid node remove NAME --lost"
	lossAdvice  = "go on with what is left, which may lack saved writes: regrid "
)

// foundStuck returns the slots for which some node has found no quorum.
func (s Survey) foundStuck() (slots slotset.Set) {
	for _, r := range s.Reports {
		for _, stall := range r.Stalled {
			slots.AddAll(stall.Slots)
		}
	}
	return slots
}

// Stuck returns the slots that may lack an owner for more than a failover, and so are worth a dry run.
// Campaigns take turns, so where some have found no quorum, others may not have been tried yet.
func (s Survey) Stuck() (slots slotset.Set) {
	if !s.foundStuck().IsZero() {
		return s.Unserved().Without(s.unreported())
	}
	for slot := range s.Unserved().All() {
		members, counted := s.Map.Members(slot), 0
		for _, id := range members {
			if r := s.Reports[id]; s.Slow[id] || r != nil && r.Held.Has(slot) && !r.Disowned.Has(slot) {
				counted++
			}
		}
		if 2*counted <= len(members) {
			slots.Add(slot)
		}
	}
	return slots
}

// stalls explains those slots. A step that can lose writes says so, or says on what condition it does not.
func (s Survey) stalls(st *Status) problems {
	var slots [causes]slotset.Set
	culprits := map[engine.NodeID][causes]bool{}
	down := slices.DeleteFunc(slices.Collect(maps.Keys(s.Silent())), func(id engine.NodeID) bool { return s.Slow[id] })
	for _, c := range s.Cases {
		why, ids := s.explain(c, down)
		slots[why].AddAll(c.Slots)
		for _, id := range ids {
			blame := culprits[id]
			blame[why] = true
			culprits[id] = blame
		}
	}
	p := problems{}
	say := func(why cause, what, action string) { p.add(slots[why].Len(), noOwner(slots[why])+what, action) }
	blame := func(why cause, what, action string) {
		p.about(st.Nodes, func(n Node) bool { return culprits[n.id][why] }, noOwner(slots[why])+what, action)
	}
	blame(inGrace, ", giving %s a few seconds to return.", noAction)
	blame(incomplete, " after reboots, waiting for %s.", startAdvice+"To go on without it, run 'regrid resume' if "+noReverts+". "+lostAdvice)
	blame(unconfirmed, " after reboots, and a node that does not answer may have a newer copy: %s.",
		"Start the nodes that are down. To go on without them, run 'regrid resume' if "+noReverts+". "+lostAdvice)
	say(small, " after reboots, and too few members to show that the cluster has not grown since.",
		"Start any nodes that are down. If there are none, and "+noReverts+": regrid resume")
	blame(bypassed, ", waiting for %s, since two of the members that are back had long been away.",
		startAdvice+lostAdvice+". Or, if no volume will be put back until it has returned: regrid resume --accept-data-loss")
	blame(inDoubt, " after reboots, and no majority without the disk of %s, which is in doubt.",
		"Start the nodes that are down. Or "+lossAdvice+"resume --accept-data-loss")
	blame(awaited, ", waiting for %s.", startAdvice+lostAdvice)
	blame(unsurveyed, ": too few copies count, and what is left cannot be used without an answer from %s.", startAdvice+lostAdvice)
	blame(copied, ": the data on %s is a copy, or out of date.",
		"If it was moved on purpose and is the latest, run 'regrid resume'. If not, start the node on its latest disk, or "+lossAdvice+"recover --accept-data-loss")
	blame(outOfDate, ": the data on %s is out of date.", "Start it on its latest disk, if there is one. Or "+lossAdvice+"recover --accept-data-loss")
	blame(forgotten, ": no copy is left on %s.", "If a volume is not mounted, start the node on it. If the data is gone, "+lossAdvice+"recover --accept-data-loss")
	say(lostForGood, ": a majority of the members was declared lost.", "To "+lossAdvice+"recover --accept-data-loss")
	say(uncopied, ", and no node has a copy.", "If a volume is not mounted, start the node on it. If the data is gone, start them empty: regrid recover --accept-data-loss")
	rest := st.Slots.Ownerless
	for _, explained := range slots[choosing+1:] {
		rest = rest.Without(explained)
	}
	if len(p) > 0 { // Otherwise the caller counts them.
		p.add(rest.Len(), noOwner(rest)+" just now.", "Nothing, unless this outlasts the problems above.")
	}
	return p
}

// explain returns a case's cause, and the nodes to name for it.
func (s Survey) explain(c rescue.Case, down []engine.NodeID) (cause, []engine.NodeID) {
	hangs := func(id engine.NodeID) bool { return s.Reports[id] != nil && s.Reports[id].Disk.Stalled() }
	away := slices.DeleteFunc(slices.Clone(c.Silent), func(id engine.NodeID) bool { return !slices.Contains(down, id) && !hangs(id) })
	unheard := slices.DeleteFunc(slices.Clone(down), func(id engine.NodeID) bool {
		n, _ := s.Map.Node(id)
		return n.State == clustermap.Vacated
	})
	switch automatic := s.Map.Automatic(); {
	case c.Remedy == rescue.Await && 2*len(away) > Copies(s.Map):
		return awaited, away
	case c.Passes || len(away) < len(c.Silent): // One that is only slow may well have its copy.
		return choosing, nil
	case c.Remedy == rescue.Resume && (automatic == engine.BareMajority || automatic == engine.FourOfFive && c.Spare > 0):
		return inGrace, c.Silent
	case c.Remedy == rescue.Resume && len(c.Silent) > 0:
		return incomplete, c.Silent
	case c.Bypassed && automatic == engine.BareMajority:
		return inGrace, c.Silent
	case c.Bypassed:
		return bypassed, c.Silent
	case c.Remedy == rescue.ResumeInDoubt:
		return inDoubt, c.InDoubt
	case c.Remedy == rescue.Resume && c.Small:
		return small, nil
	case c.Remedy == rescue.Resume && len(unheard) > 0:
		return unconfirmed, unheard
	case c.Remedy == rescue.Await && len(c.Silent) > 0:
		return awaited, c.Silent
	case c.Remedy == rescue.Await:
		return unsurveyed, down
	case c.Remedy == rescue.ResumeCopies:
		return copied, c.Unfit
	case c.Remedy == rescue.ResumeDamaged:
		return outOfDate, slices.Concat(c.Unfit, c.InDoubt)
	case c.Remedy == rescue.Salvage && len(c.Unfit) > 0:
		return forgotten, c.Unfit
	case c.Remedy == rescue.Salvage:
		return lostForGood, nil
	case c.Remedy == rescue.Refound:
		return uncopied, nil
	}
	return choosing, nil
}

func noOwner(slots slotset.Set) string {
	ranges := slots.String()
	if len(ranges) > maxRangeText {
		ranges = ranges[:strings.LastIndexByte(ranges[:maxRangeText], ',')] + ",..."
	}
	return fmt.Sprintf("%s no owner (%s)", count(slots.Len(), "slot has", "slots have"), ranges)
}
