package placement

import (
	"maps"
	"testing"

	"github.com/regrid/regrid/internal/server/engine"
)

func TestBalanceLoads(t *testing.T) {
	type loads = map[engine.NodeID]Load
	type moves = map[uint16]engine.NodeID
	for name, c := range map[string]struct {
		// owners has one for each slot, of 20,000 operations a second.
		owners []engine.NodeID
		loads  loads
		want   moves
	}{
		"rates are levelled":                   {[]engine.NodeID{1, 1, 1, 2}, loads{1: {0.5, 60e3, 0, 0}, 2: {0.3, 20e3, 0, 0}}, moves{0: 2}},
		"but not toward an unknown load":       {[]engine.NodeID{1, 1, 1}, loads{1: {1, 60e3, 0, 0}}, moves{}},
		"nor toward a node that is refusing":   {[]engine.NodeID{1, 1, 1, 2}, loads{1: {0.7, 60e3, 0, 0}, 2: {1, 20e3, 0, 0}}, moves{}},
		"a slow node sheds one slot":           {[]engine.NodeID{1, 1, 2, 2}, loads{1: {1, 60e3, 0, 0}, 2: {0.6, 60e3, 0, 0}}, moves{0: 2}},
		"unless no other has room":             {[]engine.NodeID{1, 1, 2, 2}, loads{1: {1, 60e3, 0, 0}, 2: {0.8, 60e3, 0, 0}}, moves{}},
		"a slot that fills any node stays":     {[]engine.NodeID{1}, loads{1: {1, 20e3, 0, 0}, 2: {0.2, 0, 0, 0}}, moves{}},
		"nodes with time to spare stay":        {[]engine.NodeID{1, 1, 2, 2}, loads{1: {0.9, 60e3, 0, 0}, 2: {0.3, 60e3, 0, 0}}, moves{}},
		"a refusing node counts by its demand": {[]engine.NodeID{1, 1, 1, 2, 2, 2}, loads{1: {1, 60e3, 90e3, 0}, 2: {0.8, 60e3, 0, 0}}, moves{0: 2}},
		"but by no more than twice its rate":   {[]engine.NodeID{1, 1, 2, 2}, loads{1: {1, 60e3, 900e3, 0}, 2: {0.8, 60e3, 0, 0}}, moves{}},
	} {
		var hot []HotSlot
		for slot, owner := range c.owners {
			hot = append(hot, HotSlot{Slot: uint16(slot), Owner: owner, PerSecond: 20e3, Takers: []engine.NodeID{3 - owner}})
		}
		if got := BalanceLoads(hot, c.loads); !maps.Equal(got, c.want) {
			t.Errorf("%s: %v", name, got)
		}
	}
}
