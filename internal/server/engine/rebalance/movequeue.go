package rebalance

import (
	"cmp"
	"slices"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file has the slots that wait to move. An owner may have thousands for minutes, so no step and no lap visits them all.

const (
	// Each step of a move costs ten nodes a waking and a sync, however many slots take it together. So
	// even at the pace for clients, up to so many start at once, unless they copy more than togetherBytes.
	mostTogether, togetherBytes = 16, 256 << 10
)

// moveQueue is the waiting slots of one course. The first speaks for all.
type moveQueue struct {
	// Queues take turns by their rank.
	rank              int
	crew              *paxos.Crew
	wanted, newcomers []quorum.NodeID
	// slots may have some that are no longer in moveQueues.waiting.
	slots []*paxos.Slot
}

type moveQueues struct {
	list    []*moveQueue
	waiting keyslot.Set
}

// rankOf puts first the slots that their owner will give away. Each move adds to its work until then, and
// only those take some off it. Otherwise the slots go in order.
func (b *Balancer) rankOf(s *paxos.Slot) int {
	if slices.Index(b.courseOf(s).wanted, b.Links.Self().ID) == 0 {
		return keyslot.Count + int(s.ID())
	}
	return int(s.ID())
}

func (cs *moveQueues) add(s *paxos.Slot, c *course, rank int) {
	fits := func(v *moveQueue) bool { return v.crew == c.crew && slices.Equal(v.wanted, c.wanted) }
	i := len(cs.list) - 1
	for i >= 0 && !fits(cs.list[i]) {
		i--
	}
	if i < 0 {
		i, _ = slices.BinarySearchFunc(cs.list, rank, func(v *moveQueue, rank int) int { return cmp.Compare(v.rank, rank) })
		cs.list = slices.Insert(cs.list, i, &moveQueue{rank: rank, crew: c.crew, wanted: c.wanted, newcomers: slices.Clone(c.newcomers)})
	}
	cs.list[i].slots = append(cs.list[i].slots, s)
	cs.waiting.Add(s.ID())
}

// first returns nil once a queue has no slot left.
func (cs *moveQueues) first(v *moveQueue) *paxos.Slot {
	for ; len(v.slots) > 0; v.slots = v.slots[1:] {
		if cs.waiting.Has(v.slots[0].ID()) {
			return v.slots[0]
		}
	}
	return nil
}

// reviewQueues begins a lap. It disbands those whose slots must each be looked at.
func (b *Balancer) reviewQueues() {
	b.toMove.list = slices.DeleteFunc(b.toMove.list, func(v *moveQueue) bool {
		s := b.toMove.first(v)
		if s != nil && s.Crew() == v.crew && s.Leader().Serves() && !b.Links.Health.Retiring() && !b.announcementDue(s) {
			b.lapBy(b.Clock.Awake + lapAgainAfter)
			b.hurryIfShort(s)
			return false
		}
		for _, s := range v.slots {
			b.toMove.waiting.Remove(s.ID())
		}
		return true
	})
}

// startMoves passes over a queue while one of its newcomers has enough on the way, or one of its links has no credit.
// It reports whether more could start, but for the pace or the given limit.
func (b *Balancer) startMoves(most int) (more bool) {
	defer func() { b.moves.noteMoving(b.Links.Shard(), b.toMove.waiting.Len() > 0) }()
	together := min(mostTogether, int(togetherBytes/(1+b.slotBytes()))) / b.Limits.Shards
	for _, v := range b.toMove.list {
		for started := 0; len(b.moves.list) < b.mostMoves(); started++ {
			s := b.toMove.first(v)
			if s == nil {
				break
			}
			if most == 0 || b.paced() && !b.pace.allows() && (started == 0 || started >= together) {
				return true
			}
			if !b.moves.admits(v.newcomers, b.mostMoves(), b.Clock.Awake) || !b.Links.HasCredit(s.Header()) {
				break
			}
			most--
			b.toMove.waiting.Remove(s.ID())
			b.redirect(s)
		}
	}
	return false
}
