package register

import (
	"slices"

	"github.com/regrid/regrid/internal/op"
)

// importGap is how far the slot's base version must be above a register's for an import to be
// taken as the cause. Such a register jumps to the base at its next change, and so skips the
// versions that it had after it was exported.
const importGap = 1 << 31

// restore gives the register its exported version, or else the next that it has never had
// and at least o.Max. It leaves a held lease alone, whose holder may be relying on it.
func (r *Register) restore(o *op.Op) (bool, op.Fault) {
	if r.expiry.token != 0 {
		return false, 0
	}
	if o.Type == op.String {
		r.set(o)
	} else if applied, fault := r.setMembers(o); !applied {
		return false, fault
	}
	if r.version > o.Version {
		r.version = max(r.version, uint64(o.Max))
	}
	r.version = max(r.version, o.Version)
	if o.Token != 0 && r.present {
		r.grant(o.Token, o.Millis)
	}
	return true, 0
}

// raiseFloor makes an absent register look as if it was deleted at the given version, and had
// dropped receipts up to the given time. Removing its record then raises the slot's bases,
// which hold for every key. So this way cannot serve for a prefix.
func (r *Register) raiseFloor(o *op.Op) bool {
	if !r.mayRaiseFloor(o) || len(o.Value) > 0 {
		return false
	}
	r.version = max(r.version, r.env.BaseVersion)
	if o.Version > r.version {
		r.version, r.changed = o.Version, true
	}
	if horizon := max(o.Millis, 0) * 1000; horizon > max(r.receipts.horizon, r.env.BaseHorizon) {
		r.receipts.horizon, r.changed = horizon, true
	}
	return true
}

// mayRaiseFloor refuses a time in the future, since that would shut out new ids.
func (r *Register) mayRaiseFloor(o *op.Op) bool {
	return !r.present && !r.damaged && o.Millis <= r.env.earliest()/1000
}

// ApproveFloor returns the reply to an op.RaiseFloor that the caller carries out in the slot's header, or nil if it must not.
func (r *Register) ApproveFloor(o *op.Op) (reply []byte) {
	if !r.mayRaiseFloor(o) || len(o.Value) > 0 && r.env.OldExpiries {
		return nil
	}
	return op.AppendInt(op.AppendBool(op.AppendArray(nil, 2), true), int64(max(r.stamp(), o.Version)))
}

// precedesImport reports whether an id may have run on any key of its operation, before a prefix of that key was imported.
func (r *Register) precedesImport(id op.ID) bool {
	return id.Time <= r.env.PrefixHorizon ||
		r.group != nil && slices.ContainsFunc(r.group.members, func(m member) bool { return id.Time <= m.env.PrefixHorizon })
}

// AppendSmallDump appends the reply to REG.DUMP if the head alone gives it, and
// otherwise nil.
func AppendSmallDump(reply []byte, s Stored, env Env) []byte {
	var h head
	if !h.read(&s, &env) || h.chain.size > 0 || h.kind != op.String || h.expired() {
		return op.AppendNil(reply)
	}
	c := content{version: h.version, present: h.present, expiry: h.expiry, binding: h.binding}
	return c.appendDump(reply, h.inline, &env)
}

func (c *content) appendDump(reply, value []byte, env *Env) []byte {
	if !c.present {
		return op.AppendNil(reply)
	}
	items := 5
	if c.binding != nil {
		items += 3
	} else if c.kind != op.String {
		items++
	}
	reply = op.AppendText(op.AppendInt(op.AppendArray(reply, items), int64(c.version)), op.Bulk, value)
	reply = op.AppendInt(reply, c.expiry.millisLeft())
	reply = op.AppendInt(reply, c.expiry.backupMillis(env))
	if reply = op.AppendInt(reply, int64(c.expiry.token)); items > 5 {
		reply = op.AppendText(reply, op.Bulk, c.kind.String())
	}
	if b := c.binding; b != nil {
		reply = op.AppendInt(op.AppendText(reply, op.Bulk, b.Lease), int64(b.Token))
	}
	return reply
}
