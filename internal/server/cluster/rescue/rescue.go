// Package rescue works out how slots that their members cannot restart may go on.
// It takes what every node holds, so that the copy of a former member is never
// taken for the newest, and it returns permits for the cores. It does no I/O.
//
// A node need not answer if it is declared lost, is replaced by one that answers, or is vacated: it is out, and the owners of
// all slots have since said that it is no member. Its return ends that, before it is given any slot.
// In a salvage the node with the newest header merges the copies, and the epoch jumps by 65,536 or more.
package rescue

import (
	"cmp"
	"maps"
	"slices"

	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/shard"
)

const (
	// maxSalvagers is the voters of a move between two sets of five.
	maxSalvagers = 10
	// leastRefoundEpoch is far above the epochs of members of whom no trace is left.
	leastRefoundEpoch = 1 << 30
)

// Answer is one node's account of the slots that were asked about.
type Answer struct {
	Incarnation uint64           `json:"incarnation"`
	Holdings    []engine.Holding `json:"holdings"`
	// Lacks says that the node's data file shows a loss, and not just that it is a copy.
	Lacks bool `json:"lacks,omitempty"`
}

// Add notes what a core knows of some more slots.
func (a *Answer) Add(core *shard.Set, slots []uint16) {
	a.Incarnation = core.Incarnation()
	for _, slot := range slots {
		if h, known := core.Holding(slot); known {
			a.Holdings = append(a.Holdings, h)
		}
	}
}

// Survey is the answers of a cluster about some of its slots.
type Survey struct {
	Slots   slotset.Set
	Answers map[engine.NodeID]Answer
	// Silent are the cluster's nodes that gave no answer, and are not declared lost.
	Silent []engine.NodeID
	// Vacated are the nodes that have been seen to be members of no slot, and have been given none since.
	Vacated []engine.NodeID
	// Successors has, for each disk that has been replaced, the empty one that has taken its name.
	Successors map[engine.NodeID]engine.NodeID
	// Replicas is how many members the cluster gives a slot if it has the nodes.
	Replicas int
	// Placement says where a slot should be.
	Placement func(slot uint16) []engine.NodeID
}

// Plan is what the nodes are to be told.
type Plan struct {
	Permits map[engine.NodeID][]engine.Permit
	// Resumed slots lose nothing. Salvaged ones go on from the copies that are left,
	// and Emptied ones have none.
	Resumed, Salvaged, Emptied slotset.Set
	// Doubted are the slots that Recover resumes with a disk in doubt, so that they may lose writes after all.
	Doubted slotset.Set
	// Torn are the slots without a sound majority of which some copy is torn.
	Torn slotset.Set
}

// Confirm needs no operator. It lets a slot go on if most of its newest members were once
// trusted and the rest are empty or lost: only a majority of bad disks can then lose a write.
func (s Survey) Confirm() Plan {
	return s.plan(func(p *Plan, c *copies) {
		if s.confirms(c) {
			p.resume(c, false)
		}
	})
}

// confirms needs the answer of every node that may be a member. Of the members that chose a newer header, all but a silent one
// may be old disks. A header from a smaller past comes with a map from then, which lacks nodes.
// A doubt is no obstacle, or a power cut could need an operator.
func (s Survey) confirms(c *copies) bool {
	return len(s.unheard(c)) == 0 && c.most(isOnceTrusted) && !s.small(c)
}

// unheard returns the silent nodes that may have a newer header. One that is vacated has none, unless
// the newest that is known still names it, and so cannot be the latest. One whose successor answers counts as an emptied member.
func (s Survey) unheard(c *copies) []engine.NodeID {
	return slices.DeleteFunc(slices.Clone(s.Silent), func(id engine.NodeID) bool {
		_, emptied := s.Answers[s.Successors[id]]
		return emptied || slices.Contains(s.Vacated, id) && !c.votes(id)
	})
}

func (s Survey) small(c *copies) bool {
	return slices.ContainsFunc(c.newest.Voters, func(set []engine.NodeID) bool { return engine.Small(len(set), s.Replicas) })
}

// Resume takes the operator's word that no disk is an old copy, so any majority of once-trusted members
// will do, but for those in doubt. Disks that were copied whole have lost their grants. They are
// taken too, but only once every node has answered.
func (s Survey) Resume() Plan { return s.resumeUpTo(ResumeCopies) }

// ResumeAtRisk also counts the disks that are in doubt, or that show a loss.
func (s Survey) ResumeAtRisk() Plan { return s.resumeUpTo(ResumeDamaged) }

