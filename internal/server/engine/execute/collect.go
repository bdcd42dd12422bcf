package execute

import (
	"time"

	"github.com/regrid/regrid/internal/server/bundle"
	"github.com/regrid/regrid/internal/server/engine/execute/tidy"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/server/table"
)

// This file collects the registers that package tidy finds. Each is a change like any other.

// collector is the Executor as a tidy.Owner.
type collector struct{ *Executor }

func (x collector) Slot(id uint16) *tidy.Slot        { return &x.tenure(id).tidy }
func (x collector) Env(l *paxos.Leader) register.Env { return x.env(l) }
func (x collector) Seal()                            { x.sealAll() }
func (x collector) Memory() (used, limit int64)      { return x.memoryUse().Total, x.MemoryLimit }

func (x collector) UntilDue(s *paxos.Slot, r table.Record, env *register.Env) time.Duration {
	x.Stats.Looks++
	key, v := r.Key(), x.view(s)
	switch chore := string(key) == bundle.MarkKey || r.InlineUndo() != nil; {
	case chore && !x.chores.putOff:
		return 0
	case string(key) == bundle.MarkKey:
		return register.Never
	}
	if x.Ledger != nil && r.Receipts() > 0 {
		env = new(*env)
		x.heedPrefix(env, s, key)
	}
	return min(register.Due(v.Stored(key, r), *env), v.UntilUnbound(r, env))
}

func (x collector) Collect(l *paxos.Leader, key []byte) (needed quorum.Bases, done bool) {
	t := x.tenure(l.Slot().ID())
	if string(key) == bundle.MarkKey {
		x.removeMark(t, key)
		return quorum.Bases{}, true
	}
	if x.awaitsFirmLease(t, key) {
		return quorum.Bases{}, true
	}
	o := x.openKey(t, key)
	if t.leader.Slot().Registers().Get(key).InlineUndo() != nil && !t.book.Has(key) {
		o.register.Renew()
	}
	if o.register.Tidy(); o.pinned { // Its end may rest on a lease's, so that is proposed first, and its removal in a later lap.
		return quorum.Bases{}, true
	}
	remains, empty := o.register.Removable()
	if !empty || t.book.Has(key) {
		x.seal(o)
		return quorum.Bases{}, true
	}
	endsLease := o.register.EndedLease()
	x.working.free(o)
	left := quorum.Bases{Version: remains.Version, Horizon: remains.Horizon, Fence: remains.Fence, Ended: remains.Ended}
	x.scans.SetAsideRemoved(&t.cuts, key)
	if !t.leader.Remove(key, left) {
		return left, false
	}
	t.tidy.Removed()
	t.firmFrom = t.leader.Seq()
	if endsLease {
		x.afterLease(t, key)
	}
	x.watches.Changed(&t.watches, key)
	return quorum.Bases{}, true
}

// removeMark removes the slot's mark, once no takeover can find an undo that needs it.
func (x collector) removeMark(t *tenure, key []byte) {
	unneeded := t.book == nil && !t.leader.Slot().Registers().HasInlineUndos() && t.leader.ChosenThrough(t.firmFrom)
	if unneeded && t.leader.Remove(key, quorum.Bases{}) {
		t.tidy.Removed()
	}
}
