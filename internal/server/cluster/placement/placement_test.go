package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/regrid/regrid/internal/server/engine"
)

// fleet returns n nodes, perHost to a host, with the hosts dealt over zones.
func fleet(n, perHost, zones int) []Node {
	nodes := make([]Node, n)
	for i := range nodes {
		host := i / perHost
		nodes[i] = Node{ID: engine.NodeID(i + 1), Host: fmt.Sprint("h", host), Zone: fmt.Sprint("z", host%zones)}
	}
	return nodes
}

// quality describes a layout. The loads are relative to the mean.
type quality struct {
	peers, perHost, perZone, runs int
	leastOwned, mostOwned         float64
	leastHeld, mostHeld           float64
}

func measure(t *testing.T, l Layout, nodes []Node) quality {
	t.Helper()
	if err := l.Validate(); err != nil || len(l.Ring) != len(nodes) {
		t.Fatalf("a ring of %d for %d nodes: %v", len(l.Ring), len(nodes), err)
	}
	byID := map[engine.NodeID]Node{}
	for _, n := range nodes {
		byID[n.ID] = n
	}
	q := quality{runs: len(l.Runs)}
	owned, held := make([]float64, len(nodes)), make([]float64, len(nodes))
	for g, slots := range l.slotsByGroup() {
		owned[g] = float64(len(slots)*len(nodes)) / engine.Slots
		hosts, zones := map[string]int{}, map[string]int{}
		for _, i := range l.Groups[g] {
			n := byID[l.Ring[i]]
			held[i] += owned[g] / float64(len(l.Groups[g]))
			hosts[n.Host]++
			zones[n.Zone]++
			q.perHost, q.perZone = max(q.perHost, hosts[n.Host]), max(q.perZone, zones[n.Zone])
		}
		q.peers = max(q.peers, len(l.Neighbours(l.Ring[g])))
	}
	q.leastOwned, q.mostOwned, q.leastHeld, q.mostHeld = slices.Min(owned), slices.Max(owned), slices.Min(held), slices.Max(held)
	return q
}

// movement returns the copies made in going from one layout to the next, as a
// multiple of the least that leaves the same load on each node.
func movement(from, to Layout) float64 {
	before, after := NewTable(from, Sites{}), NewTable(to, Sites{})
	copies, gain := 0, map[engine.NodeID]int{}
	for slot := range uint16(engine.Slots) {
		for _, id := range before.Members(slot) {
			gain[id]--
		}
		for _, id := range after.Members(slot) {
			gain[id]++
			if !slices.Contains(before.Members(slot), id) {
				copies++
			}
		}
	}
	least := 0
	for _, n := range gain {
		least += max(n, 0)
	}
	return float64(copies) / float64(least)
}

func TestFoundingLayouts(t *testing.T) {
	for _, c := range []struct{ nodes, perHost, zones, replicas, wantPerHost, wantPerZone int }{
		{1, 1, 1, 1, 1, 1}, {3, 3, 1, 3, 3, 3}, {5, 5, 1, 5, 5, 5}, {7, 1, 1, 5, 1, 5},
		{6, 1, 3, 5, 1, 2}, {9, 3, 3, 3, 1, 1}, {12, 4, 1, 5, 2, 5}, {50, 10, 1, 5, 1, 5},
		{60, 10, 3, 5, 1, 2}, {300, 300, 1, 5, 5, 5}, {1000, 10, 3, 5, 1, 2}, {1000, 1, 3, 5, 1, 2},
	} {
		nodes := fleet(c.nodes, c.perHost, c.zones)
		q := measure(t, Plan(Layout{}, nodes, c.replicas), nodes)
		t.Logf("%+v: %+v", c, q)
		if q.perHost > c.wantPerHost || q.perZone > c.wantPerZone || q.peers > 12 || q.runs != c.nodes ||
			q.leastOwned < 0.95 || q.mostOwned > 1.05 || q.leastHeld < 0.75 || q.mostHeld > 1.25 {
			t.Errorf("%+v gave %+v", c, q)
		}
	}
}

func TestLittleDataMoves(t *testing.T) {
	for _, c := range []struct {
		from, to, perHost, zones int
		limit                    float64
	}{
		{5, 6, 1, 1, 1.01}, {6, 5, 1, 1, 1.01}, {5, 10, 99, 1, 1.01}, {10, 5, 99, 1, 1.01}, {10, 11, 99, 1, 1.7},
		{50, 51, 99, 1, 1.8}, {51, 50, 99, 1, 1.8}, {50, 300, 10, 3, 1.2}, {990, 1000, 10, 3, 3}, {1000, 999, 10, 3, 3},
	} {
		nodes := fleet(c.to, c.perHost, c.zones)
		from := Plan(Layout{}, fleet(c.from, c.perHost, c.zones), 5)
		to := Plan(from, nodes, 5)
		moved := movement(from, to)
		t.Logf("%+v: %.2f %+v", c, moved, measure(t, to, nodes))
		if moved > c.limit {
			t.Errorf("%+v: moved %.2f times the least", c, moved)
		}
	}
}