func (s Survey) resumeUpTo(worst Remedy) Plan {
	return s.plan(func(p *Plan, c *copies) {
		switch remedy := s.remedy(c); {
		case remedy > worst:
		case remedy == Resume || remedy == ResumeInDoubt:
			p.resume(c, worst < ResumeInDoubt)
		case remedy == ResumeCopies:
			p.salvage(c, engine.Permit{}) // A majority makes up for a torn copy.
		default:
			p.salvage(c, engine.Permit{KeepsTorn: len(c.those(isTorn)) > 0})
		}
	})
}

// Recover goes on from whatever is left, unless that is torn. It does nothing while a node is silent.
func (s Survey) Recover() Plan { return s.recoverWith(false) }

func (s Survey) recoverWith(torn bool) Plan {
	return s.plan(func(p *Plan, c *copies) {
		switch {
		case len(s.Silent) > 0:
		case c.most(isOnceTrusted):
			p.resume(c, false)
			if !c.most(isSound) {
				p.Doubted.Add(c.slot)
			}
		case len(c.those(isTorn)) > 0:
			if p.Torn.Add(c.slot); torn {
				p.salvage(c, engine.Permit{KeepsTorn: true})
			}
		case len(c.those(isHeld)) > 0:
			p.salvage(c, engine.Permit{Untorn: true})
		default:
			p.refound(c, s.Placement(c.slot), s.Answers)
		}
	})
}

// Steady leaves out the slots of which an earlier survey, ended before this one began, gave
// another account. Nodes answer at different times, so one survey may add up losses that never
// overlapped, or miss the copies of a slot that moves. What every node says twice was all true
// at once, between the two. Resume and Recover must be given a steady survey.
func (s Survey) Steady(earlier Survey) Survey {
	before, now := earlier.bySlot(), s.bySlot()
	// An empty member gives no account, so only this shows that it may have had a copy meanwhile.
	restarted := func(id engine.NodeID) bool { return earlier.Answers[id].Incarnation != s.Answers[id].Incarnation }
	var changed slotset.Set
	for slot := range s.Slots.All() {
		was, is := copiesOf(slot, before), copiesOf(slot, now)
		if !slices.EqualFunc(was.all, is.all, sameCopy) || slices.ContainsFunc(slices.Concat(is.newest.Voters...), restarted) {
			changed.Add(slot)
		}
	}
	s.Slots = s.Slots.Without(changed)
	return s
}

// Unserved returns the slots that no node which has answered serves.
func (s Survey) Unserved() (slots slotset.Set) {
	s.plan(func(_ *Plan, c *copies) { slots.Add(c.slot) })
	return slots
}

// plan decides on each slot that nobody serves.
func (s Survey) plan(decide func(*Plan, *copies)) Plan {
	p, bySlot := Plan{Permits: map[engine.NodeID][]engine.Permit{}}, s.bySlot()
	for slot := range s.Slots.All() {
		if c := copiesOf(slot, bySlot); len(c.those(isServing)) == 0 {
			decide(&p, &c)
		}
	}
	return p
}

func (s Survey) bySlot() map[uint16][]replica {
	bySlot := map[uint16][]replica{}
	for _, id := range slices.Sorted(maps.Keys(s.Answers)) {
		answer := s.Answers[id]
		for _, h := range answer.Holdings {
			bySlot[h.Slot] = append(bySlot[h.Slot], replica{engine.Voter{ID: id, Incarnation: answer.Incarnation}, h, answer.Lacks})
		}
	}
	return bySlot
}

func (p *Plan) resume(c *copies, wary bool) {
	quorum := c.those(func(r replica) bool { return r.OnceTrusted && c.votes(r.ID) })
	p.Resumed.Add(c.slot)
	p.give(quorum, engine.Permit{Slot: c.slot, Kind: engine.Resume, Quorum: quorum, Ballot: c.newest.Ballot, Wary: wary})
}

// salvage merges every copy, so that the newest state of each register wins. Only
// the node with the newest header may do it, which gives the slot one owner.
func (p *Plan) salvage(c *copies, permit engine.Permit) {
	quorum := c.those(isHeld)
	quorum = quorum[:min(len(quorum), maxSalvagers)]
	if len(c.those(isWhole))+len(c.those(isTorn)) > 0 {
		p.Salvaged.Add(c.slot)
	} else { // They have only the header.
		p.Emptied.Add(c.slot)
	}
	permit.Slot, permit.Kind = c.slot, engine.Salvage
	permit.Quorum, permit.Ballot = quorum, c.newest.Ballot
	p.give(quorum[:1], permit)
}

