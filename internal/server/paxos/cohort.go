package paxos

import (
	"slices"

	"github.com/regrid/regrid/internal/prefetch"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file counts the answers to a batch once for all the slots that have the same set of followers.
//
// That changes no rule of Paxos. To a leader it is as if the first answers had been delayed until
// they were a majority, and the rest had been lost. So it is visited once, and not for each member.

type questionKind byte

const (
	accepts questionKind = iota
	confirms
	polls
	questionKinds
)

// question is an accept up to a seq, or a confirm of a round.
type question struct {
	leader *Leader
	number uint64
}

// cohort is the questions of one kind that one batch puts to one set of followers.
type cohort struct {
	set       *followerSet
	kind      questionKind
	questions []question
	// awaited are the members that may yet answer, and agreed those that have said yes to every question.
	awaited, agreed seats
	// holding says that the leaders have yet to hear of those. Otherwise they hear of each answer as it comes.
	holding bool
	// era is the one in which its first question was asked.
	era uint64
}

// lookAhead is how many questions' leaders are prefetched together.
const lookAhead = 16

// living yields the questions whose tenures have not ended.
func (c *cohort) living(yield func(question) bool) {
	var ahead prefetch.List
	for group := range slices.Chunk(c.questions, lookAhead) {
		for _, q := range group {
			if q.leader.Prefetch(&ahead); !c.holding {
				q.leader.prefetchFollowers(&ahead)
			}
		}
		ahead.Fetch()
		for _, q := range group {
			if !q.leader.ended && !yield(q) {
				return
			}
		}
	}
}

// hear takes a member's yes for every slot but the given ones.
func (b *sentBatches) hear(c *cohort, seat seats, except []uint16) {
	if len(except) == 0 {
		c.agreed |= seat
	} else {
		b.release(c)
	}
	if !c.holding {
		c.pass(seat, except)
	} else if c.set.decides(c.agreed) {
		c.decide()
		b.release(c)
	}
	if c.kind == confirms && c.agreed == c.set.others() {
		b.swear(c)
	}
}

// decide tells the leaders that a majority agrees. It keeps the questions of those whose followers have changed
// since they asked, for they must count for themselves.
func (c *cohort) decide() {
	changed := c.questions[:0]
	for q := range c.living {
		if q.leader.set == c.set {
			q.carry(c.kind)
		} else {
			changed = append(changed, q)
		}
	}
	clear(c.questions[len(changed):])
	c.questions = changed
}

// release stops holding a cohort's answers back.
func (b *sentBatches) release(c *cohort) {
	if c.holding {
		i := slices.Index(b.holding, c)
		c.holding, b.holding = false, slices.Delete(b.holding, i, i+1)
		c.pass(c.agreed, nil)
	}
}

// held returns the cohorts of a kind that hold answers back.
func (b *sentBatches) held(kind questionKind) []*cohort {
	return slices.DeleteFunc(slices.Clone(b.holding), func(c *cohort) bool { return c.kind != kind })
}

func (c *cohort) pass(from seats, except []uint16) {
	for q := range c.living {
		if _, refused := slices.BinarySearch(except, q.leader.id); !refused {
			for i := range from.each {
				q.agree(c.kind, c.set.peers[i])
			}
		}
	}
}

// agree takes one member's yes.
func (q question) agree(kind questionKind, from *quorum.Peer) {
	switch l := q.leader; {
	case l.ended: // The answer before has completed a hand-over.
	case kind == accepts:
		l.onStored(from, q.number)
	default:
		l.onConfirmed(from, q.number)
	}
}

// carry takes a trusted majority's.
func (q question) carry(kind questionKind) {
	switch l := q.leader; {
	case kind == accepts && q.number > l.chosen:
		l.choose(q.number)
		l.proceed()
	case kind != accepts && q.number > l.confirmed:
		l.confirm(q.number)
	}
}
