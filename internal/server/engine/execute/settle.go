package execute

import (
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/register"
)

// This file is for a slot whose majority needs a member that is behind, and so goes by single registers.

// unsettled reports whether an operation must wait until that member has more.
func (x *Executor) unsettled(t *tenure, o *forward.Operation) bool {
	return t.leader.Vouching() && x.awaitsVouch(t, o)
}

func (x *Executor) awaitsVouch(t *tenure, o *forward.Operation) bool {
	l, registers := t.leader, t.leader.Slot().Registers()
	if o.Kind == forward.Scan || o.OnPrefix() || op.BeginsCut(o.Op) {
		return !l.Swept()
	}
	r := registers.Get(o.Key)
	if l.Swept() { // Replies keep their order, so all would wait for the copy of a large register that had changed.
		return o.Kind.Writes() && registers.Parts(r).Bytes() > x.Limits.PageBytes && !l.Settle(o.Key)
	}
	dependsOnOthers := o.HasKeys() || t.book.Has(o.Key) || r.Live() && register.BindingOf(r.Head()) != nil
	return dependsOnOthers || !l.Settle(o.Key)
}
