package register

import "github.com/regrid/regrid/internal/op"

// A lease is a register whose value is the holder, and whose expiry has a token:
// the version of the grant. Versions never repeat, so tokens only rise.

func (r *Register) leasedTo(token uint64) bool { return token != 0 && r.expiry.token == token }

// notHeld is a refusal, and so undoes its transaction or script. It is no op.Fault, since release 7 must be able to read it in a receipt.
const notHeld = "ERR the lease is not held with that token, so nothing was changed (NOTHELD)"

func (r *Register) checkLease(o *op.Op, reply []byte) []byte {
	if !r.leasedTo(o.Token) {
		return op.AppendText(reply, op.Error, notHeld)
	}
	return op.AppendOK(reply)
}

func (r *Register) acquire(o *op.Op) (bool, op.Fault) {
	switch {
	case r.expiry.token != 0:
		return false, 0
	case r.present:
		return false, op.NotLease
	}
	r.touch()
	r.setValue(o.Value)
	r.grant(r.version, o.Millis)
	r.env.Turns.Granted(r.key, r.env.Now)
	return true, 0
}

func (r *Register) renew(o *op.Op) bool {
	if !r.leasedTo(o.Token) {
		return false
	}
	r.touch()
	r.expiry.prolong(leaseMicros(o.Millis), &r.env)
	return true
}

func (r *Register) grant(token uint64, millis int64) {
	r.expiry = expiry{set: true, token: token, left: leaseMicros(millis)}
	r.expiry.begin(&r.env)
}

// prolong begins a new term even if that seems to add nothing, since a member may know that less was left.
// An earlier term that seems longer is then kept beside it, unless its age is known.
func (e *expiry) prolong(micros int64, env *Env) {
	length, prior := micros, term{}
	for _, t := range [...]term{e.prior, e.term} {
		if !t.isSet() {
			continue
		}
		if left, age := t.left(env); left > micros && !age.Exact && !prior.isSet() {
			prior = t
		} else {
			length = max(length, left)
		}
	}
	e.left = max(e.left, micros)
	if e.begin(env); prior.isSet() && e.term.isSet() {
		e.term.length, e.prior = length, prior
	}
}
