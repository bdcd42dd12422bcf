package paxos

import (
	"slices"
	"testing"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

func TestSlotsChangeCrewsWithTheirOwnersAndMembers(t *testing.T) {
	c := newCluster(t, 4, 3)
	n := c.nodes[1]
	second, fourth := n.peers.Peer(2), n.peers.Peer(4)
	expect := func(picks func(*Crew) bool, want ...uint16) {
		t.Helper()
		var got []uint16
		for s := range n.slotsOf(picks) {
			got = append(got, s.id)
		}
		c.expect(slices.Equal(got, want), "the slots are %v, not %v", got, want)
	}
	for _, id := range []uint16{16383, 64, 63} {
		n.Found(id, []quorum.NodeID{1, 2, 3})
		c.must(n.Step(second, msg.Envelope{Slot: id, Epoch: 2}, &msg.Owns{Owner: 2}))
	}
	expect(ownedBy(second), 63, 64, 16383)
	expect(n.ledWith(second), 0)
	expect(n.ledWith(fourth))

	n.moveTo(1, 3, 4)
	expect(n.ledWith(second))
	expect(n.ledWith(fourth), 0)

	c.isolate(2)
	expect(ownedBy(second))
	expect(ownedBy(nil), 63, 64, 16383)
	c.expect(len(n.crews.byKey) == 2, "%d crews are kept", len(n.crews.byKey))
}

func TestASlotPassesThroughACrewWithoutANewSet(t *testing.T) {
	c := newCluster(t, 3, 3)
	n := c.nodes[1]
	n.Found(64, []quorum.NodeID{1, 2, 3})
	s, sets := n.Slot(64), map[*keyslot.Set]bool{}
	for turn := range 100 {
		left := s.crew
		s.setOwner(n.peers.Peer(quorum.NodeID(2 + turn%2)))
		sets[s.crew.slots] = true
		c.expect(left.Len() == 0 && s.crew.Len() == 1, "the crews have %d and %d slots", left.Len(), s.crew.Len())
	}
	c.expect(len(sets) == 2, "%d sets were made", len(sets))
}
