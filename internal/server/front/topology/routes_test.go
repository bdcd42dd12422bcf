package topology

import (
	"fmt"
	"testing"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/server/engine"
)

func TestRoutesStayShortWhileSlotsChangeHands(t *testing.T) {
	const hot = 999
	seen := &Topology{Self: 1, Nodes: []Node{{ID: 1, Addr: "a:1"}, {ID: 2, Addr: "b:1"}}, Members: func(slot uint16) []engine.NodeID {
		if slot == hot {
			return []engine.NodeID{2, 1}
		}
		return []engine.NodeID{1, 2}
	}}
	for slot := range seen.Owners {
		seen.Owners[slot] = []engine.NodeID{2, 1, 1}[slot%3]
	}
	encoded, _ := newView(seen, 0).routes()
	reply, _, err := new(resp.Decoder).Decode(encoded)
	if err != nil {
		t.Fatal(err)
	}
	table, err := routing.Parse(reply)
	if err != nil {
		t.Fatal(err)
	}
	if got := fmt.Sprint(table.Runs); got != "[{0 998 [0 1]} {999 999 [1 0]} {1000 16383 [0 1]}]" {
		t.Errorf("the runs are %.200s", got)
	}
}
