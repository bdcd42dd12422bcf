package cluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/placement"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/shard"
)

// This file keeps the map's distances true. Each node measures its own, and tells the
// steward when the map's is wrong. The placement then orders each slot's owners by them.

const (
	// A new distance must hold for shortestHold before it is reported, and twice as long after
	// each change, so that a path that swings cannot make slots flap. Calm starts that afresh.
	shortestHold, longestHold = 6 * glanceEvery, 10 * time.Minute
	calmAfter                 = 2 * longestHold
)

// gauge decides when a node's distance has changed. It does no I/O.
type gauge struct {
	// recorded is what the map has said since recordedAt, after so many changes.
	recorded   placement.Distance
	recordedAt time.Time
	changes    int
	// level is where the measurements have stayed since then, if that is not the recorded one.
	level placement.Distance
	since time.Time
}

// observe returns the distance that the map should have, or nil if it is right.
func (g *gauge) observe(now time.Time, recorded, measured placement.Distance) *placement.Distance {
	if now.Sub(g.recordedAt) > calmAfter {
		g.changes = 0
	}
	if recorded != g.recorded && !g.since.IsZero() {
		g.recordedAt, g.changes = now, g.changes+1
	}
	// A path is steady. The waits of a busy machine or network are not.
	if recorded != g.recorded || !measured.Near(g.level) {
		g.recorded, g.since = recorded, time.Time{}
	}
	switch {
	case !measured.Beyond(recorded) && !recorded.Beyond(measured):
		g.since = time.Time{}
		return nil
	case g.since.IsZero():
		g.level, g.since = measured, now
	}
	if now.Sub(g.since) < min(shortestHold<<min(g.changes, 16), longestHold) {
		return nil
	}
	return new(g.level)
}

// measureDistance counts members that are down by their last round trips, since a failure
// is no reason to move the slots of others. It reports false if one has never been heard.
func measureDistance(core *shard.Set, group []engine.NodeID) (placement.Distance, bool) {
	if len(group) == 0 {
		return 0, false
	}
	trips := []time.Duration{0}
	for _, id := range group[1:] {
		trip := core.RoundTrip(id)
		if trip == 0 {
			return 0, false
		}
		trips = append(trips, trip)
	}
	slices.Sort(trips)
	return placement.Distance(trips[len(trips)/2].Round(time.Millisecond).Milliseconds()), true
}

// newDistances returns those that pulses have reported and the map lacks.
func newDistances(m *clustermap.Map, pulses []posted) map[engine.NodeID]placement.Distance {
	distances := map[engine.NodeID]placement.Distance{}
	for _, p := range pulses {
		if _, listed := m.Node(p.From); listed && p.Distance != nil && *p.Distance != m.Distances[p.From] {
			distances[p.From] = *p.Distance
		}
	}
	return distances
}

// preferZone has a zone's nodes own the slots of which they are members. The empty name ends that.
func (a *Agent) preferZone(ctx context.Context, zone string) (None, error) {
	return None{}, a.edit(ctx, func(d *clustermap.Editor) error {
		if zone != "" && !slices.ContainsFunc(d.Nodes, func(n clustermap.Node) bool { return n.Zone == zone }) {
			return fmt.Errorf("no node is in zone %.140q: 'regrid status' lists the zones", zone)
		}
		d.PreferredZone = zone
		return nil
	})
}
