package clustermap

import (
	"slices"
	"testing"

	"github.com/regrid/regrid/internal/server/engine"
)

func TestSeniority(t *testing.T) {
	d := &Editor{Contents: Contents{Nodes: []Node{{ID: 1}, {ID: 2}, {ID: 3}}}}
	expect := func(want ...engine.NodeID) {
		t.Helper()
		if got := d.Seniority(); !slices.Equal(got, want) {
			t.Errorf("got %d, want %d", got, want)
		}
	}
	d.Demote(2)
	d.Demote(1)
	expect(3, 2, 1)
	for id := range engine.NodeID(9) {
		d.Nodes = append(d.Nodes, Node{ID: 4 + id})
	}
	d.Nodes = d.Nodes[1:]
	expect(3, 2, 4, 5, 6, 7, 8, 9)
	d.Demote(3)
	expect(2, 4, 5, 6, 7, 8, 9, 10)
}
