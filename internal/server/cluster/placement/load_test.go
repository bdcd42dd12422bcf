package placement

import (
	"maps"
	"slices"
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

func TestANodeIsWeakOnlyIfOthersWouldDoBetter(t *testing.T) {
	sound := Load{Busy: 0.45, PerSecond: 150_000, Calls: 150_000}
	slow := Load{Busy: 1, Worked: 1, PerSecond: 100_000, Calls: 100_000, Refused: 300_000}
	for name, test := range map[string]struct {
		own    Load
		others []Load
		weak   bool
	}{
		"a slow machine":            {slow, []Load{sound, sound, sound, sound}, true},
		"beside a benched one":      {slow, []Load{sound, sound, sound, {Busy: 1}}, true},
		"while a zone is away":      {slow, []Load{sound, sound}, true},
		"with one other":            {slow, []Load{sound}, false},
		"that keeps up":             {Load{Busy: 1, Worked: 1, PerSecond: 150_000}, []Load{sound, sound, sound}, false},
		"another refuses too":       {slow, []Load{sound, sound, sound, slow}, false},
		"another is nearly full":    {slow, []Load{sound, sound, sound, {Busy: 0.8, PerSecond: 150_000}}, false},
		"a flood on one key":        {Load{Busy: 1, Worked: 1, PerSecond: 400_000, Refused: 1e6}, []Load{sound, sound, sound}, false},
		"a flood through one node":  {Load{Busy: 1, Worked: 1, PerSecond: 150_000, Calls: 400_000, Refused: 1e6}, []Load{sound, sound, sound}, false},
		"a flood for another's key": {Load{Busy: 1, Worked: 1, PerSecond: 5000, Calls: 180_000, Refused: 500_000}, []Load{{Busy: 0.2, PerSecond: 5000, Calls: 5000}, {Busy: 0.3, PerSecond: 180_000, Calls: 5000}}, false},
		"no busier than they are":   {Load{Busy: 1, Worked: 0.5, PerSecond: 150_000, Calls: 150_000, Refused: 5000}, []Load{sound, sound}, false},
		"a costly key":              {Load{Busy: 1, Worked: 1, PerSecond: 1100, Refused: 500}, slices.Repeat([]Load{{Busy: 0.02, PerSecond: 1000}}, 4), false},
	} {
		others := map[engine.NodeID]Load{}
		for i, load := range test.others {
			others[engine.NodeID(i+1)] = load
		}
		if test.own.Weak(others) != test.weak {
			t.Errorf("%s: weak is %t", name, !test.weak)
		}
	}
}
