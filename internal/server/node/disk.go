package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/status"
	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/server/store"
	"github.com/regrid/regrid/internal/wait"
)

const (
	// joinPoll is how often a commit that would raise the file's format looks for its cluster.
	joinPoll = 10 * time.Millisecond
	// trustPoll is how often a node with an old disk asks whether it has caught up.
	trustPoll = 100 * time.Millisecond
	// commitMemory is how long the status goes by the time that the last commit took.
	commitMemory = 10 * time.Second
)

// nodeDisk is a store that the whole node may use. Its changes take turns.
type nodeDisk struct {
	*store.Disk
	// awaitCluster returns once the file's format may be raised.
	awaitCluster func() error

	changing sync.Mutex
	latest   atomic.Pointer[commitTime]
}

// commitTime has no duration while its commit is under way.
type commitTime struct {
	began time.Time
	took  time.Duration
}

// Commit leaves a file of format 1 or 2 alone until this node is part of a cluster that
// runs a later one, so that an upgrade of one node can be taken back.
func (d *nodeDisk) Commit(payload []byte, keepFrom uint64) error {
	d.changing.Lock()
	defer d.changing.Unlock()
	if d.Outdated() {
		if err := d.awaitCluster(); err != nil {
			return err
		}
	}
	began := time.Now()
	d.latest.Store(&commitTime{began: began})
	err := d.Disk.Commit(payload, keepFrom)
	d.latest.Store(&commitTime{began, max(time.Since(began), 1)})
	return err
}

func (d *nodeDisk) Replenish() {
	d.changing.Lock()
	defer d.changing.Unlock()
	d.Disk.Replenish()
}

func (d *nodeDisk) ClearOld() error {
	d.changing.Lock()
	defer d.changing.Unlock()
	return d.Disk.ClearOld()
}

// report never waits for a commit.
func (d *nodeDisk) report() status.Disk {
	free, _ := d.Free() // a file system that cannot say has none to offer
	r := status.Disk{
		Full: d.Full(), Bytes: d.Stats().AllocatedBytes, FreeBytes: free,
		Old: d.Old().String(), SetAside: len(d.SetAside()),
	}
	switch last := d.latest.Load(); {
	case last == nil:
	case last.took == 0:
		r.CommitSeconds = time.Since(last.began).Seconds()
	case time.Since(last.began) < last.took+commitMemory:
		r.CommitSeconds = last.took.Seconds()
	}
	return r
}

// awaitCluster returns once this node has links to a majority of some slot. Nodes
// link only if they run the same protocol, which goes with the format.
func (n *Node) awaitCluster(ctx context.Context) error {
	for !n.agent.HearsMajority() {
		if !wait.For(ctx, joinPoll) {
			return ctx.Err()
		}
	}
	n.config.Cluster.Log.Info("raising the data file's format: older releases will refuse it", "format", release.Previous)
	return nil
}

// clearOld takes the sign off an old disk whenever the node has caught up.
func (n *Node) clearOld(ctx context.Context) error {
	for disk := n.data.disk; wait.For(ctx, trustPoll); {
		if disk.Old() == 0 || n.agent.CaughtUp(ctx) != nil {
			continue
		}
		if err := disk.ClearOld(); err != nil {
			return errors.Join(errors.New("cannot note that the data file is up to date"), err)
		}
		n.config.Cluster.Log.Info("the data file is up to date again")
	}
	return nil
}
