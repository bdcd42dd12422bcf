package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/shard"
	"github.com/regrid/regrid/internal/server/store"
)

// fullDiskPoll is how often a full disk is asked for room.
const fullDiskPoll = time.Second

// disk is what a committer needs of a store.
type disk interface {
	Commit(payload []byte, keepFrom uint64) error
	SetLive(bytes int64)
	Full() bool
	Replenish()
}

// committer stores the core's commits, one at a time.
type committer struct {
	disk   disk
	driver *driver
	log    *slog.Logger
	// observe is told how long each commit took.
	observe func(time.Duration)
	// full is what the core was last told.
	full bool
}

// run returns nil when ctx ends. After an error the node must stop: what a file
// holds after a failed write or sync is unknown, and trying again would hide that.
func (c *committer) run(ctx context.Context) error {
	defer context.AfterFunc(ctx, c.driver.diskPoller.Wake)()
	c.setFull(c.disk.Full())
	for sleeper := c.driver.diskPoller.NewWorker(0); ctx.Err() == nil; {
		select {
		case commit := <-c.driver.commits:
			if err := c.store(ctx, commit); err != nil {
				return fmt.Errorf("commit %d: %w", commit.Number, err)
			}
		default:
			c.rest(sleeper)
		}
	}
	return nil
}

// rest sleeps until there may be a commit, or until a full disk has been asked for room.
func (c *committer) rest(sleeper *poll.Worker) {
	due := time.Now().Add(fullDiskPoll)
	if c.full {
		c.driver.diskPoller.WakeAt(due)
	}
	sleeper.Wait()
	sleeper.Turn()
	if c.full && !time.Now().Before(due) {
		c.disk.Replenish()
		c.setFull(c.disk.Full())
	}
}

// store waits for room if it must, since ErrFull means that nothing was written.
func (c *committer) store(ctx context.Context, commit engine.Commit) error {
	c.disk.SetLive(c.driver.live.Load())
	for {
		began := time.Now()
		err := c.disk.Commit(commit.Payload, commit.KeepFrom)
		if err == nil {
			c.observe(time.Since(began))
			c.setFull(c.disk.Full())
			c.driver.stored.Store(true)
			c.driver.poller.Wake()
			return nil
		}
		if !errors.Is(err, store.ErrFull) {
			return err
		}
		c.setFull(true)
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(fullDiskPoll):
		}
	}
}

func (c *committer) setFull(full bool) {
	if full == c.full {
		return
	}
	c.full = full
	c.driver.post(func(core *shard.Set) { core.SetDiskFull(full) })
	if full {
		c.log.Error("the disk is full: handing slots over, and refusing growth where no majority has room")
	} else {
		c.log.Info("the disk has room again")
	}
}
