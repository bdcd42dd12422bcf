package execute

import (
	"bytes"
	"time"

	"github.com/regrid/regrid/internal/server/bundle"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/server/table"
)

// This file finds what no client asks for again: expired values, old receipts and emptied
// registers. A hand goes round the owner's slots, and looks through those in which something is due.
//
// Its work is counted in records looked at. Each write that adds to a slot pays for more of it
// than collecting that addition will take, so the hand keeps up with any load. Ticks pay a
// little too, for what is left when the load ends. See journal/upkeep.md.

const (
	// tidyLap is the least time in which the hand goes round, so that the changes in a slot
	// share a header and a sweep.
	tidyLap = 2 * time.Second
	// tidyChange is what a change costs, beside the look.
	tidyChange = 4
	// bytesPerLook is how much a write adds for each look that it pays. The smallest receipt
	// pays for one change, and a small key for two and some looks.
	bytesPerLook = 4
	// looksPerWrite is as much of a write's payment as its own step spends.
	looksPerWrite = 32
	// Pressure shortens the lap. From paidPressure on it also raises payments, which by themselves
	// leave an eighth of the data as garbage, and so half of what is then free.
	paidPressure, mostPressure = 4, 32
	// clockStep is the change in the time of day for which deadlines are looked at.
	clockStep = 250 * time.Millisecond
)

type tidier struct {
	// next is when some slot is due, and beganAt when the last lap began, on the monotonic clock.
	next, beganAt time.Duration
	// lapping says that a lap is under way, and early that the hand waits for its time.
	lapping, early bool
	// hurried is how many laps are to take no longer than their work.
	hurried int
	// hand is an index among the known slots, and position how far that slot has been seen.
	hand     int
	position table.Position
	// gained is the bytes that this batch's writes have added, and writes how many those were.
	gained, writes int
	// credit is the work that has been paid for. It lapses when there is none to do.
	credit int

	// awaitsClocks says that a register has been looked at while the clocks disagreed.
	awaitsClocks bool
	// clocksAt is the time of day less the monotonic clock, as of its last step.
	clocksAt time.Duration
}

// pay notes by how much a change has made its slot grow.
func (p *tidier) pay(growth int64) {
	if growth > 0 {
		p.gained, p.writes = p.gained+int(growth), p.writes+1
	}
}

func (x *Executor) tidyBy(t *tenure, at time.Duration) {
	t.tidyAt, x.tidier.next = min(t.tidyAt, at), min(x.tidier.next, at)
}

// tidyAfter takes the time until one of the slot's registers may be due.
func (x *Executor) tidyAfter(t *tenure, wait time.Duration) {
	if wait != register.Never {
		x.tidyBy(t, x.Clock.Now+min(wait, timing.Never/2))
	}
}

// TidySoon is for a slot whose states may be older than they seemed.
func (x *Executor) TidySoon(slot uint16) {
	if t := x.tenure(slot); t.leader != nil {
		x.tidyAfter(t, tidyLap)
	}
}

// followClocks has better deadlines stored once the clocks have stepped or have come to agree, before a power cut makes that impossible.
func (x *Executor) followClocks() {
	now, p := x.timeOfDay(), &x.tidier
	at := time.Duration(now.Wall)*time.Microsecond - x.Clock.Now
	if now.ClocksDisagree() || !p.awaitsClocks && (at-p.clocksAt).Abs() < clockStep {
		return
	}
	p.awaitsClocks, p.clocksAt = false, at
	for _, s := range x.Node.Known() {
		if t := x.tenure(s.ID()); t.leader != nil {
			x.tidyBy(t, x.Clock.Now)
			p.hurried = 2 // The lap under way may have passed the slot.
		}
	}
}

func (x *Executor) tickTidy() {
	x.followClocks()
	x.tidier.credit = max(x.tidier.credit, 0) + x.Limits.TidyRecords
}

// pressure is how many times over the memory in use is that which is free, from 1 to mostPressure.
func (x *Executor) pressure() int {
	if x.Links.Health.AnyFull() {
		return mostPressure
	}
	used := x.memoryUse().Total
	return int(min(max(used/max(x.MemoryLimit-used, 1), 1), mostPressure))
}

