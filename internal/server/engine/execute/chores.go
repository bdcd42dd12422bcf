package execute

import "time"

// This file says when chores are put off. A chore is a change that only makes a live register a little smaller, by
// dropping old receipts from its head, or its inline undo. The key's next write does that for nothing, but where keys
// are seldom written, each write would cost a second one. See journal/chores.md.

const (
	// loadSpell is the least time over which the rate of operations is measured.
	loadSpell = 100 * time.Millisecond
	// busyFor is how long the node still counts as busy after such a spell.
	busyFor = 2 * time.Second
)

type chores struct {
	// The present spell began at spellAt, when the node had run so many operations.
	spellAt    time.Duration
	operations uint64
	busyUntil  time.Duration
	putOff     bool
}

func (x *Executor) tickChores() {
	c, now, operations := &x.chores, x.Clock.Now, x.Stats.Operations+x.Others.Operations
	if spell := now - c.spellAt; spell >= loadSpell {
		if float64(operations-c.operations) >= float64(x.Limits.BusyRate)*spell.Seconds() {
			c.busyUntil = now + busyFor
		}
		c.spellAt, c.operations = now, operations
	}
	putOff := now < c.busyUntil && x.hasRoomToSpare()
	if c.putOff && !putOff {
		x.tidier.AllDue()
	}
	c.putOff = putOff
}

// hasRoomToSpare reports whether nobody could miss what the chores would free. A prefix's limit would count that too.
func (x *Executor) hasRoomToSpare() bool {
	couldDouble := 2*x.memoryUse().Total < x.MemoryLimit && x.diskUse().Total < int64(x.Disk.ToBrim())
	return couldDouble && x.Ledger == nil && !x.Links.Health.AnyShort() && !x.Links.Health.AnyFull()
}
