package rebalance

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// announcementLasts is when a future member is told again, in case it has restarted or a frame was lost.
const announcementLasts = 30 * time.Second

// course is where a crew's slots with the same placement have to go. They lie in long runs, so it is worked out once for each.
type course struct {
	crew   *paxos.Crew
	wanted []quorum.NodeID
	// arrived says that they have the wanted members.
	arrived bool
	// newcomers should have a vote, and have none. Of those, strangers are no members at all.
	newcomers []quorum.NodeID
	strangers []*quorum.Peer
	// better is the first of the wanted that is fit, and would be a better owner than this node.
	better *quorum.Peer
	// short says that they replace a member that has just died.
	short bool
}

// courseOf returns a slot's, which lasts until the next call.
func (b *Balancer) courseOf(s *paxos.Slot) *course {
	c, wanted := &b.course, b.Placement(s.ID())
	if c.crew == s.Crew() && slices.Equal(c.wanted, wanted) {
		return c
	}
	h := s.Header()
	*c = course{crew: s.Crew(), wanted: wanted, arrived: h.Is(wanted), newcomers: c.newcomers[:0], strangers: c.strangers[:0]}
	for _, id := range wanted {
		p := b.Links.Peer(id)
		if !h.Votes(p) {
			c.newcomers = append(c.newcomers, id)
		}
		if c.better == nil && p != b.Links.Self() && b.Links.Health.Fit(p) && b.betterOwner(s, p) {
			c.better = p
		}
		if !h.Has(p) {
			c.strangers = append(c.strangers, p)
		}
	}
	c.short = slices.ContainsFunc(h.Members, func(m quorum.Member) bool {
		return !m.Peer.Alive && m.Roles != 0 && !slices.Contains(wanted, m.Peer.ID) && b.Clock.Awake-b.Links.HeardAt(m.Peer) < freshLoss
	})
	return c
}

// announce tells the nodes that should hold a slot, and do not yet, who owns it. Others look for it there, and its turn
// to move may be a long way off. Once they are told their links may rest: an owner may have hundreds of future members.
func (b *Balancer) announce(s *paxos.Slot) {
	if !b.announcementDue(s) {
		return
	}
	t, strangers := b.owned.At(int(s.ID())), b.courseOf(s).strangers
	t.announced, t.announcedAt = b.sumOfLinks(strangers, true), b.Clock.Awake
	for _, p := range strangers {
		s.Leader().Announce(p)
	}
}

// announcementDue reports whether one of them could now be told. It asks for links to those that have yet to be.
func (b *Balancer) announcementDue(s *paxos.Slot) bool {
	t, strangers := b.owned.At(int(s.ID())), b.courseOf(s).strangers
	if b.Clock.Awake-t.announcedAt >= announcementLasts {
		t.announced = 0
	}
	if t.announced == b.sumOfLinks(strangers, false) {
		return false
	}
	for _, p := range strangers {
		b.Links.NeedFor(p, lapAgainAfter+timing.IdleTick)
	}
	return t.announced != b.sumOfLinks(strangers, true)
}

// sumOfLinks returns a number that changes with the peers, and when the link to one has ended.
func (b *Balancer) sumOfLinks(peers []*quorum.Peer, onlyAlive bool) (sum uint64) {
	for _, p := range peers {
		if p.Alive || !onlyAlive {
			sum += uint64(p.ID) * (1 + uint64(b.Links.Generation(p)))
		}
	}
	return sum
}
