package forward

import (
	"encoding/binary"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/pool"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/table"
)

// Lend is Reply for an answer with a loan; see Request.Loan. It ends that, unless a request of this node takes it.
func (r *Router) Lend(to Origin, reply []byte, loan *table.Loan) {
	if !r.takesLoan(to) {
		r.HandOver(to, Redeem(reply, loan))
		return
	}
	r.lent = loan
	r.Reply(to, msg.Answered, reply)
	r.lent.End()
	r.lent = nil
}

func (r *Router) takesLoan(from Origin) bool {
	if from.Peer != r.Links.Self() {
		return false
	}
	req := r.sent[placeOf(from.Ticket)]
	return req.awaits(from.Ticket) && req.TakesLoan && !req.transit.next.awaits(from.Ticket)
}

// Redeem ends a reply's loan, and returns the whole reply in a buffer of the pool.
func Redeem(reply []byte, loan *table.Loan) []byte {
	defer loan.End()
	whole := pool.Grow(nil, len(reply)+binary.MaxVarintLen32+len(loan.Bytes()))
	return op.FillText(append(whole, reply...), loan.Bytes())
}
