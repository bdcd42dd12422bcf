package rescue

import "github.com/regrid/regrid/internal/server/engine"

// This file has the operator's two choices for the slots that Recover leaves alone as torn.

func isTorn(r replica) bool { return r.Torn }

// RecoverTorn is Recover, but takes torn copies like any others.
func (s Survey) RecoverTorn() Plan { return s.recoverWith(true) }

// DiscardTorn drops the torn copies. Recover can then go on from the others, or from none.
func (s Survey) DiscardTorn() Plan {
	s.Slots = s.Recover().Torn
	return s.plan(func(p *Plan, c *copies) {
		p.Torn.Add(c.slot)
		for _, r := range c.all {
			if holder := []engine.Voter{r.Voter}; r.Torn {
				p.give(holder, engine.Permit{Slot: c.slot, Kind: engine.Discard, Quorum: holder, Ballot: r.Ballot, Epoch: r.Promise})
			}
		}
	})
}
