package node

import (
	"context"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/memory"
	"github.com/regrid/regrid/internal/wait"
)

// A spread write touches a slot, a leader and a lane in Go's heap, and with small pages each is
// a miss in the TLB. But making a huge page can cost a CPU several milliseconds, which a node with
// time to spare would show in its tail. So a node joins its pages only while its shards
// have more work than one worker can do, when requests queue for longer than that anyway.
// journal/spread.md has the figures.
//
// That also happens for a few seconds to a node that stands in for another, catches it up or is caught up, while requests are still on time.
// Joins would then cause the longest waits, and take the time that ends the strain. So they wait for that to pass, unless requests queue.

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
	var churn churn
	mayJoin := func() bool {
		return !churn.underWay(time.Now(), n.coreStats, n.driver.links.fitness.Load()) || n.front.Crowded()
	}
	paced := func(work func()) bool {
		began := time.Now()
		return mayJoin() && n.driver.runChore(work) && wait.For(ctx, time.Since(began)) // so that its shards can catch up
	}
	var joinedAt time.Time
	for before := n.driver.inSteps(); wait.Beat(ctx, joinEvery); before = n.driver.inSteps() {
		if !n.driver.stepsTakeOver(n.driver.inSteps()-before) || !mayJoin() {
			continue
		}
		if time.Since(joinedAt) > rejoinAfter {
			joiner = memory.Joiner{}
		}
		joiner.Join(paced)
		joinedAt = time.Now()
	}
}

// churn tells whether a node's work is changing, or larger for a while.
type churn struct {
	lookedAt time.Time
	// changes counts the slots and states that had changed hands by then.
	changes uint64
	changed bool
}

// underWay reports whether a neighbour is unfit, or anything has changed hands between the last two looks. A look stops the core, so
// it is taken no more than once in joinEvery/2.
func (u *churn) underWay(now time.Time, stats func() engine.Stats, fitness *[]engine.Fitness) bool {
	if now.Sub(u.lookedAt) >= joinEvery/2 {
		s := stats()
		changes := s.Takeovers + s.Handovers + s.CatchUps + s.CaughtUp
		*u = churn{now, changes, changes != u.changes}
	}
	return u.changed || fitness != nil && slices.ContainsFunc(*fitness, func(f engine.Fitness) bool { return !f.Fit })
}

// stepsTakeOver reports whether steps that took so long in joinEvery are more than one worker can do. With fewer than
// three workers, the sockets leave them less than a whole one.
func (d *driver) stepsTakeOver(took time.Duration) bool {
	return took > joinEvery*time.Duration(min(d.workers, 3))/2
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
