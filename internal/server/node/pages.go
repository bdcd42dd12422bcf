package node

import (
	"context"
	"time"

	"github.com/regrid/regrid/internal/server/memory"
	"github.com/regrid/regrid/internal/wait"
)

// A spread write touches a slot, a leader and a lane in Go's heap, and with small pages each is
// a miss in the TLB. But making a huge page can cost a CPU several milliseconds, which a node with
// time to spare would show in its tail. So a node joins its pages only while its shards
// have more work than one worker can do, when requests queue for longer than that anyway.
// journal/spread.md has the figures.

const (
	// joinEvery is how often such a node looks for ranges that have filled.
	joinEvery = 500 * time.Millisecond
	// Go may split pages again when it gives memory back. So after so long without joining, all are tried again.
	rejoinAfter = time.Minute
	// choreWaits is several turns of a worker that is behind.
	choreWaits = 20 * time.Millisecond
)

func (n *Node) joinPages(ctx context.Context) {
	var joiner memory.Joiner
	paced := func(work func()) bool {
		began := time.Now()
		return n.driver.runChore(work) && wait.For(ctx, time.Since(began)) // so that its shards can catch up
	}
	var joinedAt time.Time
	for before := n.driver.behindFor(); wait.Beat(ctx, joinEvery); before = n.driver.behindFor() {
		if n.driver.behindFor()-before <= joinEvery/2 {
			continue
		}
		if time.Since(joinedAt) > rejoinAfter {
			joiner = memory.Joiner{}
		}
		joiner.Join(paced)
		joinedAt = time.Now()
	}
}

// behindFor returns for how long, in all, the shards have had more work than one worker can do.
func (d *driver) behindFor() time.Duration {
	if d.alone() { // Its sockets take what its steps leave.
		return time.Duration(d.inRounds.Load())
	}
	return d.wideFor()
}

// runChore has a worker run f between its steps, and reports false if none takes it soon, as when the
// driver is not wide. The other workers step that one's shards meanwhile. On another thread f would
// take a CPU from a worker in the middle of a step, and that shard would fall silent.
func (d *driver) runChore(f func()) bool {
	done := make(chan struct{})
	select {
	case d.chores <- func() { f(); close(done) }:
		<-done
		return true
	case <-time.After(choreWaits):
		return false
	}
}

func (d *driver) takeChore() {
	select {
	case chore := <-d.chores:
		chore()
	default:
	}
}
