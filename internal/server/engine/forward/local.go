package forward

import (
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/scratch"
)

// This file is the way to this node's own executor. Tries for it wait in a queue, as those for
// a peer wait in a frame. So no answer can come, and change a route, while that route is being sent.

// Executor runs the operations for which this node is the owner. It keeps no
// argument, and answers through Router.Reply, perhaps at once.
type Executor interface {
	Execute(*Operation)
	// Heed takes a warning of a write that is about to be sent again; see resend.go.
	Heed(from *quorum.Peer, slot uint16, epoch uint32, m *msg.Warning)
}

// local is that queue. It holds a request at most once in each list, so Limits.Pending bounds it.
type local struct {
	warnings []warning
	tries    []*Request
}

// RunLocal gives the executor what has been sent to this node. It must follow each run of calls of Submit or Pump.
func (r *Router) RunLocal(x Executor) {
	self := r.Links.Self()
	for _, w := range r.local.warnings {
		x.Heed(self, w.write.Slot, r.route(w.write.Slot).sentEpoch, r.encodeWarning(w))
	}
	for _, req := range r.local.tries {
		o, t := &r.operation, &req.transit
		o.Kind, o.Op = r.outgoing(req)
		o.Slot, o.Epoch, o.Key, o.Hash, o.IsRun = req.Slot, r.route(req.Slot).sentEpoch, req.Key, t.hash, req.Joined > 0
		o.ResentBy, o.Deadline, o.From = req.resentBy(), t.deadline, Origin{Peer: self, Ticket: t.ticket}
		x.Execute(o)
	}
	clear(r.local.tries)
	r.local = local{tries: r.local.tries[:0]}
}

// Previewer is shown the reply of a Write that has run at this node, before that is committed. The request will end with
// that reply or fail, since it has no id under which to run again. Preview is called within a step, and must keep nothing.
type Previewer interface{ Preview(reply []byte) }

// Ran is for each operation that has its reply, and awaits its commit.
func (r *Router) Ran(o *Operation, reply []byte) {
	if o.Kind != Write || o.From.Peer != r.Links.Self() {
		return
	}
	if req := r.sent[placeOf(o.From.Ticket)]; req != nil && req.transit.ticket == o.From.Ticket && req.TakesPreview {
		req.Context.(Previewer).Preview(reply)
	}
}

// LetGo ends a batch, and keeps the router's scratch space from holding large values until the next.
func (r *Router) LetGo() {
	r.batch++
	r.withID, r.forward.Op, r.reply.Reply = scratch.Return(r.withID), nil, nil
	r.operation.Key, r.operation.Op = nil, nil
}
