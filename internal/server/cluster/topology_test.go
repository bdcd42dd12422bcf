package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/engine"
)

func TestANodeNamesTheOwnerThatItHearsUntilASlotHasMovedAway(t *testing.T) {
	const self = 1
	var nodes []clustermap.Node
	for id := engine.NodeID(1); id <= 5; id++ {
		name := fmt.Sprint("n", id)
		nodes = append(nodes, clustermap.Node{ID: id, Name: name, Host: name, ClientAddr: "a:1", PeerAddr: "a:2"})
	}
	m, err := clustermap.Found(nodes, 3, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	var slot uint16
	for slices.Contains(m.Members(slot), self) {
		slot++
	}
	for _, told := range []*standIns{nil, {}} { // The steward hears of stand-ins a second late.
		for _, holds := range []bool{true, false} {
			var owners [engine.Slots]engine.NodeID
			var held keyslot.Set
			want := m.Members(slot)[0]
			if owners[slot] = self; holds {
				held.Add(slot)
				want = self
			}
			if correctOwners(&owners, m, self, &held, told); owners[slot] != want {
				t.Errorf("with word from the steward %t, and the slot held %t, it names n%d and not n%d", told != nil, holds, owners[slot], want)
			}
		}
	}
}
