package placement

import (
	"slices"

	"github.com/regrid/regrid/internal/server/engine"
)

// A member is far if its distance is over the group's median by half of that, and by farMargin.
const farMargin Distance = 10

// Distance is a node's round trip to the nearest majority of the group that it leads, in
// milliseconds. Every write and read at a slot that it owns takes that long.
type Distance int

// Beyond reports whether d exceeds other by enough to be recorded. It takes half as
// much as to be far, so that records which are a little stale make no node far.
func (d Distance) Beyond(other Distance) bool { return d > other+other/4+farMargin/2 }

// Near reports whether two measurements may be of one path.
func (d Distance) Near(other Distance) bool { return max(d, other)-min(d, other) <= 1+other/8 }

// Sites is what is known of where nodes stand. With the zero value all are alike.
type Sites struct {
	// Distances lacks the nodes whose majority is close by.
	Distances map[engine.NodeID]Distance
	// Preferred holds the nodes of the zone that the operator prefers.
	Preferred map[engine.NodeID]bool
	// Zones lacks the nodes that have none.
	Zones map[engine.NodeID]string
}

// tiers sorts a group's members into tiers. Since far is measured against the median,
// only a minority can be far, and one wrong distance cannot draw all slots to its node.
func (s Sites) tiers(members []engine.NodeID) map[engine.NodeID]engine.Tier {
	if len(s.Distances)+len(s.Preferred) == 0 {
		return nil
	}
	var distances []Distance
	for _, id := range members {
		distances = append(distances, s.Distances[id])
	}
	slices.Sort(distances)
	median := distances[len(distances)/2]
	tiers := map[engine.NodeID]engine.Tier{}
	for _, id := range members {
		if s.Distances[id] > median+median/2+farMargin {
			tiers[id] |= engine.Far
		}
		if len(s.Preferred) > 0 && !s.Preferred[id] {
			tiers[id] |= engine.Elsewhere
		}
	}
	return tiers
}
