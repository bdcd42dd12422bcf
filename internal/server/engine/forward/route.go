package forward

import (
	"time"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
)

// This file is the queue of each slot, and how a request enters and leaves it.

// route is a slot's queue of requests. They are sent in order, and never to a
// new owner while an answer from the old one may still come.
type route struct {
	// owner serves epoch, as far as this node knows. It is nil once that has ended.
	owner *quorum.Peer
	// sentTo and sentEpoch are where the inFlight requests went.
	sentTo           *quorum.Peer
	epoch, sentEpoch uint32
	// first to last are the unanswered requests. Those before unsent are in flight.
	// If rewound is set, so may some later ones be.
	first, last, unsent      *Request
	inFlight                 int32
	slot                     uint16
	rewound, listed, stirred bool
	learnedAt                time.Duration
	// small is the key of the last read, if its reply was small.
	small table.Hash
	// search is nil until the members have been asked for the owner.
	search *search
	// parking is nil unless watches have lately been parked.
	parking *parking
	// passed lists, in order, the requests that are passed and not overtaken. So Limits.Pending bounds it.
	passed map[stream][]*Request
}

func (r *Router) route(slot uint16) *route { return r.routes.At(int(slot)) }

func (rt *route) usable() bool { return rt.owner != nil && rt.owner.Heard() }

// stranded reports whether requests are in flight to a node that has gone silent. They
// wait until it has a successor: after a mere hiccup, their answers still come.
func (rt *route) stranded() bool { return rt.inFlight > 0 && !rt.sentTo.Heard() }

// clear reports whether requests can be sent without overtaking any.
func (rt *route) clear() bool {
	return rt.usable() && (rt.inFlight == 0 || rt.sentTo == rt.owner && rt.sentEpoch == rt.epoch)
}

func (r *Router) enqueue(rt *route, req *Request) {
	req.transit.previous, req.transit.passed = rt.last, false
	if rt.last == nil {
		rt.first = req
	} else {
		rt.last.transit.next = req
	}
	rt.last = req
	r.pending++
	r.pendingBytes += len(req.Op)
	r.list(rt)
}

func (r *Router) list(rt *route) {
	if !rt.listed {
		rt.listed, r.waiting = true, append(r.waiting, rt)
	}
}

// fail ends a request without a reply. A write that may have run is Unknown,
// whatever went wrong later.
func (r *Router) fail(rt *route, req *Request, status Status) {
	if req.transit.ticket != 0 {
		r.endTry(rt, req)
		req.transit.doubtful = true
	}
	if req.transit.doubtful && req.Kind.Writes() {
		status = Unknown
	}
	r.finish(rt, req, status)
}

func (r *Router) finish(rt *route, req *Request, status Status) {
	r.unlink(rt, req, status)
	r.reclaim(req, status)
	r.complete(req, status)
}

// unlink takes a request out of its slot's queue.
func (r *Router) unlink(rt *route, req *Request, status Status) {
	previous, next := req.transit.previous, req.transit.next
	if previous != nil || req.transit.passed {
		rt.keepOrder(req, status)
	}
	if previous == nil {
		rt.first = next
	} else {
		previous.transit.next = next
	}
	if next == nil {
		rt.last = previous
	} else {
		next.transit.previous = previous
	}
	if rt.unsent == req {
		rt.unsent = next
	}
	r.pending--
	r.pendingBytes -= len(req.Op)
}

func (r *Router) complete(req *Request, status Status) {
	req.Status, req.transit = status, transit{}
	if status != OK {
		req.Reply = req.Reply[:0]
	}
	if req.partOf != nil {
		r.endPart(req.partOf)
	} else {
		r.Done = append(r.Done, req)
	}
}
