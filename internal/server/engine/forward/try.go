package forward

import (
	"time"

	"github.com/regrid/regrid/internal/pool"
	"github.com/regrid/regrid/internal/prefetch"
	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// This file takes one try of a request to the owner, and its answer back.

// send makes the next try of a request, at the route's owner.
func (r *Router) send(rt *route, req *Request) {
	if len(r.vacant) == 0 {
		r.vacant, r.sent = append(r.vacant, len(r.sent)), append(r.sent, nil)
	}
	place := r.vacant[len(r.vacant)-1]
	r.vacant, r.sent[place] = r.vacant[:len(r.vacant)-1], req
	r.tries += msg.Series
	t := &req.transit
	t.ticket = r.tries<<msg.PlaceBits | uint64(place)
	rt.sentTo, rt.sentEpoch = rt.owner, rt.epoch
	rt.inFlight++
	req.Forwarded = req.Forwarded || rt.owner != r.Links.Self()
	if t.answeredBy, t.batch, t.sharers = t.ticket, r.batch, 0; r.share(rt, req) {
		return
	}
	if rt.owner == r.Links.Self() {
		r.local.tries = append(r.local.tries, req)
		return
	}
	r.lend(req, rt.owner)
	kind, encoded := r.outgoing(req)
	r.keepInTouch(rt.owner)
	r.forward = msg.Forward{
		Key: req.Key, Op: encoded, Ticket: t.ticket, RequestKind: byte(kind), ResentBy: req.resentBy(),
		Micros: uint32(max(t.deadline-r.Clock.Now, 0).Microseconds()),
	}
	r.Links.Send(rt.owner, req.Slot, rt.epoch, &r.forward)
	r.Forwards++
}

// resentBy returns the session of a request that may have run, and otherwise zero.
func (req *Request) resentBy() uint64 {
	if req.transit.doubtful {
		return req.Session
	}
	return 0
}

// OnForward has another node's try run here. The time that it has lost on the way counts
// against its deadline, so an owner that has been paused does not run what no one awaits.
func (r *Router) OnForward(x Executor, in *frame.Inbound, e msg.Envelope, m *msg.Forward, hash table.Hash) error {
	if !WellFormed(Kind(m.RequestKind), m.Key) {
		return wire.ErrMalformed
	}
	if !in.Late {
		r.operation = Operation{
			Slot: e.Slot, Epoch: e.Epoch, Kind: Kind(m.RequestKind), Key: m.Key, Op: m.Op, Hash: hash, ResentBy: m.ResentBy,
			Deadline: r.Clock.Now + time.Duration(m.Micros)*time.Microsecond - in.Delay,
			From:     Origin{in.From, r.Links.Generation(in.From), e.Slot, m.Ticket},
		}
		x.Execute(&r.operation)
	}
	return nil
}

// PrefetchRequest starts to load the request that a reply is for, if it is one of this node's.
func (r *Router) PrefetchRequest(ahead *prefetch.List, to Origin) {
	if to.Peer == r.Links.Self() {
		prefetch.AddValue(ahead, r.sent[placeOf(to.Ticket)])
	}
}

// PrefetchReply starts to load what OnReply will need for a peer's answer.
func (r *Router) PrefetchReply(ahead *prefetch.List, slot uint16, ticket uint64) {
	if place := placeOf(ticket); place < len(r.sent) {
		prefetch.AddValue(ahead, r.sent[place])
		r.Prefetch(ahead, slot)
	}
}

// Awaited reports whether a reply could still reach its origin.
func (r *Router) Awaited(to Origin) bool { return r.Links.Generation(to.Peer) == to.Generation }

// Reply answers a try that was meant to run here.
func (r *Router) Reply(to Origin, how msg.Outcome, reply []byte) {
	r.reply.Ticket, r.reply.Outcome, r.reply.Reply = to.Ticket, how, reply
	r.deliver(to, &r.reply)
}

// HandOver is Reply for an answer whose buffer the caller gives up. A request of this node takes that, and copies nothing.
func (r *Router) HandOver(to Origin, reply []byte) {
	r.handed = reply
	r.Reply(to, msg.Answered, reply)
	pool.Give(r.handed)
	r.handed = nil
}

func (r *Router) deliver(to Origin, m *msg.Reply) {
	if to.Peer == r.Links.Self() {
		r.OnReply(to.Peer, m)
	} else if r.Awaited(to) {
		r.Links.Send(to.Peer, to.Slot, 0, m)
	}
}

// OnReply takes an owner's answer to a try, or to several.
func (r *Router) OnReply(from *quorum.Peer, m *msg.Reply) {
	if m.Outcome == msg.AnsweredAll {
		r.takeAnswers(from, m)
	} else {
		r.takeAnswer(from, m, nil)
	}
}

// takeAnswer is for one try. Shared is nil unless others have the same answer.
func (r *Router) takeAnswer(from *quorum.Peer, m *msg.Reply, shared *SharedReply) {
	place := placeOf(m.Ticket)
	if place >= len(r.sent) || r.sent[place] == nil || r.sent[place].transit.ticket != m.Ticket {
		return
	}
	req := r.sent[place]
	rt := r.route(req.Slot)
	if req.transit.parkedAs > 0 {
		if rt.parking.owner == from {
			r.answerParked(rt, req, m)
		}
		return
	}
	if rt.sentTo != from {
		return
	}
	if req.stands() && saysItStands(m) {
		r.park(rt, req)
		r.stir(rt)
		return
	}
	if req.Kind == Read && m.Outcome == msg.Answered {
		if rt.small = 0; len(m.Reply) < r.Limits.LargeChange && r.lent == nil {
			rt.small = req.transit.hash
		} else if shared == nil && req.transit.next.awaits(m.Ticket) {
			shared = new(SharedReply)
		}
	}
	for req.awaits(m.Ticket) {
		next := req.transit.next
		r.answer(rt, req, m, shared)
		req = next
	}
}

func (r *Router) answer(rt *route, req *Request, m *msg.Reply, shared *SharedReply) {
	r.endTry(rt, req)
	switch {
	case m.Outcome == msg.Answered && req.transit.doubtful && register.Unsure(m.Reply):
		// That reply says that the attempt did not run, but an earlier try may have.
		r.fail(rt, req, Unknown)
	case m.Outcome == msg.Answered && r.takeBack(req, m.Reply):
		rt.unsent, rt.rewound = rt.first, true
	case m.Outcome == msg.Answered:
		r.setReply(req, m.Reply, shared)
		r.finish(rt, req, OK)
	case m.Outcome == msg.Refused && req.stands():
		r.unlink(rt, req, Overloaded)
		r.readInstead(rt, req, 0)
	case m.Outcome == msg.Refused:
		req.RefusedElsewhere = rt.sentTo != r.Links.Self()
		r.fail(rt, req, Overloaded)
	default:
		req.transit.doubtful = req.transit.doubtful || m.Outcome == msg.Interrupted
		rt.unsent, rt.rewound = rt.first, true
		r.ForgetOwner(req.Slot, rt.sentEpoch)
	}
	if rt.unsent != nil && rt.inFlight == 0 {
		r.stir(rt)
	}
}

func placeOf(ticket uint64) int { return int(ticket & (1<<msg.PlaceBits - 1)) }

// endTry ends the wait for the answer to a request's try.
func (r *Router) endTry(rt *route, req *Request) {
	r.freeTicket(req)
	rt.inFlight--
}

func (r *Router) freeTicket(req *Request) {
	place := placeOf(req.transit.ticket)
	r.sent[place], r.vacant = nil, append(r.vacant, place)
	req.transit.ticket = 0
}

// recall stops waiting for the answers of an owner that is gone.
func (r *Router) recall(rt *route) {
	for req := rt.first; req != nil; req = req.transit.next {
		if req.transit.ticket != 0 {
			r.endTry(rt, req)
			req.transit.doubtful = true
		}
	}
	rt.unsent, rt.rewound = rt.first, true
	r.stir(rt)
}
