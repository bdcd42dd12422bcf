package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/wait"
)

// This file sees to it that what a node knows of its cluster is on its disk.

// storeTimeout is for a call that waits for a node's disk.
const storeTimeout = 10 * time.Second

// storeEverywhere has every node store the current map, and names those that did not confirm it.
func (a *Agent) storeEverywhere(ctx context.Context) (lacking []string) {
	r := a.file.Record()
	stored := storeCall.broadcast(ctx, a, storeTimeout, r.Map)
	for _, n := range r.Map.Nodes {
		if _, ok := stored[n.ID]; !ok && !slices.Contains(r.Lost, n.ID) {
			lacking = append(lacking, n.Name)
		}
	}
	return lacking
}

// store returns once that map, or a later one, is on the disk.
func (a *Agent) store(_ context.Context, m *clustermap.Map) (None, error) {
	if m == nil {
		return None{}, errNotFounded
	}
	if err := a.adopt(m); err != nil {
		return None{}, err
	}
	return None{}, a.file.Flush()
}

// retryIdentity writes what is only in memory, once the disk takes it.
func (a *Agent) retryIdentity(ctx context.Context) {
	for ok := true; ok; ok = wait.For(ctx, time.Second) {
		a.file.Mend()
	}
}
