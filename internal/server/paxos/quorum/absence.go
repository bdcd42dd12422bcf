package quorum

// This file is a header's note that two of five members are away. It rules out some majorities, so that
// the members who are there can tell, after one of them has rebooted, that nothing was chosen without them.
// In the joint phase of a move it stays with the old set, and ends with that.

// AbsenceVoters is the size of the slots that note absences. With three, a note would rule out as likely a majority as it saves.
// A slot of four has the majorities of five of which the last is always away, and so counts as that.
const AbsenceVoters = 5

// Places has a bit for each of some voters, by their order in the header.
type Places uint8

// AllPlaces are those of a slot that may note an absence.
const AllPlaces Places = 1<<AbsenceVoters - 1

// Absence says that a member who is Tied is no majority with those who are Away. The zero value rules nothing out.
type Absence struct {
	Away, Tied Places
	// Proven says that the note was chosen before this header was proposed, by members that had all of the slot.
	Proven bool `json:",omitempty"`
}

// A majority needs neededSay: one member that is neither away nor tied, or two that are tied.
const neededSay = 2

func (r Roles) say() int {
	switch {
	case r&InOld == 0 || r&Away != 0:
		return 0
	case r&Tied != 0:
		return neededSay / 2
	}
	return neededSay
}

func (a Absence) rolesAt(place Places) Roles {
	var roles Roles
	if a.Away&place != 0 {
		roles |= Away
	}
	if a.Tied&place != 0 {
		roles |= Tied
	}
	if a.Proven {
		roles |= Proven
	}
	return roles
}

func (a Absence) tally(agree Places) (t Tally) {
	for place := Places(1); place < AllPlaces; place <<= 1 {
		t.Vote(InBoth|a.rolesAt(place), agree&place != 0)
	}
	return t
}

// Allows reports whether some voters are more than the note rules out. They need not be a majority.
func (a Absence) Allows(agree Places) bool { return a == Absence{} || a.tally(agree).say >= neededSay }

// Witnessed reports whether some trusted voters, though they may be no majority, know of all that has been chosen.
// They do if the note is known to hold, and it leaves no majority without them.
func (a Absence) Witnessed(trusted Places) bool {
	return a.Proven && a.Allows(trusted) && !a.tally(AllPlaces&^trusted).Won()
}

// MayNoteAbsence reports whether the slot has four or five voters, and is not in the joint phase of a move.
func (h *Header) MayNoteAbsence() bool { return h.takesNotes() && !h.Joint() }

func (h *Header) takesNotes() bool {
	voters := h.oldVoters()
	return voters == AbsenceVoters || voters == AbsenceVoters-1
}

func (h *Header) oldVoters() (count int) {
	for i := range h.Members {
		if h.Members[i].Roles&InOld != 0 {
			count++
		}
	}
	return count
}

// Unfilled returns the place that a slot of four has no voter for. Each of its notes calls that away.
func (h *Header) Unfilled() Places { return AllPlaces &^ (1<<h.oldVoters() - 1) }

// Places returns the voters of the old set that match. It is for a header with four or five of those.
func (h *Header) Places(match func(*Member) bool) (places Places) {
	place := Places(1)
	for i := range h.Members {
		m := &h.Members[i]
		if m.Roles&InOld == 0 {
			continue
		}
		if match(m) {
			places |= place
		}
		place <<= 1
	}
	return places
}

// Absence returns the header's note.
func (h *Header) Absence() Absence {
	with := func(role Roles) Places { return h.Places(func(m *Member) bool { return m.Roles&role != 0 }) }
	if away := with(Away); away != 0 {
		return Absence{away | h.Unfilled(), with(Tied), with(Proven) != 0}
	}
	return Absence{}
}

// WithAbsence returns a header that can be edited, with another note. Unless that is empty, the old set must have four or five voters.
func (h Header) WithAbsence(a Absence) Header {
	h, place := h.Clone(), Places(1)
	for i := range h.Members {
		if m := &h.Members[i]; m.Roles&InOld != 0 {
			m.Roles = m.Roles.Sets() | a.rolesAt(place)
			place <<= 1
		}
	}
	return h
}

// validRoles reports whether all roles beyond the two sets are those of one note.
func (h *Header) validRoles() bool {
	noted := false
	for i := range h.Members {
		noted = noted || h.Members[i].Roles > InBoth
	}
	if !noted {
		return true
	}
	a := h.Absence()
	differs := func(m, n Member) bool { return m.Roles != n.Roles || m.Roles&InOld == 0 && m.Roles > InBoth }
	for i, m := range h.WithAbsence(a).Members {
		if differs(m, h.Members[i]) {
			return false
		}
	}
	return h.takesNotes() && a.Away&a.Tied == 0 && a.Allows(AllPlaces)
}
