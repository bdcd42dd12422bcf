package forward

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file finds a slot's owner, and decides when requests stop waiting for one and fail at once.

const (
	// askEvery is how often a slot's members are asked for its owner while requests wait.
	askEvery = 15 * time.Millisecond
	// cutOffLasts is how long a member is believed when it says that its slot has no majority.
	cutOffLasts = 2 * timing.IdleTick
)

// cutOffReports names the members that have lately said so of one slot.
type cutOffReports struct {
	members []*quorum.Peer
	until   time.Duration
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

// askForOwner asks around, which also tells the members that the slot is wanted.
// A node that has never heard of an owner first tries one member alone,
// which saves links in a large cluster.
func (r *Router) askForOwner(rt *route) {
	if rt.owner != nil {
		r.Links.NeedFor(rt.owner, briefInterest)
	}
	if rt.usable() || r.Clock.Awake < rt.askAt {
		return
	}
	r.Elections.Want(r.Node.Slot(rt.slot))
	all := rt.epoch != 0 || r.Clock.Now-rt.first.transit.submitted >= askEvery
	for p := range r.candidates(rt.slot) {
		if p == r.Links.Self() {
			continue
		}
		r.Links.NeedFor(p, briefInterest+askEvery)
		if p.Alive {
			r.Links.Send(p, rt.slot, 0, &msg.Who{})
			rt.askAt = r.Clock.Awake + r.Links.Slowed(askEvery)
		}
		if !all && r.Links.InReach(p) {
			return
		}
	}
}

// OnWho answers a node that asks for a slot's owner.
func (r *Router) OnWho(from *quorum.Peer, slot uint16) {
	s, rt := r.Node.Slot(slot), r.route(slot)
	r.Elections.Want(s)
	if rt.usable() {
		r.Links.Send(from, slot, rt.epoch, &msg.Owns{Owner: rt.owner.ID})
	} else if s.Held() && s.Vacant() && r.cutOff(slot) {
		r.Links.Send(from, slot, 0, &msg.CutOff{})
	}
}

// LearnOwner notes who owns a slot. A newer epoch is believed from anyone. Any other is
// believed only from the owner itself, and only if no owner is in reach. This node's own
// word always counts: a slot that recover has founded anew may repeat an epoch, or go back.
func (r *Router) LearnOwner(slot uint16, owner *quorum.Peer, epoch uint32, from *quorum.Peer) {
	if rt := r.route(slot); epoch > rt.epoch || from == owner && (owner == r.Links.Self() || !rt.usable()) {
		rt.owner, rt.epoch, rt.learnedAt = owner, epoch, r.Clock.Awake
		r.stir(rt)
	}
}

// ForgetOwner notes that an epoch has ended.
func (r *Router) ForgetOwner(slot uint16, epoch uint32) {
	if rt := r.route(slot); rt.epoch == epoch {
		rt.owner = nil
	}
}

// Owner returns the node that serves a slot as far as this one knows, or nil.
func (r *Router) Owner(slot uint16) *quorum.Peer {
	if p := r.route(slot).owner; p != nil && (p.Heard() || !r.Links.Needs(p)) {
		return p
	}
	return nil
}

// cutOff reports whether the slot has been without a majority for so long that
// requests should not wait for one.
func (r *Router) cutOff(id uint16) bool {
	if r.Clock.Uptime() < timing.CutOffAfter {
		return false
	}
	s := r.Node.Slot(id)
	if s.Held() && r.Elections.Hopeless(s) {
		return true
	}
	if !s.Held() && r.Links.Adrift(r.Links.Self()) {
		return !r.keepAsking(id)
	}
	balance := 0
	for p := range r.candidates(id) {
		if r.Links.InReach(p) && !r.saysCutOff(id, p) && (p != r.Links.Self() || s.Held()) {
			balance++
		} else {
			balance--
		}
	}
	return balance <= 0 && (s.Held() || !r.keepAsking(id))
}

// keepAsking keeps up the attempts to reach the members of a slot whose requests
// fail at once, and reports whether any is heard that may yet name an owner.
func (r *Router) keepAsking(id uint16) (heard bool) {
	for p := range r.candidates(id) {
		r.Links.Need(p)
		heard = heard || p.Alive && p != r.Links.Self() && !r.saysCutOff(id, p)
	}
	return heard
}

// OnCutOff is how a node that does not hold a slot learns that it has no majority.
func (r *Router) OnCutOff(from *quorum.Peer, slot uint16) {
	if r.Node.Slot(slot).Held() || r.saysCutOff(slot, from) {
		return
	}
	d := r.cutOffs[slot]
	if r.Clock.Awake >= d.until {
		d = cutOffReports{d.members[:0], r.Clock.Awake + r.Links.Slowed(cutOffLasts)}
	}
	if len(d.members) < quorum.MaxMembers {
		d.members = append(d.members, from)
	}
	if r.cutOffs == nil {
		r.cutOffs = map[uint16]cutOffReports{}
	}
	r.cutOffs[slot] = d
	if rt := r.route(slot); r.hopeless(rt) {
		r.expire(rt, true)
	}
}

// hopeless reports whether a route has requests, all of which should fail now.
func (r *Router) hopeless(rt *route) bool {
	return rt.first != nil && !rt.usable() && (rt.inFlight == 0 || rt.stranded()) && r.cutOff(rt.slot)
}

// saysCutOff reports whether a member is known to have no owner to name for a slot that is not held here.
func (r *Router) saysCutOff(id uint16, p *quorum.Peer) bool {
	d := r.cutOffs[id]
	return r.Clock.Awake < d.until && slices.Contains(d.members, p) || !r.Node.Slot(id).Held() && r.Links.Adrift(p)
}
