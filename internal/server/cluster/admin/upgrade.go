package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/cluster"
	"github.com/regrid/regrid/internal/server/cluster/status"
)

// FinishUpgrade moves the cluster to this release's protocol and format, and returns once
// every node that answers has followed, or no slot needs it. It names the others, and may be repeated.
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
	began := time.Now()
	st, err := c.Await(ctx, func(st *status.Status) bool {
		absent = nil
		for _, n := range st.Nodes {
			if n.Protocol != 0 && n.Protocol < n.NewestProtocol {
				absent = append(absent, n.Name)
			}
		}
		return len(absent) == 0 || time.Since(began) > stuckAfter && st.Slots.Serving == st.Slots.Total
	})
	if err != nil {
		return nil, fmt.Errorf("the upgrade is finished, but not every node has followed yet; see 'regrid status': %w", err)
	}
	old, silent := st.NotUpgraded()
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(absent, old, silent)))), nil
}
