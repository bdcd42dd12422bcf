package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/server/channel"
	"github.com/regrid/regrid/internal/server/cluster"
	"github.com/regrid/regrid/internal/server/cluster/admin"
	"github.com/regrid/regrid/internal/server/cluster/clustermap"
)

type configureCmd struct {
	remote.Flags
	Replicas       *int           `env:"-" enum:"3,5" placeholder:"3|5" help:"Copies of each slot. 'regrid status --wait' waits for the moves."`
	NoOldSnapshots bool           `env:"-" help:"With --replicas 5: your word that no volume will ever be put back to a snapshot from before the change has ended. The command asks for it unless the cluster can rule out harm from such volumes."`
	RetryWindow    *time.Duration `env:"-" placeholder:"TIME" help:"How long the outcome of an operation with an id is kept, from 1s to 24h."`
	Prefixes       *string        `env:"-" placeholder:"FILE" help:"Count and limit memory by key prefix. Each line is like 'promo: 512MiB', which is for each node, or 'surge: none'. It replaces the whole list."`
	Channels       []string       `env:"-" sep:"none" placeholder:"PREFIX" help:"Make the names that start so channels, for PUBLISH and SUBSCRIBE. It may be repeated, and adds to the earlier ones."`
	NoChannels     []string       `env:"-" sep:"none" placeholder:"PREFIX" help:"Take such a prefix back. Its subscribers are disconnected within a minute."`
	NewTicketKeys  bool           `env:"-" help:"End all tickets for datagrams, as after a leak of a node's key or disk. Clients log in again by themselves."`
	ClusterPorts   *string        `env:"-" enum:"on,off" placeholder:"on|off" help:"Send stock cluster clients to the nodes' cluster ports, so that their DBSIZE counts no key twice. They must be able to reach those."`
}

// clientsRetry is for how long the Go client and the packages repeat a call by default.
const clientsRetry = 30 * time.Second

func (c *configureCmd) Validate() error {
	switch {
	case c.NoOldSnapshots && c.Replicas == nil:
		return errors.New("--no-old-snapshots goes with --replicas 5")
	case c.RetryWindow != nil:
		return errors.Join(clustermap.ValidateWindow(*c.RetryWindow), channel.Prefixes(c.Channels).Validate())
	case c.changesChannels():
		return channel.Prefixes(c.Channels).Validate()
	case c.Replicas == nil && c.ClusterPorts == nil && c.Prefixes == nil && !c.NewTicketKeys:
		return errors.New("say what to change: --replicas, --retry-window, --prefixes, --channels, --cluster-ports or --new-ticket-keys")
	}
	return nil
}

func (c *configureCmd) changesChannels() bool { return len(c.Channels)+len(c.NoChannels) > 0 }

func (c *configureCmd) Run(ctx context.Context) error {
	client, err := adminClient(&c.Flags)
	if err != nil {
		return err
	}
	if c.Prefixes != nil {
		if err := setPrefixesFrom(ctx, client, *c.Prefixes); err != nil {
			return err
		}
	}
	if c.changesChannels() {
		if err := changeChannels(ctx, client, channel.Change{Add: c.Channels, Remove: c.NoChannels}); err != nil {
			return err
		}
	}
	if c.ClusterPorts != nil {
		if err := client.SetClusterPorts(ctx, *c.ClusterPorts == "on"); err != nil {
			return err
		}
		fmt.Printf("cluster ports are %s: clients follow when they next ask for the slots\n", *c.ClusterPorts)
	}
	if c.NewTicketKeys {
		lacking, err := client.NewTicketKeys(ctx)
		if err != nil {
			return err
		}
		fmt.Println("tickets have new keys, and earlier ones no longer work")
		reportLacking(lacking)
	}
	settings := cluster.Settings{NoOldSnapshots: c.NoOldSnapshots}
	if c.Replicas != nil {
		settings.Replicas = *c.Replicas
	}
	if c.RetryWindow != nil {
		settings.RetryWindow = *c.RetryWindow
	}
	if settings == (cluster.Settings{}) {
		return nil
	}
	lacking, err := client.Configure(ctx, settings)
	if err != nil {
		return err
	}
	if window := settings.RetryWindow; window != 0 {
		fmt.Printf("the retry window is %v for operations that are first sent from now on; earlier ones have the shorter of the two windows\n", window)
		if window <= clientsRetry {
			fmt.Printf("warning: clients repeat a call for %v by default, and get IDEXPIRED once the window has passed\n", clientsRetry)
		}
	}
	reportLacking(lacking)
	if settings.Replicas == 0 {
		return nil
	}
	return reportMoves(ctx, client)
}

func changeChannels(ctx context.Context, client *admin.Client, change channel.Change) error {
	set, err := client.ChangeChannels(ctx, change)
	if err != nil {
		return err
	}
	if len(set.Prefixes) == 0 {
		fmt.Println("no name is a channel")
	}
	for _, p := range set.Prefixes {
		fmt.Printf("names that start with %q are channels\n", p)
	}
	reportLacking(set.Lacking)
	return nil
}

func reportLacking(lacking []string) {
	if len(lacking) > 0 {
		fmt.Printf("not stored by %s: each hears of the change when it is in touch again\n", strings.Join(lacking, ", "))
	}
}

func reportMoves(ctx context.Context, client *admin.Client) error {
	st, err := client.Status(ctx)
	switch {
	case err != nil:
		return fmt.Errorf("the change has begun, but how it goes is not known: %w", err)
	case st.Slots.NoRoom > 0:
		return errors.Join(st.Render(os.Stdout, false), errors.New("the change is held back for want of room, and goes on by itself once there is some"))
	case st.GrowingFrom != 0:
		fmt.Printf("slots move to %d replicas, and the guarantees of %d apply until that has ended: regrid status --wait 10m\n", st.Replicas, st.GrowingFrom)
	default:
		fmt.Printf("the cluster has the guarantees of %d replicas; to wait for any moves: regrid status --wait 10m\n", st.Replicas)
	}
	return nil
}
