package paxos

import (
	"slices"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file decides whether the answers to a pre-vote or a prepare are a quorum.
//
// Only once-trusted members count: those that hold the slot and have had a grant in
// it. One that is still trusted has forgotten nothing. Any other has restarted, and its
// disk may be an old copy. A member that is lost, empty or shown to be old never
// counts, because the header that names it may be long out of date, and its loss
// would then hide the header that came next. Nor does one that its copy has superseded.

// basis is the kind of quorum that a campaign has. The real ones are in order of safety, the
// safest first.
type basis byte

const (
	noQuorum basis = iota
	// afterGrace is no quorum yet, but becomes byAssumption when the wait for missing members
	// has ended.
	afterGrace
	// byTrust is a trusted majority.
	byTrust
	// byAll includes restarted members, and enough of them that it is still a majority if any
	// minority of the disks are old copies. Or else its trusted members have witnessed all; see absence.go.
	byAll
	// byAssumption is a majority only if at most one disk is an old copy, or none is and a
	// Permit or BareMajority vouches for that.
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

// Automatic says who goes on after the grace without a Permit. The values are in order of safety, the safest first.
type Automatic byte

const (
	// Strict allows for a whole minority of old disks, and so has no grace.
	Strict Automatic = iota
	// FourOfFive allows for one. Two reverted volumes can then lose a write.
	FourOfFive
	// BareMajority allows for none.
	BareMajority
)

// leeway is what lets a takeover go ahead with a weaker quorum than byAll. It lasts until the
// slot has an owner.
type leeway struct {
	graceEnded bool
	permit     *Permit
	// accounted says that the last campaign lacked only a Permit.
	accounted bool
	// yielded says that a campaign has been left to a member with a later copy.
	yielded bool
}

// EndGrace stops campaigns waiting for missing members, until the slot has had an owner.
func (s *Slot) EndGrace() { s.leeway.graceEnded = true }

// judge returns what the answers so far amount to.
func (c *candidate) judge() basis {
	s, permit := c.slot, c.permit()
	own := c.elector(s.node.self)
	switch {
	case own == nil || !own.agrees:
		return noQuorum
	case permit != nil && permit.Kind == Salvage && c.includes(permit.Quorum):
		return bySalvage
	case !c.header.Votes(s.node.self):
		return noQuorum
	case c.survives(quorum.MaxMembers, false):
		return c.allowForFull()
	case c.survives(quorum.MaxMembers, true):
		return byAll
	case c.witnessed():
		return byAll
	case !c.unopposed():
		return noQuorum
	case permit != nil && permit.Kind == Resume && c.includes(permit.Quorum) && c.vouchedFor(permit.Quorum, permit.Wary):
		return byAssumption
	case !c.survives(s.node.oldDisksAssumed()+c.inDoubt(), true):
		return noQuorum
	case !s.leeway.graceEnded:
		return afterGrace
	}
	return byAssumption
}

// allowForFull judges a trusted majority. If that needs a full member, it may never accept the
// sweep, nor so choose a header that names anyone else. So untrusted members with room are waited for, and
// named as if there were no such majority. Every quorum byTrust is also one byAll.
func (c *candidate) allowForFull() basis {
	if c.header.Majority(func(m *quorum.Member) bool { return c.trusts(m) && !m.Peer.Full() }) {
		return byTrust
	}
	found := byTrust
	for i := range c.header.Members {
		m := &c.header.Members[i]
		switch el := c.elector(m.Peer); {
		case el == nil || m.Roles == 0 || m.Peer.Full() || m.Peer.Stalled || c.trusts(m):
		case el.agrees:
			return byAll
		case !el.answered:
			found = noQuorum
		}
	}
	return found
}

func (n *Node) oldDisksAssumed() int {
	switch n.Automatic {
	case FourOfFive:
		return 1
	case BareMajority:
		return 0
	}
	return quorum.MaxMembers
}

// inDoubt counts the electors that are taken for old, beside those that are assumed.
func (c *candidate) inDoubt() (count int) {
	for i := range c.electors {
		if el := &c.electors[i]; el.inDoubt || c.doubtedByHeader(el) {
			count++
		}
	}
	return count
}

// survives reports whether the once-trusted members that agree hold a majority of both
// sets even if up to oldDisks of the restarted ones, and at most quorum.OldDisks,
// are old copies. Without withRestarted, only the trusted count.
func (c *candidate) survives(oldDisks int, withRestarted bool) bool {
	return c.survivesIn(quorum.InOld, oldDisks, withRestarted) && c.survivesIn(quorum.InNew, oldDisks, withRestarted)
}

func (c *candidate) survivesIn(set quorum.Roles, oldDisks int, withRestarted bool) bool {
	trustCounts := c.trustCounts()
	size, trusted, restarted := 0, 0, 0
	for i := range c.header.Members {
		m := &c.header.Members[i]
		if m.Roles&set == 0 {
			continue
		}
		size++
		switch el := c.elector(m.Peer); {
		case el == nil || !el.agrees || !el.onceTrusted || c.superseded(m, el):
		case m.Trusts(el.grant) && trustCounts:
			trusted++
		case withRestarted:
			restarted++
		}
	}
	return 2*(trusted+restarted-min(restarted, oldDisks, quorum.OldDisks(size, c.slot.node.Replicas))) > size
}

// unopposed reports whether all who were asked agree, so that the merge has every
// copy that can be had. A promise from a stalled disk is not waited for.
func (c *candidate) unopposed() bool {
	return !slices.ContainsFunc(c.electors, func(el elector) bool { return !el.agrees && (el.answered || !el.peer.Stalled) })
}

// includes reports whether each of these very incarnations agrees.
func (c *candidate) includes(voters []Voter) bool {
	return !slices.ContainsFunc(voters, func(v Voter) bool {
		return !slices.ContainsFunc(c.electors, func(el elector) bool {
			return el.agrees && el.peer.ID == v.ID && el.peer.Incarnation == v.Incarnation
		})
	})
}

// vouchedFor reports whether the trusted and a permit's voters are a majority. Any other member
// may have been put back to an old disk since the permit was given. Whoever gave it has allowed for a note of absence.
func (c *candidate) vouchedFor(voters []Voter, wary bool) bool {
	h := c.header.WithAbsence(quorum.Absence{})
	return h.Majority(func(m *quorum.Member) bool {
		el := c.elector(m.Peer)
		if wary && el != nil && c.doubtedByHeader(el) {
			return false
		}
		named := slices.Contains(voters, Voter{m.Peer.ID, m.Peer.Incarnation})
		return c.counts(m) && (named || m.Trusts(el.grant))
	})
}

// accounted reports whether most members were once trusted, and the rest are empty, replaced or lost.
func (c *candidate) accounted() bool {
	return c.survives(0, true) && c.header.Everyone(func(m *quorum.Member) bool { return c.elector(m.Peer) != nil || m.Peer.Successor != nil })
}

// leap returns how many epochs a prepare on the campaign's basis skips.
func (c *candidate) leap() uint32 {
	switch random := c.slot.node.random; c.basis {
	case byAssumption:
		return 1 + random.Uint32N(assumptionLeap)
	case bySalvage:
		return SalvageLeap + random.Uint32N(assumptionLeap)
	}
	return 0
}
