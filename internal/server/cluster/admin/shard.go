package admin

import (
	"context"
	"fmt"

	"github.com/regrid/regrid/internal/server/cluster"
)

// Shard has every node spread its slots over several engines, for good. It may be repeated.
func (c *Client) Shard(ctx context.Context) error {
	addr, st, err := c.findNode(ctx)
	if err != nil {
		return err
	}
	if st.FromOlderRelease() {
		return fmt.Errorf("%s runs the previous release, which has no shards", addr)
	}
	_, err = cluster.ShardCall.Call(ctx, c.Target, addr, cluster.AdminTimeout, cluster.None{})
	return err
}
