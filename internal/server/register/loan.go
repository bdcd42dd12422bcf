package register

import (
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/pool"
	"github.com/regrid/regrid/internal/server/table"
)

// This file answers the read of a large value without copying that. See journal/large-values.md.

// ApplyLending is Apply for a read. If it returns a loan, the reply ends with an empty text, in whose place belong the loan's bytes.
func (r *Register) ApplyLending(encoded, reply []byte) (_ []byte, loan *table.Loan) {
	if !r.mayLend(encoded) {
		return r.Apply(encoded, reply), nil
	}
	start := len(reply)
	r.omitsValue = true
	reply = r.Apply(encoded, reply)
	omitted := !r.omitsValue
	r.omitsValue = false
	if first, _, _ := op.NextToken(reply[start:]); !omitted || first.Kind == op.Error {
		return reply, nil
	}
	return reply, r.parts.Lend(r.chain.last, baseFixed)
}

// mayLend reports whether the value is all of one large part, and would end the operation's reply.
func (r *Register) mayLend(encoded []byte) bool {
	if r.chain.size < pool.Least || r.chain.splices > 0 || r.changed {
		return false
	}
	var o op.Op
	return o.Decode(encoded) && o.Code == op.Get && o.Keys == nil && o.ID.Time == 0
}
