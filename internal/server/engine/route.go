package engine

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

const (
	// askEvery is how often a slot's members are asked for its owner while requests wait.
	askEvery = 15 * time.Millisecond
	// lastAnswersWithin is how long an owner that is still heard may take over its
	// last answers, once its successor serves. It may be deaf, and never give them.
	lastAnswersWithin = 40 * time.Millisecond
)

// router takes every request, also one for a slot owned here, to its owner.
type router struct {
	routes [Slots]*route
	// waiting are the routes with requests, and stirred those to look at in this batch.
	waiting, stirred      []*route
	pending, pendingBytes int
	// sent has the requests that await an answer, by ticket; vacant, its free places.
	sent   []*Request
	vacant []int
	tries  uint64
}

// route is a slot's queue of requests. They are sent in order, and never to a
// new owner while an answer from the old one may still come.
type route struct {
	slot uint16
	// owner serves epoch, as far as this node knows. It is nil once that has ended.
	owner *peer
	epoch uint32
	// sentTo and sentEpoch are where the inFlight requests went.
	sentTo    *peer
	sentEpoch uint32
	inFlight  int
	// first to last are the unanswered requests. Those before unsent are in flight.
	// If rewound is set, so may some later ones be.
	first, last, unsent *Request
	rewound             bool
	askAt, learnedAt    time.Duration
	listed, stirred     bool
	despair             despair
}

func (n *Node) route(slot uint16) *route {
	rt := n.router.routes[slot]
	if rt == nil {
		rt = &route{slot: slot}
		n.router.routes[slot] = rt
	}
	return rt
}

func (rt *route) usable() bool { return rt.owner != nil && rt.owner.alive }

// stranded reports whether requests are in flight to a node that has gone silent. They
// wait until it has a successor: after a mere hiccup, their answers still come.
func (rt *route) stranded() bool { return rt.inFlight > 0 && !rt.sentTo.alive }

// clear reports whether requests can be sent without overtaking any.
func (rt *route) clear() bool {
	return rt.usable() && (rt.inFlight == 0 || rt.sentTo == rt.owner && rt.sentEpoch == rt.epoch)
}

func wellFormed(k Kind, key []byte) bool {
	return k == Scan || k < Scan && len(key) > 0 && len(key) <= table.MaxKey && (key[0] == UserSpace || key[0] == SystemSpace)
}

// Submit takes a request, which comes back in Ready.Done within a second.
func (n *Node) Submit(r *Request) {
	rs := &n.router
	r.transit = transit{submitted: n.now, deadline: n.now - r.Queued + answerWithin}
	if r.Kind == Watch {
		r.transit.deadline += min(r.Hold, MaxHold)
	}
	if r.Slot >= Slots || !wellFormed(r.Kind, r.Key) || rs.pending >= n.limits.Pending ||
		rs.pendingBytes >= n.limits.PendingBytes || r.Queued > answerWithin/2 {
		n.complete(r, Overloaded)
		return
	}
	rt := n.route(r.Slot)
	if !rt.usable() && n.cutOff(r.Slot) {
		n.complete(r, Unavailable)
		return
	}
	n.enqueue(rt, r)
	if rt.unsent == nil && rt.clear() && !n.tooLargeFor(rt.owner, r) {
		rt.sentTo, rt.sentEpoch, rt.rewound = rt.owner, rt.epoch, false
		n.forward(rt, r)
	} else if rt.unsent == nil {
		rt.unsent = r
		n.stir(rt)
	}
}

func (n *Node) enqueue(rt *route, r *Request) {
	rs := &n.router
	if r.transit.previous = rt.last; rt.last == nil {
		rt.first = r
	} else {
		rt.last.transit.next = r
	}
	rt.last = r
	rs.pending++
	rs.pendingBytes += len(r.Op)
	if !rt.listed {
		rt.listed, rs.waiting = true, append(rs.waiting, rt)
	}
}

