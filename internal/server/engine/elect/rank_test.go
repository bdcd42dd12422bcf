package elect

import (
	"cmp"
	"slices"
	"testing"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// winners returns who has the best claim to each of a quarter of a node's slots, when those that are gone have none.
func (r *rig) winners(gone ...quorum.NodeID) (ids []quorum.NodeID) {
	for slot := range uint16(819) {
		s := r.Found(1000+slot, members...)
		left := slices.DeleteFunc(slices.Clone(s.Header().Members), func(m quorum.Member) bool { return slices.Contains(gone, m.Peer.ID) })
		ids = append(ids, slices.MaxFunc(left, func(a, b quorum.Member) int { return cmp.Compare(r.Claim(s, &a), r.Claim(s, &b)) }).Peer.ID)
	}
	return ids
}

func TestTheSlotsOfAnOwnerAndItsHeirAreSharedEvenlyInFewRuns(t *testing.T) {
	for _, gone := range [][]quorum.NodeID{{1, 2}, {1, 2, 3}, {1, 2, 4}, {1, 2, 5}} {
		r := newRig(t)
		winners, shares := r.winners(gone...), map[quorum.NodeID]int{}
		for _, id := range winners {
			shares[id]++
		}
		fair := len(winners) / (len(members) - len(gone))
		for _, id := range members {
			if !slices.Contains(gone, id) && shares[id] < fair-Stripe {
				t.Errorf("without %v, the slots are shared as %v", gone, shares)
			}
		}
		if runs := len(slices.Compact(winners)); runs > 14 {
			t.Errorf("without %v, there are %d runs", gone, runs)
		}
	}
}

func TestAReserveComesAfterTheOwnerAndItsHeir(t *testing.T) {
	r := newRig(t)
	r.Reserve = func(uint16) quorum.NodeID { return 4 }
	if got := slices.Compact(r.winners(1, 2)); !slices.Equal(got, []quorum.NodeID{4}) {
		t.Errorf("the slots go to %v", got)
	}
	s := r.Found(0, members...)
	if heir, reserve := &s.Header().Members[1], &s.Header().Members[3]; r.Claim(s, heir) < r.Claim(s, reserve) {
		t.Error("it comes before the heir")
	}
}
