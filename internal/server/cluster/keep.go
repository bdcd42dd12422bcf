package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/identity"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/wait"
)

// This file sees to it that what a node knows of its cluster is on its disk.

// storeTimeout is for a call that waits for a node's disk.
const storeTimeout = 10 * time.Second

// storeEverywhere has every node store a map, and names those that did not confirm it.
func (a *Agent) storeEverywhere(ctx context.Context, m *clustermap.Map) (lacking []string) {
	r := a.file.Record()
	return unconfirmed(r, storeCall.broadcast(ctx, a, storeTimeout, m))
}

// unconfirmed names the nodes that gave no answer, and are not lost.
func unconfirmed(r *identity.Record, answers map[engine.NodeID]None) (lacking []string) {
	for _, n := range r.Map.Nodes {
		if _, ok := answers[n.ID]; !ok && !slices.Contains(r.Lost, n.ID) {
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

// keepIdentity writes what is only in memory, as soon as the disk takes it.
func (a *Agent) keepIdentity(ctx context.Context) {
	for failing := false; ; {
		last := ctx.Err() != nil
		err := a.file.Mend()
		if err != nil && !failing {
			a.config.Log.Warn("cannot write the identity file", "error", err)
		}
		if failing = err != nil; last {
			return
		}
		select {
		case <-ctx.Done():
		case <-a.unsaved:
		case <-time.After(wait.UntilBeat(time.Second)):
		}
	}
}
