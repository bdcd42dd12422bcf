package paxos

import "slices"

// A catch-up can leave a tombstone for every key that a slot had, and one sweep then covers them all. They are forgotten
// over many steps. One that is still there says no more than the floor does.

// pagesForgotten is how many pages of tombstones one call looks at.
const pagesForgotten = 16

// swept is a slot with so many tombstones left to look at. A node lists each slot once at most.
type swept struct {
	slot *Slot
	left int
}

// forgetTombstones follows a rise of the floor.
func (s *Slot) forgetTombstones() {
	n, work := s.node, swept{s, s.registers.Graves()}
	n.swept = slices.DeleteFunc(n.swept, func(w swept) bool { return w.slot == s })
	if work.goOn() {
		n.swept = append(n.swept, work)
	}
}

func (w *swept) goOn() (more bool) {
	s := w.slot
	count := min(w.left, pagesForgotten*s.node.limits.Page.Records)
	s.registers.DropSomeTombstones(s.hard.floor, count)
	w.left -= count
	return w.left > 0
}

// ForgetTombstones goes on with those that sweeps have left, and reports whether it should soon be called again.
func (n *Node) ForgetTombstones() (more bool) {
	if len(n.swept) > 0 && !n.swept[0].goOn() {
		n.swept = slices.Delete(n.swept, 0, 1)
	}
	return len(n.swept) > 0
}
