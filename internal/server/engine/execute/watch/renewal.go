package watch

import (
	"time"

	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos"
)

// renewal renews all of a slot's standing watches with one confirm in each forward.MaxHold, and tells no one.
// If a majority does not answer in time, the watches are refused, and their forwarders read for themselves.
type renewal struct {
	slot    *Slot
	leader  *paxos.Leader
	barrier paxos.Barrier
	// askedAt is when the barrier was set.
	askedAt, due time.Duration
	// breaks is Router.Breaks as of the last look.
	breaks uint64
}

func (k *Keeper) keepRenewing(s *Slot) {
	if !s.renewing {
		s.renewing = true
		k.renewals.Push(renewal{slot: s, leader: s.Leader, askedAt: k.Clock.Now, due: k.Clock.Now + forward.MaxHold, breaks: k.Router.Breaks})
	}
}

func (k *Keeper) tickRenewals() {
	for renewals := &k.renewals; renewals.Len() > 0 && renewals.Nth(0).due <= k.Clock.Now; {
		v := renewals.Pop()
		if s := v.slot; s.Leader == v.leader && s.Leader.Serves() {
			if s.renewing = len(s.watches) > 0; s.renewing {
				renewals.Push(k.renew(s, v))
			}
		}
	}
}

func (k *Keeper) renew(s *Slot, v renewal) renewal {
	now := k.Clock.Now
	if s.Leader.Passed(v.barrier) {
		v.barrier, v.askedAt = s.Leader.Barrier(s.Leader.Seq()), now
	}
	if overdue := now-v.askedAt >= timing.AnswerWithin; overdue || v.breaks != k.Router.Breaks {
		k.wakeAllWhere(s, noTime, func(w *watch) bool { return w.Standing && (overdue || !k.Router.Awaited(w.From)) })
	}
	v.due, v.breaks = now+forward.MaxHold, k.Router.Breaks
	return v
}