func TestReplacingANodeMovesOnlyItsSlots(t *testing.T) {
	nodes := fleet(60, 10, 3)
	from := Plan(Layout{}, nodes, 5)
	nodes[17].ID = 1000
	if moved := movement(from, Plan(from.Replace(18, 1000), nodes, 5)); moved != 1 {
		t.Errorf("moved %.3f times the least", moved)
	}
}

func TestLayoutStaysGoodThroughChurn(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	all := fleet(120, 4, 3)
	nodes, idle := slices.Clone(all[:90]), slices.Clone(all[90:])
	l := Plan(Layout{}, nodes, 5)
	var q quality
	for step := range 200 {
		i, j := random.IntN(len(nodes)), random.IntN(len(idle))
		if step%2 == 0 {
			idle, nodes = append(idle, nodes[i]), slices.Delete(nodes, i, i+1)
		} else {
			nodes = append(nodes, idle[j])
			idle = slices.Delete(idle, j, j+1)
		}
		l = Plan(l, nodes, 5)
		q = measure(t, l, nodes)
		if q.perHost > 1 || q.perZone > 2 || q.peers > 16 || q.mostOwned > 1.05 || q.mostHeld > 1.5 {
			t.Fatalf("step %d: %+v", step, q)
		}
	}
	t.Logf("%+v", q)
}

func TestGrowingOneZoneAtATime(t *testing.T) {
	all := fleet(90, 10, 3)
	slices.SortStableFunc(all, func(a, b Node) int { return int(a.Zone[1]) - int(b.Zone[1]) })
	var l Layout
	for n := 5; n <= len(all); n++ {
		l = Plan(l, all[:n], 5)
	}
	q := measure(t, l, all)
	t.Logf("%+v", q)
	if q.perHost > 1 || q.perZone > 2 || q.peers > 16 || q.mostHeld > 1.5 {
		t.Errorf("%+v", q)
	}
}

func TestPlanningAgainChangesNothing(t *testing.T) {
	nodes := fleet(47, 5, 3)
	l := Plan(Plan(Layout{}, nodes[:20], 5), nodes, 5)
	if again := Plan(l, nodes, 5); fmt.Sprint(again) != fmt.Sprint(l) {
		t.Error("the layout changed")
	}
}

func TestTableSpreadsSuccessorsAndObeysOwners(t *testing.T) {
	l := Plan(Layout{}, fleet(8, 1, 1), 5)
	table := NewTable(l, Sites{}).With(map[uint16]engine.NodeID{5000: 5, 5001: 1}, map[uint16]engine.NodeID{5000: 7, 5001: 3})
	successors := map[engine.NodeID]int{}
	for slot := range uint16(engine.Slots) {
		if members := table.Members(slot); members[0] == 1 {
			successors[members[1]]++
		}
	}
	if got := fmt.Sprint(successors); got != "map[2:512 3:512 4:512 5:512]" {
		t.Errorf("node 1's successors are %s", got)
	}
	if got := fmt.Sprint(table.Members(5000), table.Members(5001)); got != "[5 7 3 6 4] [3 5 6 7 4]" {
		t.Errorf("a member and a stranger as owner, and a member and the owner as heir, gave %s", got)
	}
}

func TestBalanceEndsWithTwoEachAndStays(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	ids := []engine.NodeID{1, 2, 3, 4, 5}
	for range 200 {
		hot := make([]HotSlot, 10)
		for i := range hot {
			hot[i] = HotSlot{Slot: uint16(i), Owner: ids[random.IntN(len(ids))], Takers: ids}
		}
		jitter := func() {
			for i := range hot {
				hot[i].PerSecond = 19000 + 2000*random.Float64()
			}
		}
		jitter()
		for slot, owner := range Balance(hot) {
			hot[slot].Owner = owner
		}
		counts := map[engine.NodeID]int{}
		for _, h := range hot {
			counts[h.Owner]++
		}
		if got := fmt.Sprint(counts); got != "map[1:2 2:2 3:2 4:2 5:2]" {
			t.Fatalf("hot slots by owner: %s", got)
		}
		jitter()
		if moves := Balance(hot[1:]); len(moves) > 0 {
			t.Fatalf("nine slots, as even as they can be, were moved: %v", moves)
		}
	}
}

func TestAMinorHotSlotIsNotWorthAHandOver(t *testing.T) {
	takers := []engine.NodeID{2, 3}
	if moves := Balance([]HotSlot{{Slot: 1, Owner: 1, PerSecond: 20_000, Takers: takers}, {Slot: 2, Owner: 1, PerSecond: 300, Takers: takers}}); len(moves) > 0 {
		t.Errorf("it moves %v", moves)
	}
}

func TestANewcomerTakesAFewLongRuns(t *testing.T) {
	from := Plan(Layout{}, fleet(100, 1, 1), 5)
	to := Plan(from, fleet(101, 1, 1), 5)
	if added := len(to.Runs) - len(from.Runs); added > 40 {
		t.Errorf("the map has %d more runs", added)
	}
}

func TestManyEqualHotSlotsAreSpread(t *testing.T) {
	var hot []HotSlot
	for slot := range uint16(30) {
		hot = append(hot, HotSlot{Slot: slot, Owner: 1, PerSecond: 1000, Takers: []engine.NodeID{2, 3, 4, 5}})
	}
	if moves := Balance(hot); len(moves) != 24 {
		t.Errorf("%d of 30 slots moved", len(moves))
	}
}