// fail ends a request without a reply. A write that may have run is Unknown,
// whatever went wrong later.
func (n *Node) fail(rt *route, r *Request, status Status) {
	if r.transit.ticket != 0 {
		n.land(rt, r)
		r.transit.doubtful = true
	}
	if r.transit.doubtful && r.Kind.writes() {
		status = Unknown
	}
	n.finish(rt, r, status)
}

func (n *Node) finish(rt *route, r *Request, status Status) {
	previous, next := r.transit.previous, r.transit.next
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
	if rt.unsent == r {
		rt.unsent = next
	}
	n.router.pending--
	n.router.pendingBytes -= len(r.Op)
	n.complete(r, status)
}

func (n *Node) complete(r *Request, status Status) {
	if r.Status, r.transit = status, (transit{}); status != OK {
		r.Reply = r.Reply[:0]
	}
	n.reclaimReady()
	n.ready.Done = append(n.ready.Done, r)
}

func (n *Node) stir(rt *route) {
	if !rt.stirred && (rt.unsent != nil || rt.stranded()) {
		rt.stirred, n.router.stirred = true, append(n.router.stirred, rt)
	}
}

func (n *Node) stirRoutes() {
	for _, rt := range n.router.waiting {
		n.stir(rt)
	}
}

func (n *Node) recallFrom(p *peer) {
	for _, rt := range n.router.waiting {
		if rt.sentTo == p && rt.inFlight > 0 {
			n.recall(rt)
		}
	}
}

func (n *Node) pumpRoutes() {
	rs := &n.router
	for i := 0; i < len(rs.stirred); i++ {
		rs.stirred[i].stirred = false
		n.pump(rs.stirred[i])
	}
	rs.stirred = rs.stirred[:0]
}

// pump sends a route's waiting requests, or looks for an owner to send them to.
func (n *Node) pump(rt *route) {
	switch {
	case rt.stranded() && rt.usable():
		n.recall(rt)
	case rt.stranded():
		n.askForOwner(rt)
		return
	case rt.inFlight > 0 && (rt.rewound || !rt.clear()):
		return
	}
	warned := false // If so, all must go in this frame.
	if rt.inFlight == 0 {
		n.sortOut(rt)
		warned, rt.rewound = rt.clear() && n.warn(rt), false
	}
	for rt.unsent != nil && rt.clear() {
		r := rt.unsent
		if !warned && n.tooLargeFor(rt.owner, r) {
			if r.transit.deadline-n.now > longestDeferral {
				return
			}
			n.fail(rt, r, Overloaded)
			continue
		}
		rt.sentTo, rt.sentEpoch, rt.unsent = rt.owner, rt.epoch, r.transit.next
		n.forward(rt, r)
	}
	if rt.unsent != nil && !rt.usable() {
		n.askForOwner(rt)
	}
}

// tooLargeFor reports whether a request should wait for room on the link to its owner.
func (n *Node) tooLargeFor(owner *peer, r *Request) bool {
	const largestFrame = 4 << 20
	return len(r.Op) >= n.limits.LargeChange && (n.jammed(owner) || len(owner.out) >= largestFrame)
}

// candidates visits the nodes that should know a slot's owner.
func (n *Node) candidates(id uint16, visit func(*peer)) {
	if s := n.slots[id]; s.held() {
		for _, m := range s.header.members {
			visit(m.peer)
		}
		return
	}
	for _, member := range n.placement(id) {
		visit(n.peer(member))
	}
}

// askForOwner asks around, which also tells the members that the slot is wanted.
// A node that has never heard of an owner first tries one member alone,
// which saves links in a large cluster.
func (n *Node) askForOwner(rt *route) {
	waited := n.now - rt.first.transit.submitted
	if rt.owner != nil {
		n.needFor(rt.owner, briefInterest)
	}
	if rt.usable() || n.awake < rt.askAt {
		return
	}
	n.want(rt.slot)
	first := true
	n.candidates(rt.slot, func(p *peer) {
		if p != n.self && (first || rt.epoch != 0 || waited >= askEvery) {
			if n.needFor(p, briefInterest+askEvery); p.alive {
				n.send(p, n.begin(msgWho, rt.slot, 0))
				rt.askAt = n.awake + n.slowed(askEvery)
			}
		}
		first = first && (p == n.self || !n.inReach(p))
	})
}

