package rescue

import (
	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
)

// This file has the operator's choices for the slots that have a torn copy.

func isTorn(r replica) bool { return r.Torn }

// UnlessTorn leaves a slot alone if it has a torn copy, and a majority only with disks that may have lost something.
// A sound majority has all that the torn copy lacks, but those disks may lack it too.
func (s Survey) UnlessTorn(decide func(Survey) Plan) Plan {
	atRisk, torn := s.atRisk()
	s.Slots = s.Slots.Without(torn)
	plan := decide(s)
	plan.Torn.AddAll(torn)
	for _, permits := range plan.Permits {
		for i := range permits {
			permits[i].Untorn = permits[i].Untorn || atRisk.Has(permits[i].Slot)
		}
	}
	return plan
}

// atRisk returns the slots that only ResumeAtRisk resumes for want of a sound majority, and those of them in which it would count on a torn copy.
func (s Survey) atRisk() (all, torn slotset.Set) {
	s.plan(func(_ *Plan, c *copies) {
		counts := isTorn
		switch remedy := s.remedy(c); {
		case remedy == ResumeDamaged:
		case remedy == ResumeInDoubt && !s.bypassed(c):
			counts = func(r replica) bool { return r.Torn && c.votes(r.ID) }
		default:
			return
		}
		if all.Add(c.slot); len(c.those(counts)) > 0 {
			torn.Add(c.slot)
		}
	})
	return all, torn
}

// EvenIfTorn goes on with the slots that UnlessTorn leaves alone, and lists them.
func (s Survey) EvenIfTorn(decide func(Survey) Plan) Plan {
	_, torn := s.atRisk()
	plan := decide(s)
	plan.Torn.AddAll(torn)
	return plan
}

// RecoverTorn is Recover, but takes torn copies like any others.
func (s Survey) RecoverTorn() Plan { return s.recoverWith(true) }

// DiscardTorn drops the torn copies. Recover can then go on from the others, or from none. Like Recover, it does nothing while a node is silent.
func (s Survey) DiscardTorn() Plan {
	if len(s.Silent) > 0 {
		return Plan{}
	}
	s.Slots = s.UnlessTorn(Survey.Recover).Torn
	return s.plan(func(p *Plan, c *copies) {
		p.Torn.Add(c.slot)
		for _, r := range c.all {
			if holder := []engine.Voter{r.Voter}; r.Torn {
				p.give(holder, engine.Permit{Slot: c.slot, Kind: engine.Discard, Quorum: holder, Ballot: r.Ballot, Epoch: r.Promise})
			}
		}
	})
}
