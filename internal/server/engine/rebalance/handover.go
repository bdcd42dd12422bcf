package rebalance

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine/hub"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file says to whom a slot is handed over, and when.

const (
	// handOversInStep bounds those of all shards. Each is a takeover that starts at once, and has no pre-vote.
	// It takes some 20 µs at every member, whose clients wait meanwhile. So there are fewer while the pace applies.
	handOversInStep, pacedHandOvers = 32, 8
	// Slots with hotRate operations a second go back first, however busy this node is. The rest go in order, so that clients' routes stay short.
	hotRate = 500
)

// awaitBetterOwner is for a slot that has its members. If one of them should own it, their catch-ups go first here,
// since a node that stands in for others has little time to spare until it has given their slots back.
func (b *Balancer) awaitBetterOwner(s *paxos.Slot) {
	if b.courseOf(s).better != nil {
		tenure := max(b.Clock.Awake-b.owned.At(int(s.ID())).startedAt, shortestTenure)
		b.Repair.Prefer(s.Leader(), int(float64(b.Operations(s.ID()))/tenure.Seconds()/hotRate))
		b.toHandOver.Add(s.ID())
	}
}

func (b *Balancer) startHandOvers(most int) {
	room := handOversInStep / b.Limits.Shards
	if b.paced() {
		room = max(pacedHandOvers/b.Limits.Shards, 1)
	}
	if b.successorsLag() && !b.Links.Health.Retiring() {
		return
	}
	for ; most > 0 && room > 0 && b.toHandOver.Len() > 0; most-- {
		s := b.Node.Slot(b.toHandOver.take())
		if !b.Links.Health.Retiring() && !b.Links.HasCredit(s.Header()) {
			b.toHandOver.Add(s.ID())
			return
		}
		if b.redirect(s) {
			b.Links.Charge(s.Header(), hub.LongChore)
			b.handedOver.Push(handOver{s, b.Clock.Awake})
			room--
		}
	}
}

type handOver struct {
	slot *paxos.Slot
	at   time.Duration
}

// successorsLag reports whether a slot that was handed over is overdue to serve again. Any more would wait behind it.
func (b *Balancer) successorsLag() bool {
	for ; b.handedOver.Len() > 0; b.handedOver.Pop() {
		oldest := b.handedOver.Nth(0)
		s, waited := oldest.slot, b.Clock.Awake-oldest.at
		if open := s.Held() && (!s.Served() || s.Leader() != nil && !s.Leader().Serves()); open && waited < timing.GiveUpAfter {
			return waited > b.Elections.SuccessorsTime(s)/2
		}
	}
	return false
}

// catchingUp reports whether a sound member has yet to be caught up. A successor would have to do that before it served.
func (b *Balancer) catchingUp(l *paxos.Leader) bool {
	return slices.ContainsFunc(l.Slot().Header().Members, func(m quorum.Member) bool {
		return b.Repair.Awaits(l, m.Peer) && b.Links.Health.Fit(m.Peer) && !b.Links.Backlogged(m.Peer)
	})
}

// betterOwner reports whether a slot is worth handing over. Within a tier only the
// preferred owner is, so that a slot does not pass from one stand-in to another.
func (b *Balancer) betterOwner(s *paxos.Slot, p *quorum.Peer) bool {
	tier := b.Elections.Tier
	return p.ID == b.Placement(s.ID())[0] || tier(s.ID(), p.ID) < tier(s.ID(), b.Links.Self().ID)
}

// Successor returns the best other member that could own the slot at once, or nil.
func (b *Balancer) Successor(l *paxos.Leader) (best *quorum.Peer) {
	var bestClaim uint64
	members := l.Slot().Header().Members
	for i := range members {
		if m := &members[i]; b.couldSucceed(l, m) {
			if claim := b.Elections.Claim(l.Slot(), m); claim >= bestClaim {
				best, bestClaim = m.Peer, claim
			}
		}
	}
	return best
}

func (b *Balancer) couldSucceed(l *paxos.Leader, m *quorum.Member) bool {
	if m.Peer == b.Links.Self() || !m.Roles.InBoth() || !b.Links.Health.Fit(m.Peer) {
		return false
	}
	f := l.Follower(m.Peer)
	return f.Trusted && (f.State == paxos.Current || b.Repair.Spared(l, m.Peer))
}

// wants reports whether a better owner should be given its slot now.
func (b *Balancer) wants(p *quorum.Peer) bool {
	return !b.Links.Health.Sated(p) && b.Links.MayGiveTo(p)
}
