package engine

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/wire"
)

// This file decides when a node campaigns for a slot that has no owner.

const (
	// rankStep is the head start that each member gets over the next in rank. For a
	// slot that no request awaits it is longer, since such slots take turns.
	rankStep     = 40 * time.Millisecond
	idleRankStep = 150 * time.Millisecond
	// wantLasts is how long a slot counts as awaited after a node has asked for its owner.
	wantLasts = 3 * askEvery
	// A failed campaign is tried again after a wait that doubles between these.
	shortestRetry = 4 * time.Millisecond
	longestRetry  = 2 * time.Second
)

// vacancy is a slot's state while this node hears no owner.
type vacancy struct {
	listed         bool
	since, retryAt time.Duration
	// wantedUntil is set while requests await an owner.
	wantedUntil    time.Duration
	tries          int
	highestPromise uint32
	// resigned is the epoch whose owner has named this node as its successor.
	resigned uint32
	// spokenFor says that it has named another.
	spokenFor bool
	// stuck says that no member hears an owner and that no quorum is in sight;
	// accounted, that only a Permit is lacking; see Node.AwaitingPermit.
	stuck, accounted bool
	leeway
}

// end forgets all that belongs to one vacancy, now that the slot has an owner.
func (v *vacancy) end() {
	*v = vacancy{listed: v.listed, since: never, wantedUntil: v.wantedUntil, highestPromise: v.highestPromise, leeway: v.leeway}
}

type elections struct {
	// orphans are the slots that have no owner, or for which this node campaigns.
	orphans []*slot
	next    time.Duration
	// running counts the campaigns, and heldBack says that more are due.
	running  int
	heldBack bool
}

// orphan notes that the slot has no owner, and sets the time of a campaign.
func (n *Node) orphan(s *slot, delay time.Duration) {
	s.owner = nil
	n.setServed(s, false)
	if !s.held() {
		return
	}
	v := &s.vacancy
	if !v.listed {
		v.listed, v.since = true, n.awake
		n.elections.orphans = append(n.elections.orphans, s)
	}
	v.since = min(v.since, n.awake)
	step := idleRankStep
	if n.awake < v.wantedUntil {
		step = rankStep
	}
	n.campaignAt(s, n.awake+delay+time.Duration(n.rank(s))*n.slowed(step))
}

// want notes that a request awaits the slot's owner. A dead node leaves thousands
// of slots, and taking all at once would make each wait for the work of the rest.
// So those that are wanted go at once, and the others a few at a time.
func (n *Node) want(id uint16) {
	s := n.slots[id]
	if !s.held() {
		return
	}
	v := &s.vacancy
	if n.awake >= v.wantedUntil && s.owner == nil && s.campaign == nil && v.tries == 0 && !v.spokenFor {
		n.campaignAt(s, min(v.retryAt, n.awake+time.Duration(n.rank(s))*n.slowed(rankStep)))
	}
	v.wantedUntil = n.awake + n.slowed(wantLasts)
}

// setCampaign starts or ends the slot's campaign.
func (n *Node) setCampaign(s *slot, c *campaign) {
	e := &n.elections
	if s.campaign = c; c != nil {
		e.running++
	} else if e.running--; e.heldBack && e.running <= n.limits.Campaigns/2 {
		e.next, n.nextTick = 0, 0
	}
}

func (n *Node) campaignAt(s *slot, at time.Duration) {
	s.vacancy.retryAt = at
	n.elections.next = min(n.elections.next, at)
	if at <= n.awake {
		n.nextTick = 0
	}
}

// vacate acts on the end of an epoch whose owner may have named a successor.
func (n *Node) vacate(s *slot, epoch uint32, successor NodeID) {
	switch successor {
	case 0:
		n.orphan(s, 0)
	case n.cfg.ID:
		n.orphan(s, 0)
		s.vacancy.resigned = epoch
		n.campaignAt(s, n.awake)
	default:
		n.orphan(s, n.slowed(rankStep))
		s.vacancy.spokenFor = true
	}
}

