package forward

import (
	"slices"

	"github.com/regrid/regrid/internal/lanes"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/pool"
	"github.com/regrid/regrid/internal/server/collection"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file lends an id to a write that has none, as it leaves for another node, so that
// it can be sent again after a failover. Register.ApplyLent is the owner's side.

func (req *Request) lent() bool { return req.transit.lane.Number != 0 }

// repeatable reports whether a request may be sent again although it may have run.
func (req *Request) repeatable() bool { return req.Kind != Write || req.lent() }

// lend gives a write an id, unless the owner is short of room for receipts. It also needs
// a second clock's word: an id from the future would make the register refuse everyone else's.
func (r *Router) lend(req *Request, owner *quorum.Peer) {
	if req.repeatable() || req.transit.bare || req.Key[0] != UserSpace || r.Links.Health.ShortOfRoom(owner) {
		return
	}
	if past, known := r.Links.Past(owner); known {
		req.transit.lane = r.lanes.Take(past)
	}
}

// reclaim frees the lane of a request that has ended, unless a try may yet run.
func (r *Router) reclaim(req *Request, status Status) {
	if req.lent() && status != Unknown {
		r.lanes.Give(req.transit.lane)
	}
}

// takeBack reports whether a write must go again without its lent id, for whose receipt it may have been refused. That happens
// before the owner's word on its room has come, as on a new link. The refusal also shows that no earlier try has run.
func (r *Router) takeBack(req *Request, reply []byte) bool {
	if !req.lent() || !op.IsFault(reply, op.MemoryFull, op.DiskFull, op.ReceiptsFull) {
		return false
	}
	t := &req.transit
	r.lanes.Give(t.lane)
	t.lane, t.bare, t.doubtful = lanes.Lane{}, true, false
	req.Reply = append(req.Reply[:0], reply...) // for refusalStands
	return true
}

// refusalStands reports whether a write that was taken back, and has been overtaken since, should end with that refusal.
// That is so for growth. Any other is told to try again, since only the receipt may have lacked room.
func (req *Request) refusalStands() bool {
	var o op.Op
	if t := &req.transit; !t.bare || t.doubtful || !o.Decode(req.Op) || op.IsFault(req.Reply, op.ReceiptsFull) {
		return false
	}
	if o.Code == op.Collect {
		c := collection.CommandOf(&o)
		return c != nil && c.Traits&collection.Grows != 0
	}
	return slices.Contains([]op.Code{op.Set, op.Add, op.Patch, op.SetBit}, o.Code)
}

// outgoing returns a request as its owner gets it. The operation lasts until the next call.
func (r *Router) outgoing(req *Request) (Kind, []byte) {
	if req.stands() {
		return Standing, req.Op
	}
	if !req.lent() {
		return req.Kind, req.Op
	}
	t := &req.transit
	r.withID = op.AppendWithID(pool.Grow(r.withID[:0], len(req.Op)), op.ID{Lane: r.FirstLane + t.lane.Number, Time: t.lane.Time, Form: op.Acking}, req.Op)
	if t.doubtful {
		return LentAgain, r.withID
	}
	return Lent, r.withID
}
