package execute

import (
	"time"

	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos"
)

// vigil renews all of a slot's standing watches with one confirm in each forward.MaxHold, and tells no one.
// If a majority does not answer in time, the watches are refused, and their forwarders read for themselves.
type vigil struct {
	leader  *paxos.Leader
	barrier paxos.Barrier
	// askedAt is when the barrier was set.
	askedAt, due time.Duration
	// breaks is Router.Breaks as of the last look.
	breaks uint64
}

func (x *Executor) keepVigil(t *tenure) {
	if !t.vigilant {
		t.vigilant = true
		x.watches.vigils.Push(vigil{leader: t.leader, askedAt: x.Clock.Now, due: x.Clock.Now + forward.MaxHold, breaks: x.Router.Breaks})
	}
}

func (x *Executor) tickVigils() {
	for vigils := &x.watches.vigils; vigils.Len() > 0 && vigils.Nth(0).due <= x.Clock.Now; {
		v := vigils.Pop()
		if t := x.tenure(v.leader.Slot().ID()); t.leader == v.leader && t.leader.Serves() {
			if t.vigilant = len(t.watches) > 0; t.vigilant {
				vigils.Push(x.renew(t, v))
			}
		}
	}
}

func (x *Executor) renew(t *tenure, v vigil) vigil {
	now := x.Clock.Now
	if t.leader.Passed(v.barrier) {
		v.barrier, v.askedAt = t.leader.Barrier(t.leader.Seq()), now
	}
	if overdue := now-v.askedAt >= timing.AnswerWithin; overdue || v.breaks != x.Router.Breaks {
		x.wakeAllWhere(t, noTime, func(w *watch) bool { return w.Standing && (overdue || !x.Router.Awaited(w.From)) })
	}
	v.due, v.breaks = now+forward.MaxHold, x.Router.Breaks
	return v
}