func (n *Node) onResign(e envelope, r *wire.Reader) {
	successor := NodeID(r.Uint64())
	if s := n.slots[e.slot]; r.Err() == nil && s != nil {
		// The sender may be a candidate that lost this very epoch to another.
		if n.Owner(s.id) == e.from.id {
			n.forgetOwner(s.id, e.epoch)
		}
		if s.owner == e.from && s.promise <= e.epoch {
			n.vacate(s, e.epoch, successor)
		}
	}
}

// rankOrphans starts the waits afresh, as a change among the peers may have
// opened the way.
func (n *Node) rankOrphans() {
	for _, s := range n.elections.orphans {
		if s.vacancy.tries = 0; s.owner == nil && s.campaign == nil {
			n.orphan(s, 0)
		}
	}
}

// rank counts the members that should try before this node does.
func (n *Node) rank(s *slot) (rank int) {
	h := &s.header
	if !h.votes(n.self) {
		return len(h.members)
	}
	wanted := n.placement(s.id)
	own := n.claim(s, &h.members[h.index(n.self)], wanted)
	for i := range h.members {
		if m := &h.members[i]; m.roles != 0 && m.peer.alive && n.claim(s, m, wanted) > own {
			rank++
		}
	}
	if n.grantOf(s).Epoch != 0 && s.through.Epoch == 0 {
		rank += 2 // members that are caught up go first
	}
	return rank
}

// claim orders the members: those that are fit, those that have not restarted,
// the preferred owner, its heir, and then by a hash that spreads the rest.
func (n *Node) claim(s *slot, m *member, wanted []NodeID) uint64 {
	score := (uint64(m.peer.id) ^ uint64(s.id)*0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
	score = (score ^ score>>32) * 0x94d049bb133111eb >> 4
	if place := slices.Index(wanted, m.peer.id); place == 0 || place == 1 {
		score |= 1 << (61 - place)
	}
	if m.present() {
		score |= 1 << 62
	}
	if n.fit(m.peer) {
		score |= 1 << 63
	}
	return score
}

func (n *Node) tickOrphans() {
	e := &n.elections
	if n.awake < e.next {
		return
	}
	e.next, e.heldBack = never, false
	for i := 0; i < len(e.orphans); i++ {
		switch s := e.orphans[i]; {
		case !s.vacant():
		case n.mustTakeTurn(s):
			e.heldBack, e.next = true, min(e.next, n.awake+busyTick)
		default:
			n.tickOrphan(s)
			e.next = min(e.next, s.vacancy.retryAt)
		}
	}
	e.orphans = slices.DeleteFunc(e.orphans, func(s *slot) bool {
		s.vacancy.listed = s.vacant()
		return !s.vacancy.listed
	})
}

func (n *Node) mustTakeTurn(s *slot) bool {
	v := &s.vacancy
	return n.elections.running >= n.limits.Campaigns && s.campaign == nil &&
		n.awake >= v.retryAt && n.awake >= v.wantedUntil && v.resigned == 0
}

func (s *slot) vacant() bool { return s.campaign != nil || s.owner == nil && s.held() }

func (n *Node) tickOrphan(s *slot) {
	h, v := &s.header, &s.vacancy
	switch {
	case n.awake < v.retryAt:
	case s.campaign != nil:
		n.failCampaign(s)
	case v.resigned != 0 && h.votes(n.self):
		n.prepare(s, n.newCampaign(s))
	case v.permit != nil || h.majority(func(i int) bool { return h.members[i].peer.alive }) ||
		h.everyone(func(i int) bool { return h.members[i].peer.alive }):
		n.probe(s)
	case v.tries == 0:
		v.tries, v.stuck, v.retryAt = 1, true, n.awake+longestRetry
	default:
		// The slot may have moved on to members that the header here does not name.
		v.tries = maxTries
		n.probe(s)
	}
}

const maxTries = 10

// failCampaign gives up, and waits longer each time before it tries again.
func (n *Node) failCampaign(s *slot) {
	n.abandon(s)
	v := &s.vacancy
	v.tries = min(v.tries+1, maxTries)
	wait := min(shortestRetry<<(v.tries-1), longestRetry)
	wait += time.Duration(n.random.Int64N(int64(wait / 2)))
	if n.awake < v.graceEnds {
		wait = min(wait, v.graceEnds-n.awake)
	}
	n.orphan(s, wait)
}
