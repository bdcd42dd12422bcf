// Package forward takes every request to its slot's owner, which may be this node, and
// sends it again after a failover if that is safe.
package forward

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/lanes"
	"github.com/regrid/regrid/internal/prefetch"
	"github.com/regrid/regrid/internal/server/engine/dense"
	"github.com/regrid/regrid/internal/server/engine/elect"
	"github.com/regrid/regrid/internal/server/engine/limit"
	"github.com/regrid/regrid/internal/server/engine/link"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
)

const (
	// LeastTimeLeft is what a request needs of its time in order to start. With less, it
	// would likely end as unknown, where a refusal is certain.
	LeastTimeLeft = timing.AnswerWithin / 2
	// lastAnswersWithin is how long an owner that is still heard may take over its
	// last answers, once its successor serves. It may be deaf, and never give them.
	lastAnswersWithin = 40 * time.Millisecond
	// briefInterest keeps a link for a request, which renews it at every tick. A single
	// forward must not cost a second of heartbeats: a node may forward to hundreds of peers.
	briefInterest = 4 * timing.BusyTick
)

// Parts are what a Router works with.
type Parts struct {
	Node      *paxos.Node
	Links     *link.Set
	Elections *elect.Elections
	Clock     *timing.Clock
	Limits    *limit.Limits
	Random    *rand.Rand
	Placement quorum.Placement
	// FirstLane is random, and new in every run. The lanes of lent ids count on from it.
	FirstLane uint64
}

// Router has the requests that a node has taken from its clients.
type Router struct {
	Parts
	// Done are the requests that have ended. The caller empties it.
	Done []*Request
	// Forwards counts the tries that went to other nodes.
	Forwards uint64

	routes dense.Map[route]
	// waiting are the routes with requests or a search, and stirred those to look at in this batch.
	waiting, stirred      []*route
	pending, pendingBytes int
	// sent has the requests that await an answer, by ticket; vacant, its free places.
	sent   []*Request
	vacant []int
	tries  uint64
	local  local
	// questions await the owners of slots that are held here.
	questions map[uint16][]question
	searching spell
	// troubled says that some route has more to do than to await a neighbour's answers.
	troubled   bool
	nextTick   time.Duration
	lanes      lanes.Pool
	spareParts []*Request

	// These are scratch space.
	operation Operation
	forward   msg.Forward
	reply     msg.Reply
	withID    []byte
}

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
	// search is nil until the members have been asked for the owner.
	search *search
}

// New returns a router that knows no owners.
func New(parts Parts) *Router { return &Router{Parts: parts, questions: map[uint16][]question{}} }

func (r *Router) route(slot uint16) *route { return r.routes.At(int(slot)) }

func (rt *route) usable() bool { return rt.owner != nil && rt.owner.Heard() }

// stranded reports whether requests are in flight to a node that has gone silent. They
// wait until it has a successor: after a mere hiccup, their answers still come.
func (rt *route) stranded() bool { return rt.inFlight > 0 && !rt.sentTo.Heard() }

// clear reports whether requests can be sent without overtaking any.
func (rt *route) clear() bool {
	return rt.usable() && (rt.inFlight == 0 || rt.sentTo == rt.owner && rt.sentEpoch == rt.epoch)
}

// Prefetch starts to load what a request for the slot will need.
func (r *Router) Prefetch(slot uint16) { prefetch.Value(r.route(slot)) }

// Pending returns the number of requests that are not done.
func (r *Router) Pending() int { return r.pending }

// Stirred reports whether Pump has work.
func (r *Router) Stirred() bool { return len(r.stirred) > 0 }

// Submit takes a request, whose key has the given hash. It is done within a second.
func (r *Router) Submit(req *Request, hash table.Hash) {
	now := r.Clock.Now
	req.transit = transit{submitted: now, deadline: now - req.Queued + timing.AnswerWithin, hash: hash}
	tooLate := req.transit.deadline-now < LeastTimeLeft
	if req.Kind == Watch {
		req.transit.deadline += min(req.Hold, MaxHold)
	}
	if tooLate || req.Slot >= keyslot.Count || !WellFormed(req.Kind, req.Key) ||
		r.pending >= r.Limits.Pending || r.pendingBytes >= r.Limits.PendingBytes {
		r.complete(req, Overloaded)
		return
	}
	rt := r.route(req.Slot)
	rt.slot = req.Slot
	if !rt.usable() && r.cutOff(rt) {
		r.askForOwner(rt)
		r.complete(req, Unavailable)
		return
	}
	if req.Joined == 0 || r.runsHere(rt) {
		r.start(rt, req)
		return
	}
	for _, part := range r.split(req) {
		r.start(rt, part)
	}
}

func (r *Router) start(rt *route, req *Request) {
	r.enqueue(rt, req)
	switch {
	case rt.unsent != nil:
	case rt.clear() && !r.tooLargeFor(rt.owner, req):
		rt.rewound = false
		r.send(rt, req)
	default:
		rt.unsent = req
		r.stir(rt)
	}
}

