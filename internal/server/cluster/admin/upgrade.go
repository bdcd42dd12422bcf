package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/regrid/regrid/internal/server/cluster"
	"github.com/regrid/regrid/internal/server/cluster/status"
)

// FinishUpgrade moves the cluster to this release's protocol and format, and returns once
// every node that answers has followed. It names the others, and may be repeated.
func (c *Client) FinishUpgrade(ctx context.Context) (absent []string, err error) {
	addr, err := c.findUpgraded(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := cluster.FinishUpgradeCall.Call(ctx, c.Target, addr, cluster.AdminTimeout, cluster.None{}); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, cluster.AdminTimeout)
	defer cancel()
	behind := func(n status.Node) bool { return n.Protocol != 0 && n.Protocol < n.NewestProtocol }
	st, err := c.Await(ctx, func(st *status.Status) bool { return !slices.ContainsFunc(st.Nodes, behind) })
	if err != nil {
		return nil, fmt.Errorf("the upgrade is finished, but not every node has followed yet; see 'regrid status': %w", err)
	}
	old, silent := st.NotUpgraded()
	return append(old, silent...), nil
}
