package admin

import (
	"context"
	"fmt"

	"github.com/regrid/regrid/internal/server/channel"
	"github.com/regrid/regrid/internal/server/cluster"
	"github.com/regrid/regrid/internal/server/quota"
)

// Configure changes the replicas or the retry window, and names the nodes that have yet to hear of it. It waits for no move.
func (c *Client) Configure(ctx context.Context, settings cluster.Settings) (lacking []string, err error) {
	addr, err := c.findUpgraded(ctx)
	if err != nil {
		return nil, err
	}
	return cluster.ConfigureCall.Call(ctx, c.Target, addr, cluster.AdminTimeout, settings)
}

// SetPrefixes replaces those by which memory is counted and limited, and names the nodes that have yet to hear of it.
func (c *Client) SetPrefixes(ctx context.Context, list []quota.Prefix) (lacking []string, err error) {
	addr, err := c.findUpgraded(ctx)
	if err != nil {
		return nil, err
	}
	return cluster.PrefixesCall.Call(ctx, c.Target, addr, cluster.AdminTimeout, list)
}

// ChangeChannels adds and removes prefixes of their names.
func (c *Client) ChangeChannels(ctx context.Context, change channel.Change) (cluster.ChannelsSet, error) {
	addr, err := c.findUpgraded(ctx)
	if err != nil {
		return cluster.ChannelsSet{}, err
	}
	return cluster.ChannelsCall.Call(ctx, c.Target, addr, cluster.AdminTimeout, change)
}

// NewTicketKeys ends all tickets for datagrams, and names the nodes that have yet to hear of it.
func (c *Client) NewTicketKeys(ctx context.Context) (lacking []string, err error) {
	addr, err := c.findUpgraded(ctx)
	if err != nil {
		return nil, err
	}
	return cluster.NewTicketKeysCall.Call(ctx, c.Target, addr, cluster.AdminTimeout, cluster.None{})
}

func (c *Client) findUpgraded(ctx context.Context) (addr string, err error) {
	addr, st, err := c.findNewest(ctx)
	if err == nil && st.FromOlderRelease() {
		err = fmt.Errorf("%s still runs the previous release: upgrade every node first", addr)
	}
	return addr, err
}
