package forward

import (
	"slices"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/server/engine/link"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file asks a slot's members for its owner, and decides when requests stop waiting for one
// and fail at once. Every node of the cluster may be asking the same members, who have a takeover
// to finish. So a member answers when it can, questions slow down, and a search that has
// failed rests for longer the more nodes there are.

const (
	// The wait between questions grows from askEvery to that between heartbeats, whose frames they then share.
	askEvery        = 15 * time.Millisecond
	askAtLeastEvery = timing.IdleTick
	// answersWithin is how long a member that knows the owner may take to say so.
	answersWithin = 2 * askEvery
	// doubtAfter leaves a request the time to go to another owner.
	doubtAfter = timing.AnswerWithin / 4
	// lapsesAfter ends a search that no request has kept up. The next one starts with an open mind.
	lapsesAfter = 3 * askAtLeastEvery
	// roundLasts is how long a failed search asks between rests. It leaves time for both corners.
	roundLasts = 3 * askAtLeastEvery
	// A rest doubles from roundLasts up to restPerNode for each node of the cluster. So about 60
	// of them ask a member at a time, however many there are.
	restPerNode = 2500 * time.Microsecond
)

// search is one route's attempts to learn its owner.
type search struct {
	// since is when it began, or when a member last named the owner.
	since, askAt, lapsesAt time.Duration
	// trustedUntil is set when a member names the owner, so that a far one is not doubted at each request.
	trustedUntil time.Duration
	// failed says that requests are refused until a member names the owner.
	failed bool
	// deniers are the members that have said, in this round, that they have no owner in sight. askedAll says that not just one was asked.
	deniers  []*quorum.Peer
	askedAll bool
	// A failed search asks until roundEnds, and then not before restEnds. rest is the mean of that gap.
	roundEnds, restEnds, rest time.Duration
}

func (s *search) running(now time.Duration) bool { return s != nil && now < s.lapsesAt }

func (s *search) answered(now time.Duration) {
	*s = search{since: now, askAt: s.askAt, lapsesAt: s.lapsesAt, trustedUntil: now + link.InterestLasts}
}

// SearchAfresh forgets all searches, because the slots may have other members now.
func (r *Router) SearchAfresh() {
	for rt := range r.routes.Values {
		rt.search = nil
	}
	r.Searching.end()
	r.placedAt = r.Clock.Awake
}

// Spell is a run of searches, in any slots of a node's shards, with no gap as long as link.InterestLasts. It is safe for concurrent use.
type Spell struct {
	mu           sync.Mutex
	since, until time.Duration
}

func (s *Spell) extend(now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now >= s.until {
		s.since = now
	}
	s.until = max(s.until, now+link.InterestLasts)
}

func (s *Spell) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.until = 0
}

func (s *Spell) hasLasted(period, now time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return now < s.until && now-s.since >= period
}

// searchedInVain reports whether this node has looked for owners for so long, and heard none, that
// it need not try each slot. A node that has not looked may be adrift beside a healthy cluster.
func (r *Router) searchedInVain() bool {
	return r.Links.Adrift(r.Links.Self()) && r.Searching.hasLasted(timing.CutOffAfter, r.Clock.Awake)
}

// askForOwner is for a request that has no owner to go to.
func (r *Router) askForOwner(rt *route) {
	if rt.search.running(r.Clock.Awake) && r.Clock.Awake < rt.search.restEnds {
		return
	}
	if rt.owner != nil {
		r.Links.NeedFor(rt.owner, briefInterest)
	}
	if rt.usable() {
		return
	}
	if s := r.keepSearching(rt); s.failed && r.Links.GridSize() > 0 {
		r.beginRound(s)
		r.list(rt)
	}
	r.askMembers(rt)
}

// doubtOwner asks the members if a request has waited on a link that is behind. Only they are told when a late owner is replaced.
func (r *Router) doubtOwner(rt *route) {
	now := r.Clock.Awake
	if r.Clock.Now-rt.first.transit.submitted < doubtAfter || rt.search != nil && now < rt.search.trustedUntil {
		return
	}
	if !r.Node.Slot(rt.slot).Held() && now-r.Links.Answered(rt.sentTo) >= doubtAfter {
		r.keepSearching(rt)
		r.askMembers(rt)
	}
}

func (r *Router) keepSearching(rt *route) *search {
	now := r.Clock.Awake
	if !rt.search.running(now) {
		rt.search = &search{since: now}
	}
	rt.search.lapsesAt = now + r.Links.Slowed(lapsesAfter)
	return rt.search
}

func (r *Router) beginRound(s *search) {
	s.rest = min(max(2*s.rest, roundLasts), time.Duration(r.Links.GridSize())*restPerNode)
	s.deniers = nil
	s.roundEnds = r.Clock.Awake + r.Links.Slowed(roundLasts)
	s.restEnds = s.roundEnds + s.rest/2 + time.Duration(r.Random.Int64N(int64(s.rest)))
	s.lapsesAt = s.restEnds + r.Links.Slowed(lapsesAfter)
}

