package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/wait"
)

// This file decides whether a cluster's nodes run several shards each. journal/shards.md has the figures.

const (
	// With fewer than shardedCores the sockets leave no core for a second shard.
	shardedCores = 3
	// Each shard sends its own heartbeats. A cluster of over shardedNodes gains less by them than that costs.
	shardedNodes = 32
	// shardsRest is how long the steward waits before it asks the nodes about their cores again.
	shardsRest = 30 * time.Second
)

// GainsByShards reports whether a cluster should be sharded, given the cores of each node.
func GainsByShards(cores []int) bool {
	return len(cores) <= shardedNodes && slices.Min(cores) >= shardedCores
}

// shardWhenFit has the steward shard a cluster that was founded without, once its upgrade is
// finished or its machines have grown. It waits until no node is missing and no slot moves.
func (a *Agent) shardWhenFit(ctx context.Context) {
	for rest := time.Second; a.config.Cores >= shardedCores && wait.For(ctx, rest); {
		rest = time.Second
		m := a.currentMap()
		switch {
		case m == nil || m.Version() < release.Current:
		case m.Sharded:
			return
		case len(m.Nodes) > shardedNodes || !a.isSteward(ctx, m):
			rest = shardsRest
		case !GainsByShards(a.coresOf(ctx, m)):
			rest = shardsRest
		case a.survey(ctx).Settled():
			err := a.edit(ctx, func(d *clustermap.Draft) error {
				d.Sharded = true
				return nil
			})
			a.config.Log.Info("spreading each node's slots over its cores", "error", err)
		}
	}
}

// coresOf has zero for a node that does not answer.
func (a *Agent) coresOf(ctx context.Context, m *clustermap.Map) (cores []int) {
	for _, n := range m.Nodes {
		hello, _ := HelloCall.Call(ctx, a.peers, n.PeerAddr, callTimeout, None{})
		cores = append(cores, hello.Cores)
	}
	return cores
}
