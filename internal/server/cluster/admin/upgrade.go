package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/regrid/regrid/internal/server/cluster"
	"github.com/regrid/regrid/internal/server/cluster/clustermap"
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

// findRescuer is findNode for resume and recover, which need an upgraded node if one is up: an earlier
// release leaves out the slots that such a node holds.
func (c *Client) findRescuer(ctx context.Context) (string, error) {
	addr, st, err := c.findNode(ctx)
	if err != nil || !st.FromOlderRelease() {
		return addr, err
	}
	addrs := c.Target.Addrs
	for i, other := range addrs {
		hello, err := cluster.HelloCall.Call(ctx, c.Target, other, helloTimeout, cluster.None{})
		if err == nil && hello.Founded && hello.NewestProtocol >= release.Current && clustermap.FormatID(hello.Cluster) == st.Cluster {
			c.Target.Addrs = slices.Concat(addrs[i:], addrs[:i])
			return other, nil
		}
	}
	for _, n := range st.Nodes {
		if n.State != status.Joining && n.NewestProtocol >= int(release.Current) {
			return "", fmt.Errorf("%s still runs an earlier release: give --addr an upgraded node, such as %s", addr, n.Name)
		}
	}
	return addr, nil
}
