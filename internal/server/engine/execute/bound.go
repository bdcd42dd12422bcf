package execute

import (
	"github.com/regrid/regrid/internal/server/engine/execute/view"
	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/server/table"
)

// This file finds the leases to which keys are bound, and tells the other parts of their ends.

// leaseOf returns the key of the lease to which one of an operation's keys is bound, or "". It opens no register.
func (x *Executor) leaseOf(t *tenure, o *forward.Operation, key []byte) string {
	if sideOf(o) == onKeys {
		if b := x.bindingOf(t, key); b != nil {
			return string(view.LeaseKey(b))
		}
	}
	return ""
}

// bindingOf goes by the working copy, if there is one.
func (x *Executor) bindingOf(t *tenure, key []byte) *register.Binding {
	hash := table.HashOf(key)
	if o := x.working.pins.find(t, key, hash); o != nil {
		return o.register.Binding()
	}
	if o := x.working.places[hash%workingSetSize]; o != nil && o.is(t, key, hash) {
		return o.register.Binding()
	}
	if r := t.leader.Slot().Registers().Get(key); r.Live() {
		return register.BindingOf(r.Head())
	}
	return nil
}

// afterLease follows the proposal of a lease's end, which has ended its keys too.
func (x *Executor) afterLease(t *tenure, lease []byte) {
	x.tidier.LeaseEnded(&t.tidy)
	x.watches.LeaseEnded(&t.watches, lease)
}
