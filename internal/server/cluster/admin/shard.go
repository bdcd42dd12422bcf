package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/cluster"
	"github.com/regrid/regrid/internal/server/cluster/status"
)

// spreadLimit leaves time to copy tens of millions of registers under load.
const spreadLimit = 5 * time.Minute

// Shard has every node spread its slots over several engines, for good, and returns once every
// node that answers has. It may be repeated.
func (c *Client) Shard(ctx context.Context) error {
	addr, _, err := c.findNode(ctx)
	if err != nil {
		return err
	}
	if _, err := cluster.ShardCall.Call(ctx, c.Target, addr, cluster.AdminTimeout, cluster.None{}); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, spreadLimit)
	defer cancel()
	c.say("the nodes are spreading their slots")
	behind := func(n status.Node) bool { return n.Shards == 1 }
	if _, err := c.Await(ctx, func(st *status.Status) bool { return !slices.ContainsFunc(st.Nodes, behind) }); err != nil {
		return fmt.Errorf("the cluster is sharded, but not every node has spread its slots yet: %w", err)
	}
	return nil
}
