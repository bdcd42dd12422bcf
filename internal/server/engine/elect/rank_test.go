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
		r.Striped = true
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
	r.Striped, r.Reserve = true, func(uint16) quorum.NodeID { return 4 }
	if got := slices.Compact(r.winners(1, 2)); !slices.Equal(got, []quorum.NodeID{4}) {
		t.Errorf("the slots go to %v", got)
	}
	s := r.Found(0, members...)
	if heir, reserve := &s.Header().Members[1], &s.Header().Members[3]; r.Claim(s, heir) < r.Claim(s, reserve) {
		t.Error("it comes before the heir")
	}
}

// Members that disagree on the order campaign together, and spoil each other's campaigns.
func TestDuringAnUpgradeTheOrderIsThatOfRelease5(t *testing.T) {
	if got, want := newRig(t).winners(1, 2)[:16], []quorum.NodeID{4, 3, 4, 5, 4, 4, 4, 4, 4, 3, 5, 5, 4, 5, 5, 3}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
