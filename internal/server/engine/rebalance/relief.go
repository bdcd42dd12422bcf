package rebalance

import (
	"github.com/regrid/regrid/internal/server/engine/elect"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file has an overloaded node give a part of its slots to members with time to spare, again and again until it keeps up.

// A slot with over one of hotParts of the node's work stays, since it would overload the next owner too: the
// steward places those. If all the others together have less, they stay as well, since that would be no relief.
const hotParts = 8

// relief is a shard's share in that.
type relief struct {
	// judged is the last verdict that it has acted on, and work what the node had done by then.
	judged verdict
	work   uint64
	// cool are the slots that may go. The next so many of them are the present part.
	cool  slotQueue
	turns int
}

// planRelief acts on each new verdict. The first spell of an overload only starts the count of each slot's work.
func (b *Balancer) planRelief(v verdict, work uint64) {
	r := &b.relief
	if v == r.judged {
		return
	}
	part := (work - r.work) / hotParts
	r.judged, r.work = v, work
	if !v.overloaded || !b.MayRelieve {
		r.turns = 0
		return
	}
	var coolWork uint64
	r.cool.Set = b.Node.Owned()
	for id := range new(r.cool.Set).All {
		t, operations := b.owned.At(int(id)), b.Operations(id)
		if done := operations - t.operations; done <= part {
			coolWork += done
		} else {
			r.cool.Remove(id)
		}
		t.operations = operations
	}
	if r.turns = min(r.turns, r.cool.Len()); v.give && coolWork*uint64(b.Limits.Shards) > part {
		r.turns, b.next = (r.cool.Len()+givenParts-1)/givenParts, b.Clock.Awake
	}
}

// relieve starts a step's hand-overs. Their slots' requests are late already, so they keep to no other pace.
func (b *Balancer) relieve() {
	r := &b.relief
	for room := handOversInStep / b.Limits.Shards; room > 0 && r.turns > 0; r.turns-- {
		s := b.Node.Slot(r.cool.take())
		if !b.settled(s) || b.newlyOwned(s) || b.catchingUp(s.Leader()) {
			continue
		}
		if p := b.helper(s.Leader()); p != nil && !b.Links.Health.Strained(p) {
			s.Leader().HandOver(p)
			b.Burden.gave(b.Clock.Awake)
			room--
		}
	}
}

// helper returns the member whose turn it is to take a stripe of slots, or nil. If that has no time
// to spare, the stripe stays, so that no member gets more because others can take nothing.
func (b *Balancer) helper(l *paxos.Leader) *quorum.Peer {
	s, tier := l.Slot(), b.Elections.Tier
	able := make([]*quorum.Peer, 0, quorum.MaxMembers)
	for _, m := range s.Header().Members {
		if b.couldSucceed(l, &m) && b.Links.MayGiveTo(m.Peer) && tier(s.ID(), m.Peer.ID) <= tier(s.ID(), b.Links.Self().ID) {
			able = append(able, m.Peer)
		}
	}
	if len(able) == 0 {
		return nil
	}
	return able[int(s.ID()/elect.Stripe)%len(able)]
}