func (n *Node) onWho(e envelope) {
	n.want(e.slot)
	if rt := n.router.routes[e.slot]; rt != nil && rt.usable() {
		n.tellOwner(e.from, e.slot, rt.owner, rt.epoch)
	} else if s := n.slots[e.slot]; s.held() && s.vacant() && n.cutOff(e.slot) {
		n.send(e.from, n.begin(msgCutOff, e.slot, 0))
	}
}

func (n *Node) tellOwner(to *peer, slot uint16, owner *peer, epoch uint32) {
	n.send(to, binary.LittleEndian.AppendUint64(n.begin(msgOwns, slot, epoch), uint64(owner.id)))
}

func (n *Node) onOwns(e envelope, r *wire.Reader) {
	id := NodeID(r.Uint64())
	if r.Err() != nil || id == 0 || id == n.cfg.ID || e.late {
		return
	}
	owner := n.peer(id)
	n.learnOwner(e.slot, owner, e.epoch, e.from)
	switch s := n.slots[e.slot]; {
	case owner != e.from || !s.held() || s.header.index(owner) < 0:
	case e.epoch < s.promise:
		n.reject(e, s) // The owner of an idle slot would not find out otherwise.
	default:
		n.follow(s, owner, e.epoch)
		n.setServed(s, s.owner != nil)
	}
}

// learnOwner takes word of a newer epoch from anyone, and of any epoch from its
// owner if no other is in reach.
func (n *Node) learnOwner(slot uint16, owner *peer, epoch uint32, from *peer) {
	if rt := n.route(slot); epoch > rt.epoch || from == owner && !rt.usable() {
		rt.owner, rt.epoch, rt.learnedAt = owner, epoch, n.awake
		n.stir(rt)
	}
}

func (n *Node) forgetOwner(slot uint16, epoch uint32) {
	if rt := n.router.routes[slot]; rt != nil && rt.epoch == epoch {
		rt.owner = nil
	}
}

// Owner returns the node that serves a slot as far as this one knows, or zero.
func (n *Node) Owner(slot uint16) NodeID {
	if rt := n.router.routes[slot]; rt != nil && rt.owner != nil && (rt.owner.alive || !n.needs(rt.owner)) {
		return rt.owner.id
	}
	return 0
}

func (n *Node) tickRoutes() {
	n.router.waiting = slices.DeleteFunc(n.router.waiting, func(rt *route) bool {
		n.expire(rt, n.hopeless(rt))
		switch {
		case rt.inFlight == 0 || rt.sentTo == n.self:
		case rt.epoch != rt.sentEpoch && n.awake-rt.learnedAt >= n.slowed(lastAnswersWithin):
			n.recall(rt)
		default:
			n.needFor(rt.sentTo, briefInterest)
		}
		n.stir(rt)
		rt.listed = rt.first != nil
		return !rt.listed
	})
}

// expire fails the requests whose time is up, or all of them.
// Those ahead of one that fails do too, or they could be sent again after it had run.
func (n *Node) expire(rt *route, all bool) {
	last := rt.last
	if !all {
		last = n.lastOverdue(rt)
	}
	for r, next := rt.first, (*Request)(nil); last != nil; r = next {
		if next = r.transit.next; r == last {
			last = nil
		}
		if all || r.Kind != Watch || r.transit.deadline <= n.now {
			n.fail(rt, r, Unavailable)
		}
	}
}

// lastOverdue looks past requests that have time left, since one that had queued
// before Submit can be due sooner than those ahead of it.
func (n *Node) lastOverdue(rt *route) (last *Request) {
	for r := rt.first; r != nil && n.now-r.transit.submitted >= answerWithin/2; r = r.transit.next {
		if r.transit.deadline <= n.now {
			last = r
		}
	}
	return last
}
