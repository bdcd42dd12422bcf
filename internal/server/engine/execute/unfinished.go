package execute

import (
	"time"

	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/server/table"
)

// This file is for operations that a register has left unfinished. Each stays first in its keys' queues, and is run
// again at its turns. A node runs one long script at a time, since that may take ten times the memory of another.

// leastProgress is the work from which an unfinished operation is taken to have advanced, and not merely to be waiting.
const leastProgress = 100 * time.Microsecond

// progress is how far a run has brought an operation.
type progress uint8

const (
	finished progress = iota
	unfinished
	// outgrown is unfinished, and needs a register.Long.
	outgrown
)

func progressOf(reg *register.Register) progress {
	if reg.Outgrown() {
		return outgrown
	}
	return unfinished
}

// takeProgress returns that of the operation that has just run.
func (b *backlog) takeProgress() (p progress) {
	p, b.progress = b.progress, finished
	return p
}

// awaitsLong reports whether an operation must wait for another long script. If not, it has the node's turn.
func (x *Executor) awaitsLong(d *deferral) bool {
	if !d.outgrown || d.long != nil {
		return false
	}
	if x.Clock.Now < x.backlog.longAgainAt || !x.Reservations.long.CompareAndSwap(false, true) {
		return true
	}
	d.long = new(register.Long)
	return false
}

// endLong leaves the node's turn to the other shards, for as long as they may take to look.
func (x *Executor) endLong(d *deferral) {
	if d.long != nil {
		d.long.Stop()
		d.long, x.backlog.longAgainAt = nil, x.Clock.Now+timing.BusyTick
		x.Reservations.long.Store(false)
	}
}

// finder is the register.Finder of the operation that is running.
type finder struct {
	*Executor
	tenure    *tenure
	operation *forward.Operation
	key       []byte
}

// Find leaves it to the register to follow a lease, since the script may have ended that, and may yet be undone.
func (f *finder) Find(key []byte) *register.Register {
	t, p := f.tenure, &f.working.pins
	f.key = append(append(f.key[:0], forward.UserSpace), key...)
	if o := p.find(t, f.key, table.HashOf(f.key)); o != nil && o.register.Grouped() {
		return &o.register
	}
	if f.mustAwait(f.key) {
		return nil
	}
	o := f.pin(t, f.key)
	if f.operation.Kind.Writes() && f.onlyDeletes(t) && !o.firm() { // as in awaitsFirmKeys
		return nil
	}
	p.needed, p.found = append(p.needed, o), append(p.found, o)
	if f.attachLease(o); o.lease != nil {
		p.needed = append(p.needed, o.lease)
	}
	if g := f.backlog.guard; g != nil && g.long != nil && t.deferred[string(f.key)] == nil { // Any change would make it start over.
		f.enter(g.long, f.key)
	}
	return &o.register
}

// mustAwait makes the checks that an operation's own keys have passed before it ran.
func (f *finder) mustAwait(key []byte) bool {
	t, probe := f.tenure, *f.operation
	if probe.Key = key; f.awaitsAge(t, &probe) {
		f.Dater.AskAbout(t.leader.Slot())
		return true
	}
	if q, g := t.deferred[string(key)], f.backlog.guard; q != nil && (*q.Nth(0)).long != nil && (g == nil || g.long == nil) {
		return true // It is a long script's.
	}
	return f.unsettled(t, &probe)
}
