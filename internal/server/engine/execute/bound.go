package execute

import (
	"maps"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/server/table"
)

// This file has the backlog, scans, tidying and watches heed the leases to which keys are bound.

// untilUnbound returns the time until a record's lease ends. That is zero if it has, and Never if there is none.
func (x *Executor) untilUnbound(v view, r table.Record, env *register.Env) time.Duration {
	if b := register.BindingOf(r.Head()); b != nil {
		return x.leaseLasts(v, b, env)
	}
	return register.Never
}

func (x *Executor) leaseLasts(v view, b *register.Binding, env *register.Env) time.Duration {
	lease := leaseKey(b)
	return b.Lasts(x.storedIn(v, lease, v.record(lease)), *env)
}

// leaseOf returns the key of the lease to which one of an operation's keys is bound, or "". It opens no register.
func (x *Executor) leaseOf(t *tenure, o *forward.Operation, key []byte) string {
	if sideOf(o) == onKeys {
		if b := x.bindingOf(t, key); b != nil {
			return string(leaseKey(b))
		}
	}
	return ""
}

// bindingOf goes by the working copy, if there is one.
func (x *Executor) bindingOf(t *tenure, key []byte) *register.Binding {
	hash := table.HashOf(key)
	if o := x.bench.pins.find(t, key, hash); o != nil {
		return o.register.Binding()
	}
	if o := x.bench.places[hash%workbenchSize]; o != nil && o.is(t, key, hash) {
		return o.register.Binding()
	}
	if r := t.leader.Slot().Registers().Get(key); r.Live() {
		return register.BindingOf(r.Head())
	}
	return nil
}

// boundWatches counts a slot's watches on bound keys, by the lease's key and then their own.
type boundWatches map[string]map[string]int

func (b *boundWatches) add(w *watch) {
	if *b == nil {
		*b = boundWatches{}
	}
	if (*b)[w.lease] == nil {
		(*b)[w.lease] = map[string]int{}
	}
	(*b)[w.lease][string(w.Key)]++
}

func (b boundWatches) remove(w *watch) {
	keys := b[w.lease]
	if keys[string(w.Key)]--; keys[string(w.Key)] == 0 {
		delete(keys, string(w.Key))
	}
	if len(keys) == 0 {
		delete(b, w.lease)
	}
}

// afterLease follows the proposal of a lease's end, which has ended its keys too.
func (x *Executor) afterLease(t *tenure, lease []byte) {
	if x.tidyAfter(t, 0); t.tracking != nil {
		x.ringBound(t, lease)
	}
	if keys := t.boundWatches[string(lease[1:])]; keys != nil {
		for _, key := range slices.Sorted(maps.Keys(keys)) { // in an order that can be replayed
			x.wakeWhere(t, key, timeToHold, always)
		}
	}
}