func (p *Plan) refound(c *copies, members []engine.NodeID, answers map[engine.NodeID]Answer) {
	permit := engine.Permit{Slot: c.slot, Kind: engine.Refound, Epoch: leastRefoundEpoch}
	for _, r := range c.all {
		permit.Epoch = max(permit.Epoch, r.Promise+engine.SalvageLeap)
	}
	for _, id := range members {
		permit.Quorum = append(permit.Quorum, engine.Voter{ID: id, Incarnation: answers[id].Incarnation})
	}
	p.Emptied.Add(c.slot)
	p.give(permit.Quorum, permit)
}

func (p *Plan) give(to []engine.Voter, permit engine.Permit) {
	for _, v := range to {
		p.Permits[v.ID] = append(p.Permits[v.ID], permit)
	}
}

// replica is what one node knows of one slot.
type replica struct {
	engine.Voter
	engine.Holding
	lacks bool
}

func isHeld(r replica) bool        { return r.Held }
func isWhole(r replica) bool       { return r.Whole }
func isOnceTrusted(r replica) bool { return r.OnceTrusted }
func isServing(r replica) bool     { return r.Serving }

// sameCopy ignores the promise, which campaigns raise without changing what a node holds.
func sameCopy(a, b replica) bool {
	return a.Voter == b.Voter && a.Ballot == b.Ballot && a.Held == b.Held && a.Whole == b.Whole && a.Torn == b.Torn && a.OnceTrusted == b.OnceTrusted
}

func newestFirst(a, b replica) int {
	return cmp.Or(cmp.Compare(b.Ballot.Epoch, a.Ballot.Epoch), cmp.Compare(b.Ballot.Seq, a.Ballot.Seq))
}

// copies is what all nodes know of one slot, the newest header first.
type copies struct {
	slot   uint16
	all    []replica
	newest engine.Holding
}

func copiesOf(slot uint16, bySlot map[uint16][]replica) copies {
	c := copies{slot: slot, all: bySlot[slot]}
	slices.SortStableFunc(c.all, newestFirst)
	if len(c.all) > 0 {
		c.newest = c.all[0].Holding
	}
	for i := range c.all {
		if r := &c.all[i]; c.superseded(r) {
			r.OnceTrusted, r.Trusted, r.Whole = false, false, false
		} else if c.namingOf(r).Doubts(r.Incarnation, r.LastGrant, r.RanAs) {
			r.Trusted, r.InDoubt = false, true
		}
	}
	return c
}

// superseded reports whether the newest header names a copy of a node's disk in its place.
func (c *copies) superseded(r *replica) bool {
	return r.OnceTrusted && c.namingOf(r).Supersedes(r.Incarnation, r.Grant, r.RanAs)
}

func (c *copies) namingOf(r *replica) engine.Naming {
	for set, namings := range c.newest.Namings[:min(len(c.newest.Namings), len(c.newest.Voters))] {
		if i := slices.Index(c.newest.Voters[set], r.ID); i >= 0 && i < len(namings) {
			return namings[i]
		}
	}
	return engine.Naming{}
}

func (c *copies) those(match func(replica) bool) (voters []engine.Voter) {
	for _, r := range c.all {
		if match(r) {
			voters = append(voters, r.Voter)
		}
	}
	return voters
}

// most reports whether a majority of each of the newest header's sets match.
func (c *copies) most(match func(replica) bool) bool {
	for _, set := range c.newest.Voters {
		if !c.mostOf(set, match) {
			return false
		}
	}
	return len(c.newest.Voters) > 0
}

func (c *copies) mostOf(set []engine.NodeID, match func(replica) bool) bool {
	return 2*len(c.those(func(r replica) bool { return match(r) && slices.Contains(set, r.ID) })) > len(set)
}

// places returns the voters that match, for the newest header's note of absence.
func (c *copies) places(match func(replica) bool) (places engine.Places) {
	for _, v := range c.those(match) {
		if i := slices.Index(c.newest.Voters[0], v.ID); i >= 0 {
			places |= 1 << i
		}
	}
	return places
}

// ruledOut reports whether the newest header has such a note, and it rules out those that match.
func (c *copies) ruledOut(match func(replica) bool) bool {
	return len(c.newest.Voters) > 0 && !c.newest.Absence.Allows(c.places(match))
}

func (c *copies) votes(id engine.NodeID) bool {
	return slices.ContainsFunc(c.newest.Voters, func(set []engine.NodeID) bool { return slices.Contains(set, id) })
}
