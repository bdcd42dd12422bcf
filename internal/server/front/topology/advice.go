package topology

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/server/engine"
)

// This file has the hints that go with each reply to a datagram. See journal/datagrams.md.

// Advice is made anew when a reply needs it, if it is adviceFresh old or a neighbour's fitness has changed. It is given until it is adviceLife old.
const adviceFresh, adviceLife = 100 * time.Millisecond, time.Second

// Advice is what a node tells the senders of datagrams. It never changes. The zero value says nothing.
type Advice struct {
	Away   [datagram.MaxAway]datagram.Name
	Roster datagram.Name

	// index is nil if the node knows of no routes. names has that of each of its nodes, or zero for one that is away.
	index *routing.Index
	names []datagram.Name
	// hot has the hot slots, in order, and weights the shares of their other members.
	hot     []uint16
	weights routing.Weights

	grounds
	fitness *[]engine.Fitness
	madeAt  time.Duration
}

// grounds is what it takes a while to find out for an Advice. The view is nil if the node knows of no cluster.
type grounds struct {
	view  *view
	loads routing.Loads
}

var noAdvice Advice

// adviser keeps an Advice ready.
type adviser struct {
	latest  atomic.Pointer[Advice]
	writing atomic.Bool
}

// Advice never blocks. The caller chooses the clock.
func (g *Guide) Advice(now time.Duration) *Advice {
	a, fitness := g.adviser.latest.Load(), g.fitness()
	if a != nil && now-a.madeAt < adviceFresh && a.fitness == fitness {
		return a
	}
	if !g.adviser.writing.Load() && g.adviser.writing.CompareAndSwap(false, true) {
		go g.writeAdvice(now)
	}
	switch {
	case a == nil:
		return &noAdvice
	case now-a.madeAt >= adviceLife: // A quiet node's clients too must hear of new addresses.
		return &Advice{Roster: a.Roster}
	case a.fitness == fitness:
		return a
	}
	// New grounds have to wait for the shards, which are busiest after a failure. Each reply meanwhile would leave a client to find it by a timeout.
	next := newAdvice(a.grounds, fitness, a.madeAt)
	g.adviser.latest.CompareAndSwap(a, next)
	return next
}

func (g *Guide) writeAdvice(now time.Duration) {
	defer g.adviser.writing.Store(false)
	var found grounds
	if views := g.views.of(g.current()); views != nil {
		if found.view = views.own(); views.Loads != nil {
			found.loads = views.Loads()
		}
		found.view.index() // These take too long for a worker.
		found.view.unseated()
	}
	g.adviser.latest.Store(newAdvice(found, g.fitness(), now))
}

func newAdvice(from grounds, fitness *[]engine.Fitness, madeAt time.Duration) *Advice {
	a := &Advice{grounds: from, fitness: fitness, madeAt: madeAt}
	if a.view == nil || fitness == nil {
		return a
	}
	t := a.view.topology
	if isCutOff(t.Self, *fitness) { // All that it could say of others would be wrong.
		a.Away[0] = datagram.NodeName(t.node(t.Self).Addr)
		return a
	}
	away := unfitNodes(*fitness)
	copy(a.Away[:], awayNames(t, away, *fitness))
	a.index = a.view.index()
	a.Roster = a.index.Roster
	for _, n := range t.Nodes {
		name := datagram.NodeName(n.Addr)
		if slices.Contains(away, n.ID) {
			name = 0
		}
		a.names = append(a.names, name)
	}
	// A node that is back gives the others more to do long before it gets its slots, but can take their hot calls at once.
	a.weights = a.index.Weigh(a.loads, func(node int) bool { return a.names[node] != 0 }, a.view.unseated()...)
	for _, hot := range a.loads.Hot {
		a.hot = append(a.hot, uint16(hot.Of))
	}
	slices.Sort(a.hot)
	return a
}

// isCutOff reports whether most of a node's neighbours seem unfit to it.
func isCutOff(self engine.NodeID, fitness []engine.Fitness) bool {
	neighbours, unfit := 0, 0
	for _, f := range fitness {
		if f.ID == self {
			continue
		}
		if neighbours++; !f.Fit {
			unfit++
		}
	}
	return 2*unfit > neighbours
}

func unfitNodes(fitness []engine.Fitness) (ids []engine.NodeID) {
	for _, f := range fitness {
		if !f.Fit {
			ids = append(ids, f.ID)
		}
	}
	return ids
}

// awayNames has zones first. A zone counts as away if two of its nodes are, and this node knows of none there that serves.
func awayNames(t *Topology, away []engine.NodeID, fitness []engine.Fitness) []datagram.Name {
	known := make(map[engine.NodeID]Node, len(t.Nodes))
	for _, n := range t.Nodes {
		known[n.ID] = n
	}
	awayIn, serves := map[string]int{}, map[string]bool{"": true}
	for _, id := range away {
		awayIn[known[id].Zone]++
	}
	for _, f := range fitness {
		if !slices.Contains(away, f.ID) {
			serves[known[f.ID].Zone] = true
		}
	}
	var zones, nodes []datagram.Name
	for _, id := range away {
		switch n, ok := known[id]; {
		case !ok:
		case awayIn[n.Zone] < 2 || serves[n.Zone]:
			nodes = append(nodes, datagram.NodeName(n.Addr))
		case !slices.Contains(zones, datagram.ZoneName(n.Zone)):
			zones = append(zones, datagram.ZoneName(n.Zone))
		}
	}
	return append(zones, nodes...)
}

// Route says where the next call for a slot should go. For a hot slot, that is drawn by the weights.
func (a *Advice) Route(slot uint16) datagram.Route {
	if a.index == nil {
		return datagram.Route{}
	}
	run := a.index.RunOf(slot)
	route := datagram.Route{Node: a.names[run.Nodes[0]], First: uint16(run.First), Last: uint16(run.Last)}
	if _, hot := slices.BinarySearch(a.hot, slot); hot {
		route.First, route.Last, route.Hot = slot, slot, true
		if node, drawn := a.weights.Draw(slot); drawn {
			route.Node = a.names[node]
		}
	}
	if route.Node == 0 { // Its heir is not known yet.
		return datagram.Route{}
	}
	return route
}

// findUnseated returns the places of the nodes that own no slot, though the map wants them to.
func (v *view) findUnseated() (places []int) {
	preferred := map[engine.NodeID]bool{}
	var last engine.NodeID
	for slot := range uint16(len(v.topology.Owners)) {
		if members := v.topology.Members(slot); len(members) > 0 && members[0] != last {
			last = members[0]
			preferred[last] = true
		}
	}
	for _, n := range v.nodes {
		if preferred[n.ID] && len(n.runs) == 0 {
			places = append(places, n.place)
		}
	}
	return places
}
