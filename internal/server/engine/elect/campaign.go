package elect

import (
	"cmp"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file starts the campaigns whose time has come, at a pace that leaves room for requests.

// Tick starts the campaigns that are due, and ends those that have taken too long.
func (e *Elections) Tick() {
	e.reviewLongWaits()
	if e.clock.Awake < e.next {
		e.clock.TickBy(e.next)
		return
	}
	e.next = timing.Never
	if e.clock.Awake >= e.startedAt+timing.BusyTick {
		e.started, e.startedAt = 0, e.clock.Awake
	}
	var passed []vacantSlot
	e.vacant = slices.DeleteFunc(e.vacant, func(entry vacantSlot) bool {
		// In a failover nearly every batch gets here, with thousands of slots that must wait.
		// That is told from the vacancy alone, since each slot would cost several cache misses.
		v := entry.vacancy
		switch s := entry.slot; {
		case e.clock.Awake < v.retryAt:
			e.dueAt(v.retryAt)
		case e.mustTakeTurn(v):
			e.dueAt(e.startedAt + timing.BusyTick)
		case !s.Vacant():
			v.listed = false
			v.open = v.open && s.Leader() != nil
		case e.othersAreAtWork(s):
			e.campaignAt(s, e.filledAt+e.headStart(s, idleRankStep))
		case e.idle(v) && !e.links.HasCredit(s.Header()):
			// It has had its turn, and goes to the back. So slots with other members go on, and no tick looks at all.
			e.started, passed = e.started+1, append(passed, entry)
			e.dueAt(e.startedAt + timing.BusyTick)
			return true
		default:
			e.campaign(s)
			if !v.running && s.Campaigning() {
				e.links.Charge(s.Header())
			}
			e.count(s)
		}
		return !v.listed
	})
	e.vacant = append(e.vacant, passed...)
}

// reviewLongWaits cuts each long wait to what it would be if it began now. Waits are made of round
// trips and queues, so one that began amid congestion would otherwise outlast that by many seconds.
func (e *Elections) reviewLongWaits() {
	now := e.clock.Awake
	if now < e.reviewAt {
		return
	}
	e.reviewAt = now + timing.GiveUpAfter
	for _, entry := range e.vacant {
		switch s, v := entry.slot, entry.vacancy; {
		case v.retryAt <= now+longestRetry || !s.Vacant():
		default:
			if v.spokenFor && v.tries == 0 {
				v.turnsBegin = min(v.turnsBegin, now+e.successorsTime(s))
			}
			before := v.retryAt
			e.keepTurn(s)
			e.campaignAt(s, min(before, v.retryAt))
		}
	}
}

// idle reports whether a slot's campaign has yet to start, and no one awaits it.
func (e *Elections) idle(v *vacancy) bool {
	return !v.running && e.clock.Awake >= v.wantedUntil && v.resigned == 0
}

// mustTakeTurn reports whether an idle slot must wait. What disturbs requests is the work of
// campaigns, and not their waits for disks and far members. So it is their pace that is limited.
func (e *Elections) mustTakeTurn(v *vacancy) bool {
	return e.idle(v) && (e.started >= e.limits.Campaigns || e.running >= ticksUnderWay*e.limits.Campaigns)
}

// othersAreAtWork reports whether to leave an idle slot to a member with a better claim, because
// other vacancies are still being filled. That member is probably only waiting for the slot's
// turn, and two campaigns for one slot would spoil each other. But requests also fill vacancies,
// and that member may lack the slot, so the wait is bounded.
func (e *Elections) othersAreAtWork(s *paxos.Slot) bool {
	v, now := e.of(s), e.clock.Awake
	return e.idle(v) && v.tries == 0 && now < e.filledAt+e.headStart(s, idleRankStep) &&
		now < max(v.since, e.peersChangedAt)+time.Duration(e.betterClaims(s))*longestRetry
}

func (e *Elections) campaign(s *paxos.Slot) {
	h, v := s.Header(), e.of(s)
	if v.graceEnds != 0 && e.clock.Awake >= v.graceEnds {
		v.graceEnds = 0
		s.EndGrace()
	}
	resigned := v.resigned
	v.resigned = 0
	switch {
	case s.Campaigning():
		e.review(s)
	case resigned != 0 && h.Votes(e.links.Self()):
		s.Succeed(resigned)
	case v.tries == 0 && (s.Permitted() || h.Majority(heard) || h.Everyone(heard)):
		s.Campaign(nil)
	case v.tries == 0 && !e.mayHaveMoved(s):
		v.tries, v.stuck = 1, true
		e.campaignAt(s, e.clock.Awake+longestRetry)
	default:
		if !s.Permitted() && !h.Majority(heard) && !h.Everyone(heard) {
			v.tries = maxTries
		}
		// The slot may have moved on to members that the header here does not name.
		s.Campaign(e.placement(s.ID()))
	}
}

// review looks at a campaign whose step takes long.
func (e *Elections) review(s *paxos.Slot) {
	v, now := e.of(s), e.clock.Awake
	giveUpAt := v.advancedAt + e.links.Slowed(timing.GiveUpAfter)
	// A register that is on its way would be thrown away, and the next campaign would ask again.
	onItsWay := func(p *quorum.Peer) bool { return e.links.Answered(p) < v.advancedAt+timing.GiveUpAfter }
	switch rivals := s.Rivals(); {
	case len(rivals) > 0 && !v.gaveWay: // Only once, since no other may be in touch with a majority.
		v.gaveWay = true
		s.LeaveTo(slices.MaxFunc(rivals, func(a, b *quorum.Member) int { return cmp.Compare(e.Claim(s, a), e.Claim(s, b)) }).Peer)
	case now < giveUpAt:
		e.campaignAt(s, min(giveUpAt, now+timing.IdleTick))
	case s.Fetches(onItsWay):
		e.campaignAt(s, now+timing.IdleTick)
	default:
		s.GiveUp()
	}
}

// mayHaveMoved reports whether the placement names a node that the header here does not.
// A former member must ask those, as its fellow members may all be gone.
func (e *Elections) mayHaveMoved(s *paxos.Slot) bool {
	return slices.ContainsFunc(e.placement(s.ID()), func(id quorum.NodeID) bool {
		return !slices.ContainsFunc(s.Header().Members, func(m quorum.Member) bool { return m.Peer.ID == id })
	})
}
