package execute

import (
	"bytes"
	"time"

	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/server/table"
)

// This file collects what no client asks for again: expired values, old receipts
// and emptied registers. The owner looks through its slots a little at each tick,
// and each thing collected is a change like any other.

const (
	// tidyRest is the least time between two looks at one slot.
	tidyRest = 2 * time.Second
	// tidyChange is what a change counts toward Limits.TidyRecords.
	tidyChange = 4
	// clockStep is the change in the time of day for which deadlines are looked at.
	clockStep = 250 * time.Millisecond
)

type tidier struct {
	// next is when some slot is due, on the monotonic clock.
	next    time.Duration
	passing bool
	// hand is an index among the known slots, and position how far that slot has been seen.
	hand     int
	position table.Position
	// awaitsClocks says that a register has been looked at while the clocks disagreed.
	awaitsClocks bool
	// clocksAt is the time of day less the monotonic clock, as of its last step.
	clocksAt time.Duration
}

func (x *Executor) tidyBy(t *tenure, at time.Duration) {
	t.tidyAt, x.tidier.next = min(t.tidyAt, at), min(x.tidier.next, at)
}

// tidyAfter takes the time until one of the slot's registers may be due.
func (x *Executor) tidyAfter(t *tenure, wait time.Duration) {
	if wait != register.Never {
		x.tidyBy(t, x.Clock.Now+min(max(wait, tidyRest), timing.Never/2))
	}
}

// TidySoon is for a slot whose states may be older than they seemed.
func (x *Executor) TidySoon(slot uint16) {
	if t := x.tenure(slot); t.leader != nil {
		x.tidyBy(t, x.Clock.Now+tidyRest)
	}
}

// followClocks has better deadlines stored once the clocks have stepped or have come to agree, before a power cut makes that impossible.
func (x *Executor) followClocks() {
	now, pass := x.timeOfDay(), &x.tidier
	at := time.Duration(now.Wall)*time.Microsecond - x.Clock.Now
	if now.ClocksDisagree() || !pass.awaitsClocks && (at-pass.clocksAt).Abs() < clockStep {
		return
	}
	pass.awaitsClocks, pass.clocksAt = false, at
	for _, s := range x.Node.Known() {
		if t := x.tenure(s.ID()); t.leader != nil {
			x.tidyBy(t, x.Clock.Now)
		}
	}
}

func (x *Executor) tickTidy() {
	x.followClocks()
	pass, known := &x.tidier, x.Node.Known()
	if !pass.passing && x.Clock.Now < pass.next || x.Disk.Backlogged() {
		return
	}
	if !pass.passing {
		pass.next, pass.passing, pass.hand, pass.position = timing.Never, true, 0, 0
	}
	for work := x.Limits.TidyRecords; work > 0; {
		if pass.hand == len(known) {
			pass.passing, pass.next = false, max(pass.next, x.Clock.Now+tidyRest/4)
			return
		}
		switch t := x.tenure(known[pass.hand].ID()); {
		case !t.leader.Serves():
		case pass.position == 0 && t.tidyAt > x.Clock.Now:
			x.tidyBy(t, t.tidyAt)
		default:
			work -= x.tidy(t, work)
			if pass.position < table.End {
				continue
			}
			if t.unswept {
				t.unswept = false
				t.leader.SweepTombstones()
			}
		}
		pass.hand, pass.position = pass.hand+1, 0
	}
}

// tidy goes on through a slot, and returns the work done.
func (x *Executor) tidy(t *tenure, allowed int) (work int) {
	s, pass := t.leader.Slot(), &x.tidier
	if pass.position == 0 {
		t.tidyAt = timing.Never
	}
	var due [][]byte
	env, soonest := x.env(t.leader), register.Never
	pass.position = s.Registers().Walk(pass.position, table.End, func(r table.Record) bool {
		work++
		if !r.Live() {
			t.unswept = true
		} else if key := r.Key(); key[0] != paxos.HeaderSpace {
			wait := register.Due(x.stored(s, key, r), env)
			soonest = min(soonest, wait)
			if wait <= 0 {
				due, work = append(due, bytes.Clone(key)), work+tidyChange
			}
		}
		return work < allowed
	})
	x.tidyAfter(t, soonest)
	x.collect(t, due)
	return work + 1
}

// collect tidies registers, and removes those that are left empty. Those that the
// slot's header does not yet cover go at the next look.
func (x *Executor) collect(t *tenure, keys [][]byte) {
	var needed quorum.Bases
	for _, key := range keys {
		o := x.openKey(t, key)
		o.register.Tidy()
		remains, empty := o.register.Removable()
		left := quorum.Bases{Version: remains.Version, Horizon: remains.Horizon, Fence: remains.Fence}
		if empty && t.leader.Remove(key, left) {
			t.unswept = true
			x.bench.free(o)
			x.wakeWatches(t, key)
			continue
		}
		x.seal(o)
		if empty {
			needed = needed.Max(left)
		}
	}
	t.leader.Cover(needed)
}
