package forward

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file keeps track of who owns each slot, and tells those who ask.

const (
	// questionLasts is how long a node that has asked for a slot's owner is told of a new one.
	questionLasts = 2 * askAtLeastEvery
	// remembersAbsent is how long the silent members of a slot that is down stay needed, and so known to be out of reach.
	// Otherwise a request for another of their slots would wait for timing.CutOffAfter to find that out again.
	remembersAbsent = 5 * time.Second
	// mostQuestions bounds those that a slot keeps. A node that is left out asks again.
	mostQuestions = 4096
)

// question is one that could not be answered when it came.
type question struct {
	from  *quorum.Peer
	until time.Duration
}

// candidates yields the nodes that should know a slot's owner.
func (r *Router) candidates(id uint16) func(yield func(*quorum.Peer) bool) {
	return func(yield func(*quorum.Peer) bool) {
		if s := r.Node.Slot(id); s.Held() {
			for _, m := range s.Header().Members {
				if !yield(m.Peer) {
					return
				}
			}
			return
		}
		for _, member := range r.Placement(id) {
			if !yield(r.Links.Peer(member)) {
				return
			}
		}
	}
}

// OnWho answers a node that asks for a slot's owner, now or as soon as there is one.
func (r *Router) OnWho(from *quorum.Peer, slot uint16) {
	s, rt := r.Node.Slot(slot), r.route(slot)
	r.Elections.Want(s)
	if !s.Held() && rt.owner != nil { // The slot has yet to move here, and the link to its owner may be at rest.
		r.Links.NeedFor(rt.owner, askAtLeastEvery+briefInterest)
	}
	if rt.usable() {
		r.Links.Await(rt.owner) // The question may come of its silence.
		r.Links.Send(from, slot, rt.epoch, &msg.Owns{Owner: rt.owner.ID})
		return
	}
	if s.Held() {
		open := r.questions[slot]
		for len(open) > 0 && (open[0].until <= r.Clock.Awake || len(open) >= mostQuestions) {
			open = open[1:]
		}
		r.questions[slot] = append(open, question{from, r.Clock.Awake + questionLasts})
		if r.Elections.Hopeless(s) {
			r.Links.Send(from, slot, 0, &msg.Owns{})
		}
	}
}

// OnNoOwner takes a member's word that it refuses the slot's requests itself. It may be the only one that is cut off,
// so that counts as no more than its absence would.
func (r *Router) OnNoOwner(from *quorum.Peer, slot uint16) {
	rt := r.route(slot)
	s := rt.search
	if !s.running(r.Clock.Awake) || slices.Contains(s.deniers, from) || len(s.deniers) == quorum.MaxMembers {
		return
	}
	if s.deniers = append(s.deniers, from); !s.askedAll {
		s.askAt = 0
	}
	for p := range r.candidates(slot) {
		if !p.Alive {
			r.Links.NeedFor(p, remembersAbsent)
		}
	}
	r.expire(rt, r.hopeless(rt))
	r.stir(rt)
}

// OnOwns takes a node's word for a slot's owner, which that node hears.
func (r *Router) OnOwns(from *quorum.Peer, slot uint16, epoch uint32, owner *quorum.Peer) {
	r.Links.Introduce(owner, from)
	r.LearnOwner(slot, owner, epoch, from)
	if rt := r.route(slot); rt.owner == owner && rt.search != nil {
		rt.search.answered(r.Clock.Awake)
	}
}

// LearnOwner notes who owns a slot. A newer epoch is believed from anyone. Any other is
// believed only from the owner itself, and only if no owner is in reach. This node's own
// word always counts: a slot that recover has founded anew may repeat an epoch, or go back.
// So while it serves the slot it takes no hearsay, which may be of the history that was lost.
func (r *Router) LearnOwner(slot uint16, owner *quorum.Peer, epoch uint32, from *quorum.Peer) {
	if from != owner && r.Node.Slot(slot).Leader().Serves() {
		return
	}
	if rt := r.route(slot); epoch > rt.epoch || from == owner && (owner == r.Links.Self() || !rt.usable()) {
		r.setOwner(slot, owner)
		rt.epoch, rt.learnedAt = epoch, r.Clock.Awake
		r.doubtParked(rt)
		r.stir(rt)
		r.answerQuestions(slot, rt)
	}
}

func (r *Router) answerQuestions(slot uint16, rt *route) {
	if !rt.usable() {
		return
	}
	for _, q := range r.questions[slot] {
		if r.Clock.Awake < q.until {
			r.Links.Send(q.from, slot, rt.epoch, &msg.Owns{Owner: rt.owner.ID})
		}
	}
	delete(r.questions, slot)
}

// ForgetOwner notes that an epoch has ended.
func (r *Router) ForgetOwner(slot uint16, epoch uint32) {
	if rt := r.route(slot); rt.epoch == epoch {
		r.setOwner(slot, nil)
	}
}

// HealthChanged forgets what an unfit peer owns of the slots that are not held here. It tells only their members when it resigns.
func (r *Router) HealthChanged(p *quorum.Peer) {
	if !r.Links.Health.Said(p).Has(frame.Unfit) {
		return
	}
	for rt := range r.routes.Values {
		if rt.owner == p && rt.sentTo == p && rt.inFlight == 0 && !r.Node.Slot(rt.slot).Held() {
			r.setOwner(rt.slot, nil)
		}
	}
}

func (r *Router) setOwner(slot uint16, owner *quorum.Peer) {
	r.route(slot).owner, *r.owners.At(int(slot)) = owner, owner
}

// Owner returns the node that serves a slot as far as this one knows, or nil.
func (r *Router) Owner(slot uint16) *quorum.Peer {
	if p := *r.owners.At(int(slot)); p != nil && (p.Heard() || !r.Links.Needs(p)) {
		return p
	}
	return nil
}
