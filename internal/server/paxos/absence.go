package paxos

import "github.com/regrid/regrid/internal/server/paxos/quorum"

// This file lets a slot outlast a reboot while two of its five members are away.
//
// Say that D and E are away, and C reboots. Its disk may be an old copy, so for all that A and B know, C has
// chosen writes with D and E and forgotten them. A note in the header rules that majority out beforehand.
// The caller says when one is wanted.
//
// The note has D and E as away, and C as tied: a tied member is no majority with those who are away. After a long
// absence A, B and C are all tied. Under a proven note, trusted electors are witnesses if it leaves no majority without
// them. If it rules the trusted electors out, they count as lapsed, and a permit for them ends it. "regrid resume" gives
// one only with --accept-data-loss while other members are silent, since those could still go on as witnesses.

// NoteAbsence takes a step toward a note, or toward none, and reports whether it has proposed a header.
// The note is proven once it is chosen, and stops being proven before it changes. So for as long as a takeover
// can find it proven, every majority obeys it.
func (l *Leader) NoteAbsence(wanted quorum.Absence) (proposed bool) {
	h := &l.slot.header
	if !l.Serves() || !l.HeaderChosen() || !h.MayNoteAbsence() {
		return false
	}
	next := h.Absence()
	same := next.Away == wanted.Away && next.Tied == wanted.Tied
	switch {
	case !same && next.Proven:
		next.Proven = false
	case !same:
		next = quorum.Absence{Away: wanted.Away, Tied: wanted.Tied}
	case next.Proven || next.Away == 0:
		return false
	case l.Vouching(): // What was chosen before the note may be only on the members that it rules out.
		return false
	default:
		next.Proven = true
	}
	l.proposeHeader(h.WithAbsence(next))
	return true
}

// counts reports whether a member has agreed, and has a disk that can be part of a quorum.
func (c *candidate) counts(m *quorum.Member) bool {
	el := c.elector(m.Peer)
	return el != nil && el.agrees && el.onceTrusted && !c.superseded(m, el)
}

func (c *candidate) trusts(m *quorum.Member) bool {
	el := c.elector(m.Peer)
	return el != nil && el.agrees && m.Trusts(el.grant)
}

// trustCounts is false if a note rules the trusted electors out. They then count as restarted, so that all five are needed.
// One more would not do: it may be a copy, whose original is still trusted and can go on as a witness.
func (c *candidate) trustCounts() bool {
	a := c.header.Absence()
	return a == quorum.Absence{} || a.Allows(c.header.Places(c.trusts))
}

// witnessed reports whether the electors are a majority whose trusted members alone know of all that has been chosen.
// A move's new set may have gone on by itself, with no note, so it must be a quorum by the usual rule.
func (c *candidate) witnessed() bool {
	a := c.header.Absence()
	if a.Proven && c.header.Joint() && !c.survivesIn(quorum.InNew, quorum.MaxMembers, true) {
		return false
	}
	return a.Proven && a.Witnessed(c.header.Places(c.trusts)) && c.header.Majority(c.counts)
}
