package cluster

import (
	"reflect"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/server/cluster/placement"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/topology"
)

// heatOf has node 1 own the slots 7 and 8. Node 2 is as busy with a third of its calls.
func heatOf(busy, rate float64) heat {
	hot := []placement.HotSlot{{Slot: 7, Owner: 1, PerSecond: rate, Takers: []engine.NodeID{2, 3}}, {Slot: 8, Owner: 1, PerSecond: 300}}
	loads := map[engine.NodeID]placement.Load{1: {Busy: busy, Calls: 60e3}, 2: {Busy: busy, Calls: 20e3}}
	return measureHeat(hot, []posted{{pulse: pulse{Load: new(loads[1]), Usual: 2}}}, loads)
}

func TestClientsAreToldOfHotSlotsOnlyWhileTheirOwnersAreWarm(t *testing.T) {
	if cool := heatOf(0.25, 50e3); len(cool.Hot) > 0 {
		t.Errorf("a cool owner has %v", cool)
	}
	var log heatLog
	now, nodes := time.Now(), []topology.Node{{ID: 3}, {ID: 2}, {ID: 1}}
	log.add(heatOf(0.5, 50e3), now.Add(heatMemory))
	log.add(heatOf(0.5, 9e3), now.Add(heatMemory)) // as a new owner measures a part of a second
	want := routing.Loads{
		Capacity: 80e3, Rest: 2*engine.Slots + 300,
		Hot: []routing.Rate{{Of: 7, PerSecond: 50e3}}, Extra: []routing.Rate{{Of: 1, PerSecond: 20e3}, {Of: 2, PerSecond: -20e3}},
	}
	if got := log.loads(now, nodes); !reflect.DeepEqual(got, want) {
		t.Errorf("%+v", got)
	}
	if got := log.loads(now.Add(2*heatMemory), nodes); !reflect.DeepEqual(got, routing.Loads{}) {
		t.Errorf("later: %+v", got)
	}
}

// Each node has the others' accepts to store, and spends spare time on more turns.
func TestWorkThatAllNodesHaveMakesTheBusiestSeemNoQuicker(t *testing.T) {
	extra := extraLoads(map[engine.NodeID]placement.Load{
		1: {Busy: 0.875, Sockets: 0.5, Steps: 0.25, Calls: 128e3},
		2: {Busy: 0.75, Sockets: 0.25, Steps: 0.25, Calls: 64e3},
		3: {Busy: 0.875, Sockets: 0.25, Steps: 0.625, Calls: 64e3},
	})
	if want := map[engine.NodeID]float64{1: -32e3, 2: -32e3, 3: 64e3}; !reflect.DeepEqual(extra, want) {
		t.Errorf("%v", extra)
	}
}
