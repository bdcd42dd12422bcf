package sim

import (
	"bytes"
	"slices"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
)

// run is attempts that reach the core as one request, as a front joins them.
type run struct {
	request  engine.Request
	attempts []*attempt
}

// submit gives an attempt to its node. Every other connection makes runs.
func (c *connection) submit(a *attempt) {
	switch r := &a.request; {
	case c.id%2 == 0 || r.Kind != engine.WriteOnce || op.HasKeys(r.Op):
		c.run = nil
		c.to.submit(r)
	case c.run != nil && bytes.Equal(c.run.request.Key, r.Key) && c.to.holds(&c.run.request):
		c.run.request.Join(r.Op)
		c.run.attempts = append(c.run.attempts, a)
	default:
		c.run = &run{request: *r, attempts: []*attempt{a}}
		c.run.request.Op, c.run.request.Context = bytes.Clone(r.Op), c.run.finish
		c.to.submit(&c.run.request)
	}
}

// holds reports whether a request has yet to enter the core.
func (p *process) holds(request *engine.Request) bool {
	return slices.Contains(p.requests[p.core.Layout().Of(request.Slot)], request)
}

func (r *run) finish() {
	replies := r.request.Reply
	for i, a := range r.attempts {
		a.request.Status = r.request.StatusOf(i)
		if a.request.Status == engine.OK {
			a.request.Reply, replies = cutReply(replies)
		}
		a.finish()
	}
	if len(replies) > 0 {
		r.attempts[0].client.failf("a run has replies to spare: %x", replies)
	}
}

func cutReply(replies []byte) (first, rest []byte) {
	rest = replies
	for left := int64(1); left > 0; left-- {
		var token op.Token
		token, rest, _ = op.NextToken(rest) // The attempt finds a reply that is malformed.
		if token.Kind == op.Array {
			left += token.Int
		}
	}
	return replies[:len(replies)-len(rest)], rest
}
