package forward

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file is what happens to requests as time passes.

const (
	// lastAnswersWithin is how long an owner that is still heard may take over its
	// last answers, once its successor serves. It may be deaf, and never give them.
	lastAnswersWithin = 40 * time.Millisecond
	// briefInterest keeps a link for a request, which renews it at every tick. A single
	// forward must not cost a second of heartbeats: a node may forward to hundreds of peers.
	briefInterest = 4 * timing.BusyTick
)

// Tick ends the requests whose time is up, and keeps in touch with the owners of the rest.
// Under load thousands of routes have requests, so it looks at them only at idle ticks
// unless one of them needs more, and then at busy ones.
func (r *Router) Tick() {
	r.tickParked()
	due := r.tickedAt + timing.IdleTick
	if r.troubled {
		due = r.tickedAt + timing.BusyTick
	}
	if r.Clock.Awake < due {
		if r.troubled {
			r.Clock.TickBy(due)
		}
		return
	}
	r.troubled, r.tickedAt = false, r.Clock.Awake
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
	case rt.epoch != rt.sentEpoch && r.Clock.Awake-rt.learnedAt >= r.Links.Slowed(lastAnswersWithin):
		r.recall(rt)
	default:
		r.keepInTouch(rt.sentTo)
		r.doubtOwner(rt)
	}
	r.stir(rt)
}

// keepInTouch keeps the link to an owner from which answers are awaited.
func (r *Router) keepInTouch(owner *quorum.Peer) {
	if r.Links.Neighbour(owner) {
		r.Links.Await(owner)
		return
	}
	r.Links.NeedFor(owner, briefInterest)
	r.troubled = true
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
