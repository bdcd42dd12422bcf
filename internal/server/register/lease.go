package register

import "github.com/regrid/regrid/internal/op"

// A lease is a register whose value is the holder, and whose expiry has a token:
// the version of the grant. Versions never repeat, so tokens only rise.

func (r *Register) leasedTo(token uint64) bool { return token != 0 && r.expiry.token == token }

func (r *Register) acquire(o *op.Op) (bool, op.Fault) {
	switch {
	case r.expiry.token != 0:
		return false, 0
	case r.present:
		return false, op.NotLease
	}
	r.touch()
	r.setValue(o.Value)
	r.expiry = leaseExpiry(r.version, o.Millis)
	return true, 0
}

func (r *Register) renew(o *op.Op) bool {
	if !r.leasedTo(o.Token) {
		return false
	}
	r.touch()
	// Even if it seems to add nothing, it is a new end: a member may know that less was left.
	r.expiry.left, r.expiry.sameEnd = max(r.expiry.left, leaseExpiry(o.Token, o.Millis).left), false
	r.expiry.unsure = false
	return true
}
