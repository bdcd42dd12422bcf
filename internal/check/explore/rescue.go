package explore

import (
	"errors"
	"fmt"

	"github.com/regrid/regrid/internal/server/cluster/rescue"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

var theSlot = slotset.Of(0)

// plan has each node's permit. One may arrive however late, and at a copy of the node too.
type plan struct {
	number  uint32
	permits map[quorum.NodeID][]paxos.Permit
}

func (p *plan) permitFor(id quorum.NodeID) *paxos.Permit {
	if p == nil || len(p.permits[id]) == 0 {
		return nil
	}
	return &p.permits[id][0]
}

// recoverOrDiscard takes the next step of `recover --torn drop`.
func recoverOrDiscard(s rescue.Survey) rescue.Plan {
	if plan := s.UnlessTorn(rescue.Survey.Recover); plan.Torn.IsZero() {
		return plan
	}
	return s.DiscardTorn()
}

// rescue surveys some machines, all at one moment, and has the real rules decide.
func (w *world) rescue(decide func(rescue.Survey) rescue.Plan, answering machineSet) {
	survey := rescue.Survey{Slots: theSlot, Answers: map[quorum.NodeID]rescue.Answer{}, Vacated: w.vacated.ids(), Replicas: w.lib.bounds.replicas()}
	survey.Placement = func(uint16) []quorum.NodeID { return w.placement.ids() }
	silent, holders := w.listed(answering), map[quorum.NodeID]*local{}
	for m := range answering.all {
		l := w.machines[m]
		answer := rescue.Answer{Incarnation: l.incarnation}
		if l.holding.Voters != nil {
			answer.Holdings = []paxos.Holding{l.holding}
		}
		survey.Answers[l.id], holders[l.id] = answer, l
		silent &^= 1 << (l.id - 1)
	}
	survey.Silent, survey.Successors = silent.ids(), w.successors.byID()
	decided := decide(survey)
	if len(decided.Permits) == 0 {
		w.futile = true
		return
	}
	w.giveUpReplaced(survey)
	w.plan = w.lib.plans.get(fmt.Sprint(decided.Permits), func() *plan { return &plan{w.lib.numbers.Add(1), decided.Permits} })
	if decided.Doubted.Len() > 0 && w.mostInDoubt() {
		w.forgive(holders)
	}
	if decided.Resumed.Len() > 0 {
		return
	}
	if w.bad() <= w.minority() {
		w.fault = errors.New("a slot is salvaged although a majority of its disks is intact")
	}
	w.forgive(holders)
	for m := range answering.all {
		if permit := w.plan.permitFor(w.machines[m].id); permit != nil && permit.Kind >= paxos.Refound {
			w.tell(m, input{kind: inAllow, permit: permit})
		}
	}
}
