package topology

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/server/engine"
)

// nineNodes has the nodes 1 to 9 in three zones, each with a ninth of the slots and the next four as its members. Node 1 is asked.
func nineNodes() *Topology {
	t := &Topology{Self: 1, Members: func(slot uint16) (ids []engine.NodeID) {
		for i := range 5 {
			ids = append(ids, engine.NodeID((int(slot)*9/keyslot.Count+i)%9+1))
		}
		return ids
	}}
	for id := range engine.NodeID(9) {
		t.Nodes = append(t.Nodes, Node{ID: id + 1, Addr: fmt.Sprint("n", id+1), Zone: fmt.Sprint("z", id%3+1)})
	}
	for slot := range uint16(keyslot.Count) {
		t.Owners[slot] = t.Members(slot)[0]
	}
	return t
}

// adviceOf takes the neighbours, with a minus for those that are unfit.
func adviceOf(t *Topology, neighbours ...int) *Advice {
	fitness := []engine.Fitness{{ID: t.Self, Fit: true}}
	for _, n := range neighbours {
		fitness = append(fitness, engine.Fitness{ID: engine.NodeID(max(n, -n)), Fit: n > 0})
	}
	from := grounds{view: newView(t, 0)}
	if t.Loads != nil {
		from.loads = t.Loads()
	}
	return newAdvice(from, &fitness, 0)
}

func expectAway(t *testing.T, a *Advice, want ...datagram.Name) {
	t.Helper()
	if got := slices.DeleteFunc(a.Away[:], func(n datagram.Name) bool { return n == 0 }); !slices.Equal(got, want) {
		t.Errorf("%v are away, not %v", got, want)
	}
}

const slotOfNode2 = 2000

func TestAdviceNamesSilentNodesOrTheirWholeZone(t *testing.T) {
	expectAway(t, adviceOf(nineNodes(), 2, 3, 4, 5))
	expectAway(t, adviceOf(nineNodes(), -2, 3, 4, 5), datagram.NodeName("n2"))
	expectAway(t, adviceOf(nineNodes(), -2, 3, 4, -5), datagram.ZoneName("z2"))
	expectAway(t, adviceOf(nineNodes(), -2, 3, 4, -5, 8), datagram.NodeName("n2"), datagram.NodeName("n5"))
}

func TestAFailureIsToldBeforeTheOwnersCanBeListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		topologies, fitness := make(chan *Topology, 1), &[]engine.Fitness{{ID: 2, Fit: true}, {ID: 3, Fit: true}}
		defer close(topologies)
		g := NewGuide(func() *Topology { return <-topologies }, func() *[]engine.Fitness { return fitness }, nil)
		topologies <- nineNodes()
		g.Advice(0)
		synctest.Wait()
		expectAway(t, g.Advice(1))
		fitness = &[]engine.Fitness{{ID: 2}, {ID: 3, Fit: true}}
		expectAway(t, g.Advice(2), datagram.NodeName("n2"))
	})
}

func TestANodeThatIsCutOffBlamesOnlyItself(t *testing.T) {
	a := adviceOf(nineNodes(), -2, -3, 4, -5)
	if expectAway(t, a, datagram.NodeName("n1")); a.Route(0) != (datagram.Route{}) {
		t.Errorf("it gives the route %+v", a.Route(0))
	}
}

func TestAReturningNodeTakesHotCallsBeforeItOwnsSlots(t *testing.T) {
	topology := nineNodes()
	if route := adviceOf(topology, -2, 3, 4, 5).Route(slotOfNode2); route != (datagram.Route{}) {
		t.Errorf("before the takeover the route is %+v", route)
	}
	for slot, owner := range &topology.Owners {
		if owner == 2 {
			topology.Owners[slot] = 3
		}
	}
	topology.Loads = func() routing.Loads {
		return routing.Loads{Capacity: 100_000, Rest: 90_000, Hot: []routing.Rate{{Of: 0, PerSecond: 200_000}}}
	}
	takesHotCalls := func(a *Advice) (takes bool) {
		for range 1000 {
			takes = takes || a.Route(0).Node == datagram.NodeName("n2")
		}
		return takes
	}
	a := adviceOf(topology, 2, 3, 4, 5)
	if expectAway(t, a); !takesHotCalls(a) || takesHotCalls(adviceOf(topology, -2, 3, 4, 5)) {
		t.Error("it must take hot calls once it is fit, and no sooner")
	}
	if route := a.Route(slotOfNode2); route != (datagram.Route{Node: datagram.NodeName("n3"), First: 1821, Last: 3640}) {
		t.Errorf("the route is %+v", route)
	}
}

func TestAHotSlotsCallsAreDealtAmongItsMembersThatServe(t *testing.T) {
	topology := nineNodes()
	topology.Loads = func() routing.Loads {
		return routing.Loads{Capacity: 100_000, Rest: 90_000, Hot: []routing.Rate{{Of: slotOfNode2, PerSecond: 200_000}}}
	}
	a, drawn := adviceOf(topology, 2, 3, -4, 5, 7), map[datagram.Route]bool{}
	for range 1000 {
		drawn[a.Route(slotOfNode2)] = true
	}
	for _, node := range []string{"n2", "n3", "n5", "n6"} {
		if !drawn[datagram.Route{Node: datagram.NodeName(node), First: slotOfNode2, Last: slotOfNode2, Hot: true}] || len(drawn) != 4 {
			t.Fatalf("drawn: %v", drawn)
		}
	}
}

func TestClientsAreToldWhoComesAfterTheHeir(t *testing.T) {
	topology := nineNodes()
	topology.Reserve = func(slot uint16) engine.NodeID {
		if slot < stripeSlots {
			return 5
		}
		return 0
	}
	runs := newView(topology, 0).table().Runs
	if runs[0].Last != stripeSlots-1 || !slices.Equal(runs[0].Nodes, []int{0, 1, 4, 2, 3}) || !slices.Equal(runs[1].Nodes, []int{0, 1, 2, 3, 4}) {
		t.Errorf("the table begins with %v", runs[:2])
	}
}
