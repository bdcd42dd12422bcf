package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/regrid/regrid/internal/server/cluster"
	"github.com/regrid/regrid/internal/server/cluster/status"
	"github.com/regrid/regrid/internal/server/release"
)

// FinishUpgrade moves the cluster to this release's protocol and format, and returns once
// every node that answers has followed. It may be repeated.
func (c *Client) FinishUpgrade(ctx context.Context) error {
	addr, st, err := c.findNode(ctx)
	if err != nil {
		return err
	}
	if st.FromOlderRelease() {
		return fmt.Errorf("%s still runs the previous release: upgrade every node first", addr)
	}
	if _, err := cluster.FinishUpgradeCall.Call(ctx, c.Target, addr, cluster.AdminTimeout, cluster.None{}); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, cluster.AdminTimeout)
	defer cancel()
	behind := func(n status.Node) bool { return n.Protocol != 0 && n.Protocol < int(release.Current) }
	if _, err := c.Await(ctx, func(st *status.Status) bool { return !slices.ContainsFunc(st.Nodes, behind) }); err != nil {
		return fmt.Errorf("the upgrade is finished, but not every node has followed yet; see 'regrid status': %w", err)
	}
	return nil
}
