package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/server/cluster/status"
	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/server/store"
	"github.com/regrid/regrid/internal/wait"
)

const (
	// joinPoll is how often a commit that would raise the file's format looks for its cluster.
	joinPoll = 10 * time.Millisecond
	// commitMemory is how long the status goes by the time that the last commit took.
	commitMemory = 10 * time.Second
)

// nodeDisk is a store that the whole node may use. Its changes take turns.
type nodeDisk struct {
	*store.Disk
	// awaitCluster returns once the file's format may be raised.
	awaitCluster func() error

	// writer is nil if the system has none. It wakes workers.
	writer  store.AsyncWriter
	workers *poll.Poller

	changing sync.Mutex
	// changeBegan is set during a change that is no commit, but holds commits up.
	changeBegan atomic.Pointer[time.Time]

	// mu guards when the latest commit began, and how long it took, which is zero while it is under way.
	mu    sync.Mutex
	began time.Time
	took  time.Duration
	// before is how long the one before it took, if that was recent.
	before time.Duration
}

// Commit leaves a file from before release.Oldest alone until all nodes run this release,
// so that an upgrade of one node can be taken back.
func (d *nodeDisk) Commit(payload []byte, keepFrom uint64) error {
	d.changing.Lock()
	defer d.unlock()
	if d.Outdated() {
		if err := d.awaitCluster(); err != nil {
			return err
		}
	}
	d.startTiming()
	defer d.stopTiming()
	return d.Disk.Commit(payload, keepFrom)
}

// enableAsync lets the workers make commits themselves, if the system can do that.
func (d *nodeDisk) enableAsync(workers *poll.Poller) error {
	eventfd, err := workers.WakeDescriptor()
	if err == nil {
		d.writer, err = d.NewAsyncWriter(eventfd)
	}
	d.workers = workers
	return err
}

func (d *nodeDisk) begin(payload []byte, keepFrom uint64) (begun bool) {
	if d.writer == nil || !d.changing.TryLock() {
		return false
	}
	defer d.unlock()
	if d.Outdated() { // Commit will wait for the cluster, which is not the disk's time.
		return false
	}
	d.startTiming()
	d.workers.MayBlock(func() { begun = d.Begin(d.writer, payload, keepFrom) })
	return begun
}

func (d *nodeDisk) end() (ended bool, took time.Duration, err error) {
	if d.writer == nil || !d.writer.Done() || !d.changing.TryLock() {
		return false, 0, nil
	}
	defer d.unlock()
	if !d.writer.Done() { // Another worker was quicker.
		return false, 0, nil
	}
	return true, d.stopTiming(), d.End(d.writer)
}

// unlock wakes the workers again if end may have found the disk locked.
func (d *nodeDisk) unlock() {
	d.changing.Unlock()
	if d.writer != nil && d.writer.Done() {
		d.workers.Wake()
	}
}

func (d *nodeDisk) startTiming() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.before = d.recentCommit()
	d.began, d.took = time.Now(), 0
}

func (d *nodeDisk) stopTiming() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.took = max(time.Since(d.began), 1)
	return d.took
}

func (d *nodeDisk) Replenish() {
	d.changing.Lock()
	defer d.unlock()
	d.Disk.Replenish()
}

// change makes one that is no commit.
func (d *nodeDisk) change(do func() error) error {
	d.changing.Lock()
	defer d.unlock()
	d.changeBegan.Store(new(time.Now()))
	defer d.changeBegan.Store(nil)
	return do()
}

// report never waits for a commit.
func (d *nodeDisk) report() status.Disk {
	free, _ := d.Free() // a file system that cannot say has none to offer
	r := status.Disk{
		Full: d.Full(), Bytes: d.Stats().AllocatedBytes, FreeBytes: free,
		Old: d.Old().String(), Moved: d.Old() == store.Copied, Doubt: d.Doubt().String(),
		SetAside: len(d.SetAside()),
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	r.CommitSeconds = d.recentCommit().Seconds()
	if !d.began.IsZero() && d.took == 0 {
		r.CommitSeconds = max(time.Since(d.began), d.before).Seconds()
	}
	if began := d.changeBegan.Load(); began != nil {
		r.CommitSeconds = max(r.CommitSeconds, time.Since(*began).Seconds())
	}
	return r
}

// recentCommit is how long the latest commit took, or zero if it is under way or long past.
func (d *nodeDisk) recentCommit() time.Duration {
	if time.Since(d.began) >= d.took+commitMemory {
		return 0
	}
	return d.took
}

// awaitCluster returns once the cluster has been raised to release.Oldest.
func (n *Node) awaitCluster(ctx context.Context) error {
	for n.agent.Outdated() {
		if !wait.For(ctx, joinPoll) {
			return ctx.Err()
		}
	}
	n.config.Cluster.Log.Info("raising the data file's format: older releases will refuse it", "format", release.Oldest)
	return nil
}
