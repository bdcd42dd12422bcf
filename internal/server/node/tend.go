package node

import (
	"context"
	"fmt"
	"time"

	"github.com/regrid/regrid/internal/server/shard"
	"github.com/regrid/regrid/internal/wait"
)

// This file looks after the data file's claim to be up to date.

const (
	// tendEvery is how often an idle node stores its notes, and looks at its file and its marker.
	tendEvery = 250 * time.Millisecond
	// trustPoll is how often a node with an old disk asks whether it has caught up. One that has
	// only rebooted is in no hurry, and a whole cluster may be asking.
	trustPoll, rebootedPoll = 100 * time.Millisecond, time.Second
)

// tendDisk returns nil when ctx ends. After an error the node must stop.
func (n *Node) tendDisk(ctx context.Context) error {
	disk, log := n.data.disk, n.config.Cluster.Log
	sign, markerFails := disk.Old(), false
	for wait.Beat(ctx, tendEvery) {
		deleted := disk.change(disk.CheckPresent)
		if n.data.identity.Renew() {
			log.Warn("the identity file had been deleted, and has been written again")
		}
		if deleted != nil {
			return deleted
		}
		var renewed bool
		var markerErr error
		err := disk.change(func() error {
			renewed, markerErr = disk.RenewMarker()
			return disk.Tend()
		})
		n.data.core.File.SetCapacity(disk.Capacity())
		if err == nil {
			err = disk.SyncPulse()
		}
		switch {
		case err != nil:
			return fmt.Errorf("cannot renew the data file's run record: %w", err)
		case renewed:
			log.Warn("the marker had been deleted, and has been written again")
		case markerErr != nil && !markerFails:
			log.Warn("the marker has been deleted: after a restart this node must be trusted anew", "error", markerErr)
		}
		if now := disk.Old(); now != 0 && sign == 0 {
			log.Warn(outOfDate, "sign", now.String())
		}
		sign, markerFails = disk.Old(), markerErr != nil
	}
	return nil
}

const outOfDate = "the data file is out of date: this node has no vote until it has caught up"

// clearOld lets go of what casts doubt on the data file's past, once no slot counts on that and one has trusted
// the node. A sign is shown for longer, until the node has caught up.
func (n *Node) clearOld(ctx context.Context) error {
	for disk := n.data.disk; disk.MayBeOld() || disk.Old() != 0; {
		pause, shed, trusted := rebootedPoll, false, false
		if disk.Old() != 0 || disk.Doubt() != 0 {
			pause = trustPoll
		}
		if !wait.For(ctx, pause) {
			return nil
		}
		if n.driver.Do(func(core *shard.Set) { shed, trusted = core.ShedItsPast(), core.HasGrant() }); disk.MayBeOld() && !shed {
			continue
		}
		if disk.MayBeOld() && trusted {
			if err := disk.change(disk.Heed); err != nil {
				return fmt.Errorf("cannot note that the data file has no grant from its past: %w", err)
			}
		}
		if disk.Old() == 0 || n.agent.CaughtUp(ctx) != nil {
			continue
		}
		if err := disk.change(disk.ClearOld); err != nil {
			return fmt.Errorf("cannot note that the data file is up to date: %w", err)
		}
		n.config.Cluster.Log.Info("the data file is up to date again")
	}
	return nil
}
