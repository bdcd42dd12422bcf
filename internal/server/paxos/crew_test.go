package paxos

import (
	"slices"
	"testing"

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