// tidy spends the credit. No register may be open.
func (x *Executor) tidy() {
	p := &x.tidier
	gained, writes := p.gained, p.writes
	p.gained, p.writes = 0, 0
	if x.Disk.Backlogged() {
		p.credit = 0
		return
	}
	x.collectWaiting()
	if !p.lapping && x.Clock.Now < p.next {
		p.credit = 0
		return
	}
	pressure := x.pressure()
	price := max(pressure, paidPressure)
	p.credit += gained * price / (paidPressure * bytesPerLook)
	for left := min(p.credit, x.Limits.TidyRecords+writes*looksPerWrite*price/paidPressure); left > 0; {
		if p.early = x.handIsEarly(pressure); p.early || x.hauls.keys >= x.Limits.Waiting {
			p.credit = 0
			return
		}
		work := x.moveHand(left)
		p.credit, left = p.credit-work, left-work
	}
}

// handIsEarly spreads the slots evenly over a lap, so that collecting goes as steadily as the writes.
func (x *Executor) handIsEarly(pressure int) bool {
	p, lap := &x.tidier, tidyLap/time.Duration(pressure)
	if p.hurried > 0 {
		lap = 0
	}
	if !p.lapping {
		return x.Clock.Now < max(p.next, p.beganAt+lap)
	}
	return x.Clock.Now < p.beganAt+lap*time.Duration(p.hand)/time.Duration(len(x.Node.Known())+1)
}

// moveHand begins a lap, ends it, or goes on through a slot. It returns the work done.
func (x *Executor) moveHand(allowed int) (work int) {
	p, known := &x.tidier, x.Node.Known()
	if !p.lapping {
		p.next, p.beganAt, p.lapping, p.hand, p.position = timing.Never, x.Clock.Now, true, 0, 0
	}
	if p.hand >= len(known) {
		p.lapping, p.hurried = false, max(p.hurried-1, 0)
		return 1
	}
	switch t := x.tenure(known[p.hand].ID()); {
	case !t.leader.Serves():
	case p.position == 0 && (t.tidyAt > x.Clock.Now || t.leader.Vouching() && !t.leader.Swept()):
		x.tidyBy(t, t.tidyAt)
	default:
		if work = x.look(t, allowed); p.position < table.End {
			return work
		}
	}
	p.hand, p.position = p.hand+1, 0
	return work
}

// untilDue returns the time until a live record should be collected.
func (x *Executor) untilDue(s *paxos.Slot, key []byte, r table.Record, env *register.Env) time.Duration {
	if string(key) == bundle.MarkKey {
		return 0
	}
	if x.Ledger != nil && r.Receipts() > 0 {
		env = new(*env)
		x.heedPrefix(env, s, key)
	}
	return min(register.Due(x.stored(s, key, r), *env), x.untilUnbound(view{slot: s}, r, env))
}

// look goes on through a slot, and collects the registers that are due. It returns the work done.
func (x *Executor) look(t *tenure, allowed int) (work int) {
	s, p := t.leader.Slot(), &x.tidier
	if p.position == 0 {
		t.tidyAt = timing.Never
	}
	var due [][]byte
	env, soonest := x.env(t.leader), register.Never
	p.position = s.Registers().Walk(p.position, table.End, func(r table.Record) bool {
		work++
		if !r.Live() {
			t.unswept = max(t.unswept, 1)
		} else if key := r.Key(); key[0] != paxos.HeaderSpace {
			wait := x.untilDue(s, key, r, &env)
			soonest = min(soonest, max(wait, 0))
			if wait <= 0 {
				due, work = append(due, bytes.Clone(key)), work+tidyChange
			}
		}
		return work < allowed
	})
	x.tidyAfter(t, soonest)
	if last := p.position == table.End; last || len(due) > 0 {
		x.collect(haul{leader: t.leader, keys: due, last: last})
	}
	return work + 1
}
