package paxos

import "unsafe"

// Stock is what a Node keeps only to use it again. It decides nothing.
type Stock struct {
	followerSets map[followerKey]*followerSet
	spare        []*cohort
	// asked are the peers of the last batch.
	asked []*debtor
	// slotAt indexes the newest array of slots. Naming its type here would make a Slot's size depend on itself.
	slotAt func(int) *Slot
}

// mostFollowerSets bounds those that are kept for sharing. A leader's own stays valid when they are forgotten.
const mostFollowerSets = 4096

func (s *Stock) share(p *followerSet) *followerSet {
	shared := s.followerSets[p.followerKey]
	if shared == nil {
		if s.followerSets == nil || len(s.followerSets) == mostFollowerSets {
			s.followerSets = map[followerKey]*followerSet{}
		}
		shared = new(*p)
		shared.tabulate()
		s.followerSets[p.followerKey] = shared
	}
	return shared
}

// So many cohorts are kept for their memory, if they have room for no more than so many questions.
const mostSpareCohorts, largestSpareCohort = 64, 2048

func (s *Stock) takeCohort() *cohort {
	if len(s.spare) == 0 {
		return new(cohort)
	}
	last := len(s.spare) - 1
	c := s.spare[last]
	s.spare = s.spare[:last]
	return c
}

func (s *Stock) giveCohort(c *cohort) {
	if len(s.spare) < mostSpareCohorts && cap(c.questions) <= largestSpareCohort {
		clear(c.questions)
		*c = cohort{questions: c.questions[:0]}
		s.spare = append(s.spare, c)
	}
}

// linedSlot fills whole cache lines.
type linedSlot struct {
	Slot
	_ [64 - unsafe.Sizeof(Slot{})%64]byte
}

// slotsAtOnce take over 32 KB, so Go starts them at a page. A single one would lie 8 bytes into a line, behind the allocator's header.
const slotsAtOnce = 128

// takeSlot returns an empty one for a node that has so many. With few, they stay cached wherever they lie.
func (s *Stock) takeSlot(known int) *Slot {
	if known < slotsAtOnce {
		return new(Slot)
	}
	if known%slotsAtOnce == 0 {
		slots := make([]linedSlot, slotsAtOnce)
		s.slotAt = func(i int) *Slot { return &slots[i].Slot }
	}
	return s.slotAt(known % slotsAtOnce)
}
