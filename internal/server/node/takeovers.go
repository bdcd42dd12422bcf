package node

import (
	"context"
	"fmt"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/shard"
	"github.com/regrid/regrid/internal/wait"
)

// logTakeovers says once a second which slots this node has taken over, and why, and counts
// those that a fault caused. A line for each would be thousands.
func (n *Node) logTakeovers(ctx context.Context) {
	for wait.Beat(ctx, time.Second) {
		var takeovers []engine.Takeover
		n.driver.Do(func(core *shard.Set) { takeovers = core.TakeTakeovers() })
		for _, t := range takeovers {
			n.config.Cluster.Log.Info("took slots over", "slots", t.Slots, "from", n.nameOf(t.Former), "why", t.Reason)
			if !t.Planned {
				n.unplannedTakeovers.Add(uint64(t.Slots))
			}
		}
	}
}

func (n *Node) nameOf(id engine.NodeID) string {
	if id == 0 {
		return "none"
	}
	if known := n.data.identity.Record().Map; known != nil {
		for _, node := range known.Nodes {
			if node.ID == id {
				return node.Name
			}
		}
	}
	return fmt.Sprintf("%016x", uint64(id))
}
