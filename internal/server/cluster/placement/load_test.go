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
		"rates are levelled":                   {[]engine.NodeID{1, 1, 1, 2}, loads{1: {Busy: 0.5, PerSecond: 60e3}, 2: {Busy: 0.3, PerSecond: 20e3}}, moves{0: 2}},
		"but not toward an unknown load":       {[]engine.NodeID{1, 1, 1}, loads{1: {Busy: 1, PerSecond: 60e3}}, moves{}},
		"nor toward a node that is refusing":   {[]engine.NodeID{1, 1, 1, 2}, loads{1: {Busy: 0.7, PerSecond: 60e3}, 2: {Busy: 1, PerSecond: 20e3}}, moves{}},
		"a slow node sheds one slot":           {[]engine.NodeID{1, 1, 2, 2}, loads{1: {Busy: 1, PerSecond: 60e3}, 2: {Busy: 0.6, PerSecond: 60e3}}, moves{0: 2}},
		"unless no other has room":             {[]engine.NodeID{1, 1, 2, 2}, loads{1: {Busy: 1, PerSecond: 60e3}, 2: {Busy: 0.8, PerSecond: 60e3}}, moves{}},
		"a slot that fills any node stays":     {[]engine.NodeID{1}, loads{1: {Busy: 1, PerSecond: 20e3}, 2: {Busy: 0.2, PerSecond: 0}}, moves{}},
		"nodes with time to spare stay":        {[]engine.NodeID{1, 1, 2, 2}, loads{1: {Busy: 0.9, PerSecond: 60e3}, 2: {Busy: 0.3, PerSecond: 60e3}}, moves{}},
		"a refusing node counts by its demand": {[]engine.NodeID{1, 1, 1, 2, 2, 2}, loads{1: {Busy: 1, PerSecond: 60e3, Refused: 90e3}, 2: {Busy: 0.8, PerSecond: 60e3}}, moves{0: 2}},
		"but by no more than twice its rate":   {[]engine.NodeID{1, 1, 2, 2}, loads{1: {Busy: 1, PerSecond: 60e3, Refused: 900e3}, 2: {Busy: 0.8, PerSecond: 60e3}}, moves{}},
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
