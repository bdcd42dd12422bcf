// Package tidy finds what no client asks for again: expired values, old receipts and emptied
// registers. A hand goes round the owner's slots, and looks through those in which something is due.
//
// Its work is counted in records looked at. Each write that adds to a slot pays for more of it
// than collecting that addition will take, so the hand keeps up with any load. Ticks pay a
// little too, for what is left when the load ends. See journal/upkeep.md.
package tidy

import (
	"bytes"
	"time"

	"github.com/regrid/regrid/internal/server/engine/hub"
	"github.com/regrid/regrid/internal/server/engine/limit"
	"github.com/regrid/regrid/internal/server/engine/persist"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/server/table"
)

const (
	// leastLap is the least time in which the hand goes round, so that the changes in a slot
	// share a header and a sweep.
	leastLap = 2 * time.Second
	// changeWork is what a change costs, beside the look.
	changeWork = 4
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

// Owner is what knows the registers, and changes them.
type Owner interface {
	// Slot returns the tidier's part of a slot's state.
	Slot(id uint16) *Slot
	// Env returns what a register of a tenure's slot would be opened with.
	Env(l *paxos.Leader) register.Env
	// UntilDue returns the time until a live record should be collected.
	UntilDue(s *paxos.Slot, r table.Record, env *register.Env) time.Duration
	// Collect tidies a register, or removes it if that leaves it empty. If the header does not cover
	// it yet, it changes nothing, and returns what must be covered. It may leave the register open until Seal.
	Collect(l *paxos.Leader, key []byte) (needed quorum.Bases, done bool)
	Seal()
	// Memory returns the node's use, and its limit.
	Memory() (used, limit int64)
}

// Parts are what a Tidier works with.
type Parts struct {
	Node   *paxos.Node
	Links  *hub.Port
	Disk   *persist.Disk
	Clock  *timing.Clock
	Limits *limit.Limits
	Owner  Owner
}

// Slot is a slot's part of the tidier's state. It is replaced as a whole when a tenure begins or ends.
type Slot struct {
	// leader is nil between tenures.
	leader *paxos.Leader
	due    time.Duration
	// unswept is how many tombstones the slot holds at least.
	unswept int
	// unbound says that no key is bound to a lease, and seenUnbound that none is as far as the hand has come.
	unbound, seenUnbound bool
}

// Removed must follow each removal of a record.
func (s *Slot) Removed() { s.unswept++ }

// Tidier is the hand, for all of a shard's slots.
type Tidier struct {
	Parts
	dueQueue dueQueue
	// env is that of the present look. It is here since Owner is given its address.
	env register.Env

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

// Begin returns the state of a slot whose tenure has just begun.
func (p *Tidier) Begin(l *paxos.Leader) Slot {
	s := Slot{leader: l, due: timing.Never}
	p.Soon(&s)
	return s
}

// Busy reports whether the hand needs the finer tick.
func (p *Tidier) Busy() bool { return p.lapping && !p.early }

// ClocksDisagreed notes that a register has been looked at while they did.
func (p *Tidier) ClocksDisagreed() { p.awaitsClocks = true }

// Soon has a slot looked through within a lap, if this node serves it.
func (p *Tidier) Soon(s *Slot) {
	if s.leader != nil {
		p.After(s, leastLap)
	}
}

// Proposed must be shown each new head.
func (p *Tidier) Proposed(s *Slot, head []byte) {
	if register.MayBeBound(head) {
		if s.unbound { // The end of its lease may have been proposed just before.
			p.Soon(s)
		}
		s.unbound, s.seenUnbound = false, false
	}
}

// LeaseEnded has the keys that were bound to it collected. Only a look through the whole slot finds those.
func (p *Tidier) LeaseEnded(s *Slot) {
	if !s.unbound {
		p.After(s, 0)
	}
}

// Pay notes by how much a change has made its slot grow.
func (p *Tidier) Pay(growth int64) {
	if growth > 0 {
		p.gained, p.writes = p.gained+int(growth), p.writes+1
	}
}

func (p *Tidier) dueBy(s *Slot, at time.Duration) {
	s.due, p.next = min(s.due, at), min(p.next, at)
}

// After takes the time until one of the slot's registers may be due.
func (p *Tidier) After(s *Slot, wait time.Duration) {
	if wait != register.Never {
		p.dueBy(s, p.Clock.Now+min(wait, timing.Never/2))
	}
}

// followClocks has better deadlines stored once the clocks have stepped or have come to agree, before a power cut makes that impossible.
func (p *Tidier) followClocks(now register.Env) {
	at := time.Duration(now.Wall)*time.Microsecond - p.Clock.Now
	if now.ClocksDisagree() || !p.awaitsClocks && (at-p.clocksAt).Abs() < clockStep {
		return
	}
	p.awaitsClocks, p.clocksAt = false, at
	if p.AllDue() {
		p.hurried = 2 // The lap under way may have passed a slot.
	}
}

// AllDue has every slot that this node serves looked through, and reports whether there is any.
func (p *Tidier) AllDue() (serves bool) {
	for _, known := range p.Node.Known() {
		if s := p.Owner.Slot(known.ID()); s.leader != nil {
			p.dueBy(s, p.Clock.Now)
			serves = true
		}
	}
	return serves
}

// Tick takes the time of day, and pays for some work.
func (p *Tidier) Tick(now register.Env) {
	p.followClocks(now)
	p.credit = max(p.credit, 0) + p.Limits.TidyRecords
}

// pressure is how many times over the memory in use is that which is free, from 1 to mostPressure.
func (p *Tidier) pressure() int {
	if p.Links.Health.AnyFull() {
		return mostPressure
	}
	used, limit := p.Owner.Memory()
	return int(min(max(used/max(limit-used, 1), 1), mostPressure))
}

// Work spends the credit. No register may be open.
func (p *Tidier) Work() {
	gained, writes := p.gained, p.writes
	p.gained, p.writes = 0, 0
	if p.Disk.Backlogged() {
		p.credit = 0
		return
	}
	p.collectWaiting()
	if !p.lapping && p.Clock.Now < p.next {
		p.credit = 0
		return
	}
	pressure := p.pressure()
	price := max(pressure, paidPressure)
	p.credit += gained * price / (paidPressure * bytesPerLook)
	for left := min(p.credit, p.Limits.TidyRecords+writes*looksPerWrite*price/paidPressure); left > 0; {
		if p.early = p.handIsEarly(pressure); p.early || p.dueQueue.keys >= p.Limits.Waiting {
			p.credit = 0
			return
		}
		work := p.moveHand(left)
		p.credit, left = p.credit-work, left-work
	}
}

// handIsEarly spreads the slots evenly over a lap, so that collecting goes as steadily as the writes.
func (p *Tidier) handIsEarly(pressure int) bool {
	lap := leastLap / time.Duration(pressure)
	if p.hurried > 0 {
		lap = 0
	}
	if !p.lapping {
		return p.Clock.Now < max(p.next, p.beganAt+lap)
	}
	return p.Clock.Now < p.beganAt+lap*time.Duration(p.hand)/time.Duration(len(p.Node.Known())+1)
}

// moveHand begins a lap, ends it, or goes on through a slot. It returns the work done.
func (p *Tidier) moveHand(allowed int) (work int) {
	known := p.Node.Known()
	if !p.lapping {
		p.lapping = true
		p.next, p.beganAt = timing.Never, p.Clock.Now
		p.hand, p.position = 0, 0
	}
	if p.hand >= len(known) {
		p.lapping, p.hurried = false, max(p.hurried-1, 0)
		return 1
	}
	switch s := p.Owner.Slot(known[p.hand].ID()); {
	case !s.leader.Serves():
	case p.position == 0 && (s.due > p.Clock.Now || s.leader.Vouching() && !s.leader.Swept()):
		p.dueBy(s, s.due)
	default:
		if work = p.look(s, allowed); p.position < table.End {
			return work
		}
	}
	p.hand, p.position = p.hand+1, 0
	return work
}

// look goes on through a slot, and collects the registers that are due. It returns the work done.
func (p *Tidier) look(s *Slot, allowed int) (work int) {
	slot := s.leader.Slot()
	if p.position == 0 {
		s.due, s.seenUnbound = timing.Never, true
	}
	var due [][]byte
	p.env = p.Owner.Env(s.leader)
	soonest := register.Never
	p.position = slot.Registers().Walk(p.position, table.End, func(r table.Record) bool {
		work++
		if !r.Live() {
			s.unswept = max(s.unswept, 1)
		} else if key := r.Key(); key[0] != paxos.HeaderSpace {
			s.seenUnbound = s.seenUnbound && !register.MayBeBound(r.Head())
			wait := p.Owner.UntilDue(slot, r, &p.env)
			soonest = min(soonest, max(wait, 0))
			if wait <= 0 {
				due, work = append(due, bytes.Clone(key)), work+changeWork
			}
		}
		return work < allowed
	})
	p.After(s, soonest)
	s.unbound = s.unbound || s.seenUnbound && p.position == table.End
	if last := p.position == table.End; last || len(due) > 0 {
		p.collect(dueKeys{leader: s.leader, keys: due, last: last})
	}
	return work + 1
}
