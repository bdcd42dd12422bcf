package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/rescue"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
)

// This file stands in for the calls between agents. What they decide is real.

// confirmEvery is how often an agent looks for slots that await a permit.
const confirmEvery = 500 * time.Millisecond

// confirmSlots is a node's own part, for as long as it runs.
func (p *process) confirmSlots() {
	if p.dead {
		return
	}
	p.after(confirmEvery, p.confirmSlots)
	if waiting := p.core.AwaitingPermit(); len(waiting) > 0 && !p.paused {
		p.inspect(waiting, func(s rescue.Survey) { p.allow(s.Confirm().Permits[p.id]) })
	}
}

// orderResume is run only by an operator whose word is true.
func (m *machine) orderResume() {
	if m.process != nil && m.hiddenHarms(0) == 0 {
		m.vouchedUntil = m.now + 3*m.longestCall()
		m.process.order("resume", rescue.Survey.Resume)
	}
}

// orderRecover may be run at any moment, and must then leave every slot with a majority alone.
func (m *machine) orderRecover() {
	if m.process == nil {
		return
	}
	needless := !m.overwhelmed
	m.process.order("recover", func(s rescue.Survey) rescue.Plan {
		plan, intact := s.Recover(), needless && !m.overwhelmed
		if intact && plan.Salvaged.Len()+plan.Emptied.Len()+plan.Torn.Len() > 0 {
			m.failf("%w: with a majority intact, recover salvages {%v}, empties {%v} and finds {%v} torn", ErrUnsafe, plan.Salvaged, plan.Emptied, plan.Torn)
		}
		plan = s.UnlessTorn(rescue.Survey.Recover) // which also names a torn copy beside a doubt, though that may be unfounded
		if p := m.process; p != nil && !plan.Torn.IsZero() && !intact {
			p.order("recover --torn drop", rescue.Survey.DiscardTorn)
			p.after(4*m.longestCall(), m.orderRecover)
		}
		return plan
	})
}

// order runs one of the operator's commands through this node.
func (p *process) order(name string, decide func(rescue.Survey) rescue.Plan) {
	p.inspect(p.allSlots(), func(first rescue.Survey) {
		p.inspect(p.allSlots(), func(second rescue.Survey) {
			plan := decide(second.Steady(first))
			p.logf("%s at %v, without %v: resumed {%v}, salvaged {%v}, emptied {%v}",
				name, p, second.Silent, plan.Resumed, plan.Salvaged, plan.Emptied)
			for _, id := range slices.Sorted(maps.Keys(plan.Permits)) {
				p.call(id, func(q *process) { q.allow(plan.Permits[id]) })
			}
		})
	})
}

func (p *process) allow(permits []engine.Permit) {
	for _, permit := range permits {
		p.input(func() { p.core.Allow(permit) })
	}
}

// inspect asks every node of the cluster about some slots. Each answers in its own time.
func (p *process) inspect(slots []uint16, done func(rescue.Survey)) {
	survey := rescue.Survey{Slots: slotset.Of(slots...), Answers: map[engine.NodeID]rescue.Answer{}, Replicas: p.believedReplicas(), Placement: p.placement.of}
	listed := p.listed()
	survey.Successors = maps.Clone(p.successors)
	for _, id := range listed {
		p.call(id, func(q *process) {
			var answer rescue.Answer
			answer.Add(q.core, slots)
			survey.Answers[id] = answer
		})
	}
	p.after(p.longestCall()+time.Microsecond, func() {
		survey.Silent = slices.DeleteFunc(listed, func(id engine.NodeID) bool { return survey.Answers[id].Incarnation != 0 })
		if !p.dead {
			done(survey)
		}
	})
}

func (w *world) longestCall() time.Duration { return 20 * (w.profile.latency + w.profile.syncTime) }

// call reaches some process with that id a little later, if any is in reach then.
func (p *process) call(id engine.NodeID, do func(*process)) {
	p.after(p.between(p.profile.latency, p.longestCall()), func() {
		reached := slices.DeleteFunc(p.running(), func(q *process) bool {
			return q.id != id || q.paused || id == p.id && q != p || p.net.blocked(p, q) || p.net.blocked(q, p)
		})
		if len(reached) > 0 {
			do(pick(p.rng, reached...))
		}
	})
}

// listed returns the nodes that the cluster map has, but for those declared lost.
func (w *world) listed() []engine.NodeID {
	return slices.DeleteFunc(slices.Concat(w.ids, w.out, w.gone), func(id engine.NodeID) bool { return slices.Contains(w.declared, id) })
}

func (w *world) allSlots() (slots []uint16) {
	for slot := range uint16(w.profile.slots) {
		slots = append(slots, slot)
	}
	return slots
}
