package paxos

import (
	"testing"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

var lastTwoAway = quorum.Absence{Away: 0b11000, Tied: 0b00111, Proven: true}

// note takes as many steps toward a note as the members allow.
func (n *node) note(wanted quorum.Absence) quorum.Absence {
	for n.leader().NoteAbsence(wanted) {
		n.cluster.run()
	}
	return n.slot().Header().Absence()
}

// Nodes 2 and 3 vouch for the header, but lack a write. As witnesses they would lose it, if node 1 came back on an old disk.
func TestANoteIsNotProvenByMembersThatAreBehind(t *testing.T) {
	c := newCluster(t, 5, 5)
	owner := c.nodes[1]
	c.isolate(2)
	c.isolate(3)
	for _, name := range "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789+-*/" {
		owner.mustWrite(string(name), "missed")
	}
	c.longCopies = true
	c.rejoin(2)
	c.rejoin(3)
	c.isolate(4)
	c.isolate(5)
	owner.leader().BeginVouching()
	note := owner.note(lastTwoAway)
	c.expect(owner.leader().HeaderChosen() && note.Away != 0, "the note is not chosen")
	c.expect(!note.Proven, "unsafe: the note is proven by vouches")
}

func TestALearnerMakesUpForNoMemberThatANoteNeeds(t *testing.T) {
	c := newCluster(t, 6, 5)
	owner := c.nodes[1]
	c.expect(owner.note(lastTwoAway) == lastTwoAway, "the note is not proven")
	h := owner.slot().Header().Clone()
	h.Members = append(h.Members, quorum.Member{Peer: owner.peers.Peer(6)})
	c.expect(!h.Majority(func(m *quorum.Member) bool { return m.Peer.ID >= 3 }), "unsafe: a learner has a say")
}

func TestAMoveEndsANote(t *testing.T) {
	c := newCluster(t, 7, 5)
	owner := c.nodes[1]
	c.isolate(4)
	c.isolate(5)
	owner.note(lastTwoAway)
	owner.moveTo(1, 2, 3, 6, 7)
	c.expect(owner.slot().Header().Is([]quorum.NodeID{1, 2, 3, 6, 7}), "the slot has not moved")
	c.expect(owner.slot().Header().Absence() == quorum.Absence{}, "the note has outlasted the move")
}

// rebootAmidAMove has node 1 begin to move a slot whose note is proven, and reboot. Before that, a node's disk stops once a condition holds.
func rebootAmidAMove(t *testing.T, wanted []quorum.NodeID, slow quorum.NodeID, due func(owner *node) bool) *cluster {
	c := newCluster(t, 7, 5)
	owner := c.nodes[1]
	c.isolate(4)
	c.isolate(5)
	owner.note(lastTwoAway)
	owner.mustWrite("k", "v")
	owner.leader().MoveTo(wanted)
	c.stopWhen(func() bool { return c.nodes[slow].stuck || due(owner) }, slow)
	c.reboot(1, owner.disk)
	c.unstick(slow)
	c.isolate(4)
	c.isolate(5)
	return c
}

func TestARebootAtAnyStepOfARepairLeavesAQuorum(t *testing.T) {
	for last := range 100 { // The move takes about 50.
		messages := 0
		c := rebootAmidAMove(t, []quorum.NodeID{1, 2, 3, 6, 7}, 1, func(*node) bool { messages++; return messages > last })
		c.expect(c.campaign(2), "after %d messages, the slot is down", last)
		c.nodes[2].expectValue("k", "v")
	}
}

// For all that nodes 2 and 3 know, node 1 has ended the move with 4 and 6, and come back on an old disk.
func TestWitnessesKnowNothingOfTheNewSet(t *testing.T) {
	c := rebootAmidAMove(t, []quorum.NodeID{1, 2, 3, 4, 6}, 3, func(owner *node) bool { return owner.slot().Header().Joint() })
	c.isolate(6)
	c.expect(c.nodes[2].slot().Header().Joint(), "the move is not in its joint phase")
	c.expect(!c.campaign(2), "unsafe: two of the new set have taken over")
}
