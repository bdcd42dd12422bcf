package register

import (
	"encoding/binary"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/wire"
)

// A key may be bound to a lease of its slot, and is then present only while that has the same token. The
// lease knows nothing of it, so a renewal or an end writes one register, however many keys are bound.

// Binding names a lease. It never changes.
type Binding struct {
	// Lease is a key without its space.
	Lease string
	Token uint64
	// held is the lease's working copy.
	held *Register
}

func (b *Binding) append(dst []byte) []byte {
	return binary.AppendUvarint(wire.AppendBytes(dst, []byte(b.Lease)), b.Token)
}

func readBinding(r *wire.Reader) *Binding {
	return &Binding{Lease: string(r.Bytes()), Token: r.Uvarint()}
}

// MayBeBound is false if an encoded head surely has no binding, since its further flags take one byte.
func MayBeBound(head []byte) bool {
	return len(head) > 1 && head[0]&hasMore == hasMore && head[1] >= 0x80
}

// BindingOf returns that of an encoded head, or nil.
func BindingOf(encoded []byte) *Binding {
	if !MayBeBound(encoded) {
		return nil
	}
	var h head
	h.readStored(&h.body, encoded)
	return h.binding
}

// Lasts returns the time until the lease ends, given its state. That is zero if it has.
func (b *Binding) Lasts(lease Stored, env Env) time.Duration {
	var h head
	if !h.read(&lease, &env) || h.expiry.token != b.Token {
		return 0
	}
	return h.expiry.until()
}

// Binding returns nil unless the key is bound. Its caller must then call Attach before anything else.
func (r *Register) Binding() *Binding { return r.binding }

// Attach gives a bound key the working copy of its lease, which must stay open for as long as the key does.
func (r *Register) Attach(lease *Register) { r.binding.held = lease }

// FollowLease deletes a bound key whose lease has ended.
func (r *Register) FollowLease() {
	if b := r.binding; b != nil && !b.held.leasedTo(b.Token) {
		r.remove()
	}
}

// EndedLease reports whether the stored state has a lease that the working copy has not.
func (r *Register) EndedLease() bool { return r.sealedToken != 0 && r.sealedToken != r.expiry.token }

// An EndGuard is asked about each lease that an operation has ended. If it objects, the operation is undone and leaves no receipt.
type EndGuard interface{ MayEnd(lease []byte) bool }

const endsTooSoon = "TRYAGAIN earlier commands on the lease's bound keys have yet to run"

// GuardEnds holds for the operations that the register leads, until it is called with nil.
func (r *Register) GuardEnds(guard EndGuard) { r.endGuard = guard }

// askGuard is for a key that an operation has just led from before to its present content.
func (r *Register) askGuard(key *Register, before *content) {
	if token := before.expiry.token; r.endGuard != nil && token != 0 && token != key.expiry.token && !r.endGuard.MayEnd(key.key) {
		r.undated = endsTooSoon
	}
}

// tie returns the lease that a write depends on, or nil if that is not held. A Restore may also name a key
// that is bound to it, so that a copy of that key is bound too, and the token that a restored lease was exported with.
func (r *Register) tie(o *op.Op) *Register {
	lease := r.at(o.LeaseAt)
	if lease != nil && lease.binding != nil && o.Code == op.Restore {
		lease = lease.binding.held
	}
	if lease != nil && (lease.leasedTo(o.LeaseToken) || o.Code == op.Restore && o.LeaseToken != 0 && o.LeaseToken == lease.expiry.exported) {
		return lease
	}
	return nil
}

// performTied is perform for an operation that depends on a lease.
func (r *Register) performTied(o *op.Op, out *outcome) {
	binds := o.Tie == op.Bound
	switch lease := r.tie(o); {
	case binds && (o.Code != op.Set && o.Code != op.Restore || o.Token != 0):
		out.fault = op.Malformed
	case lease == nil:
		if o.Code == op.Add && r.parseNumber() {
			out.sum = r.number
		}
	case binds && len(lease.key) > op.MaxBoundLease:
		out.fault = op.LeaseKeyTooLong
	default:
		if r.perform(o, out); binds && out.applied && r.present && o.GivesValue() {
			r.binding = &Binding{string(lease.key), lease.expiry.token, lease}
		}
	}
}
