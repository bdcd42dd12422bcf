package explore

import "github.com/regrid/regrid/internal/server/paxos/quorum"

// This file has owners note absences. They do so whether or not anyone is away, since only a timer would say so.

// absences are the notes that an owner may want: none, and nodes 4 and 5 away with all others tied, or with only node 3.
var absences = [...]quorum.Absence{{}, {Away: 0b11000, Tied: 0b00111}, {Away: 0b11000, Tied: 0b00100}}

var firstAbsences = map[string]uint64{"all": 1, "one": 2}

func (x *lister) listNotes(m machine) {
	if !among(x.lib.bounds.Noting, x.machines[m].id) {
		return
	}
	for i := range absences {
		x.add(noting, m, uint8(i), false)
	}
}

// noteAtFirst has the first owner make and prove the note of Bounds.Noted.
func (w *world) noteAtFirst() {
	wanted, noted := firstAbsences[w.lib.bounds.Noted]
	for noted && !w.machines[0].holding.Absence.Proven {
		w.tell(0, input{kind: inNote, number: wanted})
		w.settle()
	}
}
