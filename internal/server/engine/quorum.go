package engine

import (
	"slices"
	"time"
)

// This file decides whether the answers to a probe or a prepare are a quorum.
//
// Only witnesses count: members that hold the slot and have once been trusted in
// it. A trusted witness has forgotten nothing. Any other has restarted, and its
// disk may be an old copy. A member that is lost, empty or shown to be old never
// counts, because the header that names it may be long out of date, and its loss
// would then hide the header that came next.

// basis is what a quorum rests on, the safest first.
type basis byte

const (
	noQuorum basis = iota
	// byTrust is a trusted majority.
	byTrust
	// byAll holds a majority even if any minority of the disks are old copies.
	byAll
	// byAssumption holds one if no more than one is, or a Permit vouches for it.
	byAssumption
	// bySalvage is every copy that is left, and may lack saved writes.
	bySalvage
)

const (
	// assumptionLeap bounds the random leap of an epoch that is won byAssumption. If the
	// assumption is wrong, a forgotten promise then seldom makes one epoch serve twice.
	assumptionLeap = 1 << 12
	// SalvageLeap keeps the epochs after a recovery clear of any that lost members used.
	SalvageLeap = 1 << 16
)

// leeway is what lets a takeover go ahead with less than byAll. It lasts until
// the slot has an owner.
type leeway struct {
	// graceEnds is when missing members are no longer waited for. It is zero until
	// the others have been found to be enough.
	graceEnds time.Duration
	permit    *Permit
}

// SetAutoResume says whether a bare majority of witnesses serves after the grace,
// on the operator's standing word that no disk is ever put back to an old copy.
func (n *Node) SetAutoResume(on bool) { n.autoResume = on }

// witness reports whether the slot here has ever been trusted, under any incarnation.
func (s *slot) witness() bool { return s.grant.Epoch != 0 }

// quorum judges a campaign's answers so far. It starts the grace if they will do after it.
func (n *Node) quorum(s *slot, c *campaign) basis {
	permit := s.vacancy.permit
	own := c.elector(n.self)
	switch {
	case own == nil || !own.agrees:
		return noQuorum
	case permit != nil && permit.Kind == Salvage && !permit.Ballot.Less(c.headerBallot) && c.includes(permit.Quorum):
		return bySalvage
	case !c.header.votes(n.self):
		return noQuorum
	case c.survives(maxMembers, false):
		return byTrust
	case c.survives(maxMembers, true):
		return byAll
	case !c.unopposed():
		return noQuorum
	case permit != nil && permit.Kind == Resume && c.includes(permit.Quorum) && c.survives(0, true):
		return byAssumption
	case !c.survives(n.oldDisksAssumed(), true):
		return noQuorum
	}
	if s.vacancy.graceEnds == 0 {
		s.vacancy.graceEnds = n.awake + n.limits.Grace
	}
	if n.awake < s.vacancy.graceEnds {
		return noQuorum
	}
	return byAssumption
}

func (n *Node) oldDisksAssumed() int {
	if n.autoResume {
		return 0
	}
	return 1
}

// survives reports whether the witnesses that agree hold a majority of both member
// sets even if up to oldDisks of the restarted ones, and at most a minority of the
// set, are old copies. Without withRestarted, only the trusted count.
func (c *campaign) survives(oldDisks int, withRestarted bool) bool {
	for _, set := range []roles{inOld, inNew} {
		size, trusted, restarted := 0, 0, 0
		for i := range c.header.members {
			m := &c.header.members[i]
			if m.roles&set == 0 {
				continue
			}
			size++
			switch el := c.elector(m.peer); {
			case el == nil || !el.agrees || !el.witness:
			case m.trusts(el.grant):
				trusted++
			case withRestarted:
				restarted++
			}
		}
		if 2*(trusted+restarted-min(restarted, oldDisks, (size-1)/2)) <= size {
			return false
		}
	}
	return true
}

// unopposed reports whether all who were asked agree, so that the merge has every
// copy that can be had. A promise from a stalled disk is not waited for.
func (c *campaign) unopposed() bool {
	return !slices.ContainsFunc(c.electors, func(el elector) bool {
		return !el.agrees && (el.answered || el.peer.flags&flagStalled == 0)
	})
}

// includes reports whether each of these very incarnations agrees.
func (c *campaign) includes(voters []Voter) bool {
	return !slices.ContainsFunc(voters, func(v Voter) bool {
		return !slices.ContainsFunc(c.electors, func(el elector) bool {
			return el.agrees && el.peer.id == v.ID && el.peer.incarnation == v.Incarnation
		})
	})
}

// accounted reports whether most members are witnesses, and the rest are empty or lost.
func (c *campaign) accounted() bool {
	return c.survives(0, true) && c.header.everyone(func(i int) bool { return c.elector(c.header.members[i].peer) != nil })
}

// leap returns how many epochs a prepare on this basis skips.
func (n *Node) leap(b basis) uint32 {
	switch b {
	case byAssumption:
		return 1 + n.random.Uint32N(assumptionLeap)
	case bySalvage:
		return SalvageLeap + n.random.Uint32N(assumptionLeap)
	}
	return 0
}

// refoundedHeader returns the header that a takeover with no trusted majority must
// write: one that names afresh each member that is not trusted. After a salvage its
// members are the nodes that had a copy.
func (n *Node) refoundedHeader(s *slot, c *campaign) header {
	h := s.header.clone()
	if c.basis == bySalvage {
		h.members = nil
		for _, v := range c.salvagers {
			h.members = append(h.members, n.newMember(v.ID, v.Incarnation, inBoth))
		}
		return h
	}
	for i := range h.members {
		m := &h.members[i]
		if el := c.elector(m.peer); el != nil && !m.trusts(el.grant) {
			*m = n.newMember(m.peer.id, m.peer.incarnation, m.roles)
		}
	}
	return h
}
