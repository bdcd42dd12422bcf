package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/regrid/regrid/internal/server/engine"
)

// seat is a node with its domains numbered, for quick comparison.
type seat struct {
	id         engine.NodeID
	host, zone int
	newcomer   bool
}

// seats numbers the domains. One host name in two zones counts as two hosts,
// which makes hosts nest in zones, so that choosing members greedily cannot
// reach a dead end.
func seats(nodes []Node) []seat {
	numbers := map[[2]string]int{}
	number := func(zone, host string) int {
		key := [2]string{zone, host}
		if _, ok := numbers[key]; !ok {
			numbers[key] = len(numbers)
		}
		return numbers[key]
	}
	nodes = slices.Clone(nodes)
	slices.SortStableFunc(nodes, func(a, b Node) int {
		return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.Host, b.Host))
	})
	all := make([]seat, len(nodes))
	for i, n := range nodes {
		all[i] = seat{id: n.ID, zone: number(n.Zone, ""), host: number(n.Zone, "@"+n.Host)}
	}
	return all
}

// arrange orders the nodes. Those that were on the old ring keep their order,
// and so most of their groups.
func arrange(old []engine.NodeID, nodes []Node, replicas int) []seat {
	byHost := interleave(seats(nodes), func(s seat) int { return s.host })
	dealt := interleave(byHost, func(s seat) int { return s.zone })
	waiting := map[engine.NodeID]seat{}
	for _, s := range dealt {
		waiting[s.id] = s
	}
	var ring []seat
	for _, id := range old {
		if s, ok := waiting[id]; ok {
			ring = append(ring, s)
			delete(waiting, id)
		}
	}
	if len(ring) == 0 {
		return dealt
	}
	for _, s := range dealt {
		if _, ok := waiting[s.id]; ok {
			s.newcomer = true
			ring = slices.Insert(ring, bestGap(ring, s, replicas), s)
		}
	}
	return ring
}

// interleave spaces each domain's seats evenly through the result, keeping
// their order. It deals them out by smooth weighted round robin.
func interleave(all []seat, domain func(seat) int) []seat {
	queues := map[int][]seat{}
	for _, s := range all {
		queues[domain(s)] = append(queues[domain(s)], s)
	}
	domains := slices.Sorted(maps.Keys(queues))
	credit, dealt := make([]int, len(domains)), make([]int, len(domains))
	result := make([]seat, 0, len(all))
	for range all {
		best := 0
		for i, d := range domains {
			credit[i] += len(queues[d])
			if credit[i] > credit[best] {
				best = i
			}
		}
		credit[best] -= len(all)
		result = append(result, queues[domains[best]][dealt[best]])
		dealt[best]++
	}
	return result
}

// friction is how bad it is for two seats to be close. Newcomers keep apart so
// that every group keeps as many of its old members as it can.
func friction(a, b seat) int {
	f := 0
	if a.host == b.host {
		f += 64
	}
	if a.zone == b.zone {
		f += 16
	}
	if a.newcomer && b.newcomer {
		f++
	}
	return f
}

// bestGap returns the index at which s adds the least friction, each pair's
// being counted once for every group that holds both. It is never 0, so that the
// first node stays first.
func bestGap(ring []seat, s seat, replicas int) int {
	n := len(ring)
	reach := min(replicas-1, n)
	best, least := 0, 0
	for gap := 1; gap <= n; gap++ {
		cost := 0
		for d := 1; d <= reach; d++ {
			before := ring[(gap-d+n)%n]
			cost += (replicas - d) * (friction(s, before) + friction(s, ring[(gap+d-1)%n]))
			for e := 0; d+e <= reach; e++ {
				cost -= friction(before, ring[(gap+e)%n]) // s pushes these two apart
			}
		}
		if gap == 1 || cost < least {
			best, least = gap, cost
		}
	}
	return best
}
