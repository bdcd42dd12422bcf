package cluster

import (
	"context"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/engine"
)

// This file decides when a cluster's nodes begin to run several shards each.
//
// Shards more than double what four cores can do when the work is spread over many slots. But they
// add a tenth to every wait when one engine would have kept up. So a cluster starts without them,
// and gets them for good once a node shows that it needs them. The move takes a moment,
// even then. journal/shards.md has the figures.

// A node needs shards after strainedGlances in a row, in each of which its engine was behind for most of the time.
const strainedGlances = 2

// strain tells from a node's counters whether it needs shards. It does no I/O.
type strain struct {
	at      time.Time
	effort  Effort
	stats   engine.Stats
	glances int
}

// observe takes the counters of a glance.
func (s *strain) observe(now time.Time, cores int, effort Effort, stats engine.Stats) (needsShards bool) {
	operations, rounds, accepts := stats.Operations-s.stats.Operations, stats.Rounds-s.stats.Rounds, stats.Accepts-s.stats.Accepts
	behind := effort.Behind - s.effort.Behind
	saturated := 3*behind > 2*now.Sub(s.at)
	// A second core has time for shards only if the sockets take less than the engine. In the rush they take more.
	sockets := time.Duration(cores)*(effort.Busy-s.effort.Busy) - behind
	room := cores > 2 || cores == 2 && sockets < behind
	// Work on a few slots takes few rounds and accepts, and would fall to one shard anyway.
	spread := operations > 0 && 4*(rounds+accepts) >= operations
	// A bulk load comes to an end, and so is no reason for a change that lasts.
	loading := 4*(stats.Records-s.stats.Records) > int64(accepts)
	s.at, s.effort, s.stats, s.glances = now, effort, stats, s.glances+1
	if !saturated || !room || !spread || loading {
		s.glances = 0
	}
	return s.glances >= strainedGlances
}

// shardIfStrained follows each glance.
func (a *Agent) shardIfStrained(ctx context.Context, s *strain, stats engine.Stats) {
	m := a.currentMap()
	if m == nil || m.Sharded {
		return
	}
	if s.observe(time.Now(), a.config.Cores, a.node.Effort(), stats) {
		a.config.Log.Info("one core cannot keep up with consensus here: spreading each node's slots over several")
		if _, err := a.shard(ctx, None{}); err != nil {
			a.config.Log.Warn("cannot shard the cluster yet", "error", err)
		}
	}
}

// shard has every node spread its slots.
func (a *Agent) shard(ctx context.Context, _ None) (None, error) {
	if !a.Founded() {
		return None{}, errNotFounded
	}
	return None{}, a.edit(ctx, func(d *clustermap.Editor) error {
		d.Sharded = true
		return nil
	})
}