// inRound reports whether the route's members are to be asked, though no request waits.
func (r *Router) inRound(rt *route) bool {
	return rt.search != nil && r.Clock.Awake < rt.search.roundEnds && !rt.usable()
}

// askMembers asks those that are alive, which also tells them that the slot is wanted, and reaches
// for the rest. A node that has never heard of an owner first tries one member alone, which saves
// links in a large cluster.
func (r *Router) askMembers(rt *route) {
	s := rt.search
	// The network may have become much quicker since the last question.
	s.askAt = min(s.askAt, r.Clock.Awake+r.Links.Slowed(askAtLeastEvery))
	if r.Clock.Awake < s.askAt {
		return
	}
	r.Searching.extend(r.Clock.Awake)
	r.Elections.Want(r.Node.Slot(rt.slot))
	searched := r.Clock.Awake - s.since
	wait := r.Links.Slowed(min(max(searched/2, askEvery), askAtLeastEvery))
	interest := wait + briefInterest
	if s.failed && r.Links.GridSize() == 0 {
		interest = link.InterestLasts // Requests for the members' other slots then fail at once too.
	}
	s.askedAll = rt.epoch != 0 || s.failed || searched >= askEvery || len(s.deniers) > 0
	for p := range r.candidates(rt.slot) {
		if p == r.Links.Self() {
			continue
		}
		r.Links.NeedFor(p, interest)
		if p.Alive {
			r.Links.Send(p, rt.slot, 0, &msg.Who{})
			s.askAt = r.Clock.Awake + wait
		}
		if !s.askedAll && r.Links.InReach(p) {
			return
		}
	}
}

// hopeless reports whether a route has requests, all of which should fail now.
func (r *Router) hopeless(rt *route) bool {
	if rt.usable() {
		return rt.first != nil && r.usableInName(rt) && r.cutOff(rt)
	}
	return rt.first != nil && (rt.inFlight == 0 || rt.stranded() || r.Links.Stale(rt.sentTo)) && r.cutOff(rt)
}

// usableInName reports whether a usable route may be so only because stale peers count as alive.
func (r *Router) usableInName(rt *route) bool {
	return r.Links.SomeStale() && (rt.owner == r.Links.Self() || r.Links.Stale(rt.owner))
}

// cutOff reports whether the slot has been without a majority for so long that
// requests should not wait for one.
func (r *Router) cutOff(rt *route) bool {
	if r.Clock.Uptime() < timing.CutOffAfter {
		return false
	}
	if s := r.Node.Slot(rt.slot); s.Held() {
		return r.Elections.Hopeless(s) || !r.majority(rt, r.Links.InReach)
	}
	if r.awaitsAnnouncement(rt) || !r.searchFails(rt) {
		return false
	}
	if !rt.search.running(r.Clock.Awake) {
		r.keepSearching(rt)
	}
	rt.search.failed = true
	return true
}

// awaitsAnnouncement reports whether a new placement wants a slot on this node alone. Then there is
// nobody to ask, but the owner is about to announce itself.
func (r *Router) awaitsAnnouncement(rt *route) bool {
	wanted := r.Placement(rt.slot)
	return r.Clock.Awake-r.placedAt < timing.AnswerWithin && len(wanted) == 1 && wanted[0] == r.Links.Self().ID
}

// searchFails judges a slot that is not held here. A member that is in touch with the owner names
// it at once, so a member's silence on that says as much as its word would.
func (r *Router) searchFails(rt *route) bool {
	var searched time.Duration
	var deniers []*quorum.Peer
	promising := func(p *quorum.Peer) bool {
		return p != r.Links.Self() && r.Links.InReach(p) && !r.Links.Adrift(p) && !slices.Contains(deniers, p)
	}
	if s := rt.search; s.running(r.Clock.Awake) {
		searched, deniers = r.Clock.Awake-s.since, s.deniers
		if resting := s.roundEnds <= r.Clock.Awake && r.Clock.Awake < s.restEnds; s.failed && r.Links.GridSize() > 0 {
			// Requests await a round's answers or its end, since the slot may have recovered during the rest.
			return resting || r.searchedInVain() || len(deniers) > 0 && !r.anyMember(rt, promising)
		}
		if s.failed || searched >= timing.AnswerWithin {
			return true
		}
	}
	if !r.searchedInVain() && r.majority(rt, promising) {
		return false
	}
	for p := range r.candidates(rt.slot) {
		r.Links.NeedFor(p, briefInterest) // An idle link then counts as alive.
		if p.Alive && promising(p) && searched < r.Links.Slowed(answersWithin)+2*r.Links.RoundTrip(p) {
			return false
		}
	}
	return true
}

func (r *Router) anyMember(rt *route, counts func(*quorum.Peer) bool) bool {
	for p := range r.candidates(rt.slot) {
		if counts(p) {
			return true
		}
	}
	return false
}

// majority reports whether something is true of most of the slot's members.
func (r *Router) majority(rt *route, counts func(*quorum.Peer) bool) bool {
	balance := 0
	for p := range r.candidates(rt.slot) {
		if counts(p) {
			balance++
		} else {
			balance--
		}
	}
	return balance > 0
}
