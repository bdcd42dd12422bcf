// Package view reads a slot's sealed states without opening them: as they are, or as they were at an earlier moment.
package view

import (
	"time"

	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/server/table"
)

// View is one slot at one moment. It does not show what an open register has yet to seal.
type View struct {
	Slot *paxos.Slot
	// Past is nil for the present.
	Past *Past
}

// Past is how an earlier moment differs from the present.
type Past struct {
	// Date is the slot's as of that moment.
	Date time.Duration
	// Aside has the states that have been replaced since, and a tombstone for a key that was absent.
	Aside table.Slot
}

// Hides reports whether the view has another state for a key than the slot.
func (v View) Hides(key []byte) bool { return v.Past != nil && v.Past.Aside.Get(key) != nil }

// Record returns a key's state in the view, or nil.
func (v View) Record(key []byte) table.Record {
	if v.Hides(key) {
		return v.Past.Aside.Get(key)
	}
	return v.Slot.Registers().Get(key)
}

// Stored returns one of the view's records as package register takes it.
func (v View) Stored(key []byte, r table.Record) register.Stored {
	stored := register.Stored{Key: key[1:]}
	if !r.Live() {
		return stored
	}
	then, now := r.When(), v.Slot.When()
	stored.Head, stored.Parts = r.Head(), v.Slot.Registers().Parts(r)
	stored.FirstBallot = r.FirstBallot()
	stored.Age = now.Stored - then.Stored
	stored.AgeLost = !then.Exact && r.Timed()
	stored.Served = time.Duration(max(int32(now.Served-then.Served), 0)) * paxos.ServedStepMillis * time.Millisecond
	if v.Past != nil {
		stored.Age = max(v.Past.Date-then.Stored, 0)
	}
	return stored
}

// LifeOf is table.Table's.
func LifeOf(key, head []byte) table.Life {
	switch {
	case key[0] != forward.UserSpace || !register.IsKey(head):
		return table.NoKey
	case register.Timed(head) || register.MayBeBound(head):
		return table.Mortal
	}
	return table.Lasting
}

// Shows reports whether one of the view's records is a key that is present, or of which nobody can tell.
func (v View) Shows(r table.Record, env *register.Env) bool {
	if life := r.Life(); life != table.Mortal {
		return life == table.Lasting
	}
	return register.Present(v.Stored(r.Key(), r), *env) && v.UntilUnbound(r, env) > 0 || register.Malformed(r.Head())
}

// UntilUnbound returns the time until a record's lease ends. That is zero if it has, and register.Never if there is none.
func (v View) UntilUnbound(r table.Record, env *register.Env) time.Duration {
	if b := register.BindingOf(r.Head()); b != nil {
		return v.LeaseLasts(b, env)
	}
	return register.Never
}

// LeaseLasts is UntilUnbound for a binding.
func (v View) LeaseLasts(b *register.Binding, env *register.Env) time.Duration {
	lease := LeaseKey(b)
	return b.Lasts(v.Stored(lease, v.Record(lease)), *env)
}

// LeaseKey returns the key, with its space, of the lease that a binding names.
func LeaseKey(b *register.Binding) []byte { return append([]byte{forward.UserSpace}, b.Lease...) }
