package cluster

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/rescue"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
)

// This file makes one `regrid resume` enough. A later header voids a permit, also one that only a failed campaign has stored.
// The operator's word is about incarnations, which stay as sound as they were. So it is good for new permits.

// renewFor is how long that goes on after a slot has last found an owner.
const renewFor = 30 * time.Second

// standingWord is the last resumption that this node was asked for.
type standingWord struct {
	Resumption
	// vouched are the incarnations that answered then.
	vouched map[engine.NodeID]uint64
	// waiting are the slots that have not been seen served since, and atRisk those for which the operator has accepted a loss.
	waiting, atRisk slotset.Set
	progressAt      time.Time
}

func newStandingWord(word Resumption, survey rescue.Survey, slots slotset.Set, done Recovery) *standingWord {
	w := &standingWord{Resumption: word, vouched: map[engine.NodeID]uint64{}, waiting: slots, progressAt: time.Now()}
	for id, answer := range survey.Answers {
		w.vouched[id] = answer.Incarnation
	}
	for _, k := range done.Cases {
		if k.Remedy == rescue.ResumeInDoubt {
			w.atRisk.AddAll(k.Slots.Without(done.Resumed.Complement()))
		}
	}
	return w
}

// renewPermits gives new ones once slots have stopped finding owners.
func (a *Agent) renewPermits(ctx context.Context) {
	w := a.word.Load()
	if w == nil {
		return
	}
	if w.waiting.IsZero() || time.Since(w.progressAt) > renewFor {
		a.word.CompareAndSwap(w, nil)
		return
	}
	first, err := a.inspectVouched(ctx, w)
	if err != nil {
		return
	}
	if left := first.Unserved(); left.Len() < w.waiting.Len() {
		w.waiting, w.progressAt = left, time.Now()
	} else if second, err := a.inspectVouched(ctx, w); err == nil {
		a.carryOut(ctx, w.plan(second.Steady(first)))
	}
}

// inspectVouched counts every other incarnation as silent: its disk may have been put back since.
func (a *Agent) inspectVouched(ctx context.Context, w *standingWord) (rescue.Survey, error) {
	answers := inspectCall.multicast(ctx, a, slices.Collect(maps.Keys(w.vouched)), inspectTimeout, w.waiting)
	maps.DeleteFunc(answers, func(id engine.NodeID, answer inspection) bool { return answer.Incarnation != w.vouched[id] })
	return sumUp(ctx, a.file.Record(), w.waiting, answers)
}

// plan assumes no more than the operator has been told of. So it salvages nothing, and counts no new doubt.
func (w *standingWord) plan(s rescue.Survey) rescue.Plan {
	risky := s
	risky.Slots, s.Slots = s.Slots.Without(w.atRisk.Complement()), s.Slots.Without(w.atRisk)
	plan := rescue.Plan{Permits: map[engine.NodeID][]engine.Permit{}}
	for _, part := range []rescue.Plan{s.Resume(), w.Resumption.plan(risky)} {
		for id, permits := range part.Permits {
			plan.Permits[id] = append(plan.Permits[id], slices.DeleteFunc(permits, func(p engine.Permit) bool { return p.Kind != engine.Resume })...)
		}
	}
	return plan
}