func (r *Router) enqueue(rt *route, req *Request) {
	req.transit.previous = rt.last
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
	previous, next := req.transit.previous, req.transit.next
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
	r.reclaim(req, status)
	r.complete(req, status)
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

func (r *Router) stir(rt *route) {
	r.troubled = r.troubled || rt.unsent != nil || rt.first != nil && !rt.clear()
	if !rt.stirred && (rt.unsent != nil || rt.stranded()) {
		rt.stirred, r.stirred = true, append(r.stirred, rt)
	}
}

// StirAll is for a change among the peers, after which waiting requests may have a way.
func (r *Router) StirAll() {
	for _, rt := range r.waiting {
		r.stir(rt)
	}
}

// LinkBroken stops waiting for a peer's answers.
func (r *Router) LinkBroken(p *quorum.Peer) {
	for _, rt := range r.waiting {
		if rt.sentTo == p && rt.inFlight > 0 {
			r.recall(rt)
		}
	}
}

// Pump sends the waiting requests that can go, and looks for owners for the rest.
func (r *Router) Pump() {
	for i := 0; i < len(r.stirred); i++ {
		r.stirred[i].stirred = false
		r.pump(r.stirred[i])
	}
	r.stirred = r.stirred[:0]
}

func (r *Router) pump(rt *route) {
	switch {
	case rt.stranded() && rt.usable():
		r.recall(rt)
	case rt.stranded():
		r.askForOwner(rt)
		return
	case rt.inFlight > 0 && (rt.rewound || !rt.clear()):
		return
	}
	warned := false // Requests that follow a warning must go in the same frame.
	if rt.inFlight == 0 {
		r.splitQueued(rt)
		r.sortOut(rt)
		warned, rt.rewound = rt.clear() && r.warn(rt), false
	}
	for rt.unsent != nil && rt.clear() {
		req := rt.unsent
		switch {
		case warned || !r.tooLargeFor(rt.owner, req):
			rt.unsent = req.transit.next
			r.send(rt, req)
		case req.transit.deadline-r.Clock.Now > LeastTimeLeft:
			return
		default:
			r.fail(rt, req, Overloaded)
		}
	}
	if rt.unsent != nil && !rt.usable() {
		r.askForOwner(rt)
	}
}

// tooLargeFor reports whether a request should wait for room on the link to its owner.
func (r *Router) tooLargeFor(owner *quorum.Peer, req *Request) bool {
	return len(req.Op) >= r.Limits.LargeChange && !r.Links.HasRoom(owner)
}

// Tick ends the requests whose time is up, and keeps in touch with the owners of the rest.
// Under load thousands of routes have requests, so it looks at them only at idle ticks
// unless one of them needs more.
func (r *Router) Tick() {
	if !r.troubled && r.Clock.Awake < r.nextTick {
		return
	}
	r.troubled, r.nextTick = false, r.Clock.Awake+timing.IdleTick
	r.waiting = slices.DeleteFunc(r.waiting, func(rt *route) bool {
		if rt.first != nil {
			r.tickRoute(rt)
		}
		asking := r.inRound(rt)
		if asking {
			r.askMembers(rt)
		}
		rt.listed = rt.first != nil || asking
		return !rt.listed
	})
}

func (r *Router) tickRoute(rt *route) {
	r.expire(rt, r.hopeless(rt))
	switch {
	case rt.inFlight == 0 || rt.sentTo == r.Links.Self():
	case rt.epoch != rt.sentEpoch && r.Clock.Awake-rt.learnedAt >= r.Links.Pacer.Slowed(lastAnswersWithin):
		r.recall(rt)
	default:
		r.keepInTouch(rt.sentTo)
	}
	r.stir(rt)
}

// keepInTouch keeps the link to an owner from which answers are awaited.
func (r *Router) keepInTouch(owner *quorum.Peer) {
	if !r.Links.Liveness.Neighbour(owner) {
		r.Links.NeedFor(owner, briefInterest)
		r.troubled = true
	}
}

// expire fails the requests whose time is up, or all of them. Those ahead of one that fails
// must fail too, or they could be sent again after it had run.
func (r *Router) expire(rt *route, all bool) {
	last := rt.last
	if !all {
		last = r.lastOverdue(rt)
	}
	for req := rt.first; last != nil; {
		next := req.transit.next
		if req == last {
			last = nil
		}
		if all || req.Kind != Watch || req.transit.deadline <= r.Clock.Now {
			r.fail(rt, req, Unavailable)
		}
		req = next
	}
}

// lastOverdue looks past requests that have time left, since one that had queued
// before Submit can be due sooner than those ahead of it.
func (r *Router) lastOverdue(rt *route) (last *Request) {
	now := r.Clock.Now
	for req := rt.first; req != nil && now-req.transit.submitted >= LeastTimeLeft; req = req.transit.next {
		if req.transit.deadline <= now {
			last = req
		}
	}
	return last
}
