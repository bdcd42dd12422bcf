package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/wait"
)

// demotionRest is the pause after an attempt to change the seniority.
const demotionRest = time.Second

// keepSeniority sees to it that the part of topology's Counter, once it has left a node, does not go back.
// A client that has lost that node then gives itself away, by asking its heir at the cluster port.
func (a *Agent) keepSeniority(ctx context.Context) {
	for a.restarted && a.isElder() && a.demote(ctx, a.self.ID) != nil {
		if !wait.For(ctx, demotionRest) {
			return
		}
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-a.reshaped:
		}
		if !a.isElder() {
			continue // or all nodes of a large cluster would edit the map at once
		}
		t := a.Topology()
		passed := t.Elders
		if i := slices.Index(passed, t.Counter()); i >= 0 {
			passed = passed[:i]
		}
		if len(passed) > 0 {
			if a.demote(ctx, passed...) != nil {
				wait.Signal(a.reshaped)
			}
			wait.For(ctx, demotionRest)
		}
	}
}

// isElder is false while seniority decides nothing, as it does not if a node lacks a cluster port.
func (a *Agent) isElder() bool {
	m := a.currentMap()
	return m.ClusterPorts && slices.Contains(m.Seniority(), a.self.ID) &&
		!slices.ContainsFunc(m.Nodes, func(n clustermap.Node) bool { return n.ClusterAddr == "" })
}

func (a *Agent) demote(ctx context.Context, ids ...engine.NodeID) error {
	return a.edit(ctx, func(d *clustermap.Editor) error {
		d.Demote(ids...)
		return nil
	})
}
