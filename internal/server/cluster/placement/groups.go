package placement

import "slices"

// Spread is the most members of one slot that may share a host, and a zone.
type Spread struct{ PerHost, PerZone int }

// SpreadOf returns the spread that Plan achieves with these nodes.
func SpreadOf(nodes []Node, replicas int) Spread {
	return tightestSpread(seats(nodes), min(replicas, len(nodes)))
}

// tightestSpread prefers one member to a host and a minority to a zone. A limit
// that would not let a majority outlive the domain is not imposed at all: it
// would only pile slots on the few nodes that stand elsewhere.
func tightestSpread(ring []seat, size int) Spread {
	minority := max(1, (size-1)/2)
	for _, perHost := range []int{1, minority, size} {
		for _, perZone := range []int{minority, size} {
			if s := (Spread{perHost, perZone}); len(s.walk(ring, 0, size)) == size {
				return s
			}
		}
	}
	panic("placement: fewer nodes than members")
}

// walk collects a group from its leader onward, passing over nodes that would
// break the spread.
func (s Spread) walk(ring []seat, leader, size int) []int {
	group := make([]int, 0, size)
	for step := 0; step < len(ring) && len(group) < size; step++ {
		if i := (leader + step) % len(ring); s.admits(ring, group, i) {
			group = append(group, i)
		}
	}
	return group
}

func (s Spread) admits(ring []seat, group []int, candidate int) bool {
	onHost, inZone := 0, 0
	for _, member := range group {
		if ring[member].host == ring[candidate].host {
			onHost++
		}
		if ring[member].zone == ring[candidate].zone {
			inZone++
		}
	}
	return onHost < s.PerHost && inZone < s.PerZone && !slices.Contains(group, candidate)
}

func formGroups(ring []seat, replicas int) [][]int {
	size := min(replicas, len(ring))
	spread := tightestSpread(ring, size)
	groups := make([][]int, len(ring))
	load := make([]int, len(ring))
	for leader := range ring {
		groups[leader] = spread.walk(ring, leader, size)
		for _, member := range groups[leader] {
			load[member]++
		}
	}
	for improved := true; improved; {
		improved = false
		for _, group := range groups {
			for place := 1; place < size; place++ {
				improved = spread.relieve(ring, group, place, load) || improved
			}
		}
	}
	return groups
}

// relieve gives one place in a group to a nearby node that is in fewer groups,
// if there is one. That evens out what passing over nodes has made uneven.
func (s Spread) relieve(ring []seat, group []int, place int, load []int) bool {
	holder := group[place]
	others := slices.Delete(slices.Clone(group), place, place+1)
	n := len(ring)
	for d := 1; d <= min(len(group)+1, n); d++ {
		for _, candidate := range []int{(holder + d) % n, (holder - d + n) % n} {
			if load[candidate]+1 < load[holder] && s.admits(ring, others, candidate) {
				load[holder]--
				load[candidate]++
				group[place] = candidate
				return true
			}
		}
	}
	return false
}
