package clustermap

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
)

func TestAChangeOfTheReplicasCopiesNoMoreThanItMust(t *testing.T) {
	for _, size := range []int{5, 6, 7, 30, 1000} {
		var nodes []Node
		for i := range size {
			name := fmt.Sprint("n", i)
			nodes = append(nodes, Node{ID: engine.NodeID(i + 1), Name: name, Host: name, Zone: fmt.Sprint(i % 3), ClientAddr: name + ":1", PeerAddr: name + ":2"})
		}
		m, err := Found(nodes, 3, time.Minute)
		for _, replicas := range []int{5, 3} {
			if err != nil {
				t.Fatal(err)
			}
			before, d := m, m.Edit()
			d.Release(m.Held())
			if err = d.SetReplicas(replicas, false); err == nil {
				m, err = d.Finish()
			}
			copies := 0
			for slot := range uint16(engine.Slots) {
				if len(m.Planned(slot)) != replicas || !sameNodes(m.Members(slot), before.Planned(slot)) || m.Assured() != 3 {
					t.Fatalf("slot %d is held at %v and planned for %v, with %d assured (%v)", slot, m.Members(slot), m.Planned(slot), m.Assured(), err)
				}
				copies += len(slices.DeleteFunc(slices.Clone(m.Planned(slot)), func(id engine.NodeID) bool { return slices.Contains(m.Members(slot), id) }))
			}
			if copies != (replicas-3)*engine.Slots {
				t.Errorf("%d nodes make %d copies to get to %d replicas", size, copies, replicas)
			}
		}
	}
}
