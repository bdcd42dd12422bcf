package execute

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/server/bundle"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/server/table/moment"
)

// This file keeps a bundle.Book for each slot that has undos, and clears those away. A key's next write does
// that for nothing, so the owner gives it some time before it proposes the key's state again without them.

const (
	// undoRest is that time, and mostWithUndos how many of a slot's keys get it.
	undoRest      = 100 * time.Millisecond
	mostWithUndos = 256
	// While undos cost little, they get so many times as long.
	longRests = 5
	// restingBytes is about the most that a key with such undos takes of the members' memory.
	restingBytes = 1 << 10
)

type undoKeeper struct {
	// visits has one for each book.
	visits fifo.Queue[visit]
	// crowded are the slots in which more keys than that have undos.
	crowded []*tenure
	// credit is how many keys may be looked at. Each piece pays for three, and each tick for some.
	credit int
	// keys adds up those of the visits.
	keys    int
	scratch bundle.Scratch
}

type visit struct {
	leader *paxos.Leader
	due    time.Duration
	// keys is the book's backlog as of when it was planned, and skipped counts the visits in a row that have done nothing.
	keys, skipped int
}

func (x *Executor) bundleSlot(l *paxos.Leader) bundle.Slot {
	restate := func(held table.Record) ([]byte, moment.Moment) {
		s := l.Slot()
		if !s.OldTimed(held) {
			return held.Head(), moment.Moment{}
		}
		env := x.env(l)
		return register.Restate(x.view(s).Stored(held.Key(), held), env), env.Now
	}
	return bundle.Slot{Leader: l, Registers: l.Slot().Registers(), Scratch: &x.undos.scratch, MustGo: register.IsPack, Restate: restate}
}

// mend begins a tenure, by taking back any bundle that its takeover has torn.
func (x *Executor) mend(t *tenure) {
	if t.leader.Ended() {
		return
	}
	before := t.leader.Seq()
	if t.book = bundle.TakeOver(x.bundleSlot(t.leader)); t.book != nil {
		x.planVisit(t, 0)
	}
	t.firmFrom = t.leader.Seq()
	x.Stats.TakenBack += t.firmFrom - before
}

func (x *Executor) planVisit(t *tenure, skipped int) {
	x.undos.visits.Push(visit{t.leader, x.Clock.Now + undoRest, t.book.Backlog(), skipped})
	x.undos.keys += t.book.Backlog()
}

func (x *Executor) beginBundle(t *tenure) {
	u := &x.undos
	if t.book == nil {
		t.book = bundle.New(x.bundleSlot(t.leader))
		x.planVisit(t, 0)
	}
	if !t.crowded && t.book.Backlog()+int(t.pieces) > mostWithUndos {
		t.crowded, u.crowded = true, append(u.crowded, t)
	}
	t.book.Begin(int(t.pieces), x.chores.putOff && !x.Before8)
	u.credit, t.pieces = u.credit+3*int(t.pieces), 0
}

// tidyUndos spends the credit. No register may be open.
func (x *Executor) tidyUndos() {
	u := &x.undos
	if x.Disk.Backlogged() {
		u.credit = 0
	}
	for u.credit > 0 && x.undosDue() {
		v := u.visits.Pop()
		if u.keys -= v.keys; v.leader.Serves() {
			x.visit(x.tenure(v.leader.Slot().ID()), v.skipped)
		}
		u.credit--
	}
	u.crowded = slices.DeleteFunc(u.crowded, func(t *tenure) bool {
		if t.crowded = t.crowded && t.book != nil && t.leader.Serves() && t.book.Backlog() > mostWithUndos; t.crowded {
			x.dropUndos(t, t.book.Tidy, t.book.Backlog()-mostWithUndos)
		}
		return !t.crowded
	})
	u.credit = 0
}

func (x *Executor) undosDue() bool {
	return x.undos.visits.Len() > 0 && x.undos.visits.Nth(0).due <= x.Clock.Now
}

// undosMayRest bounds what they take of the members' room, and of a new owner's time.
func (x *Executor) undosMayRest() bool {
	most := min(int64(x.Limits.RestingKeys), x.MemoryLimit/int64(16*restingBytes*x.Limits.Shards))
	return int64(x.undos.keys) < most && !x.Links.Health.AnyShort() && !x.Links.Health.AnyFull()
}

func (x *Executor) visit(t *tenure, skipped int) {
	switch {
	case !x.undosMayRest() || !t.book.Cheap():
		x.dropUndos(t, t.book.Tidy, t.book.Backlog())
	case skipped+1 < longRests:
		x.planVisit(t, skipped+1)
		return
	default:
		x.dropUndos(t, t.book.TidyIdle, t.book.Backlog())
	}
	if t.book.Mark(); !t.book.Empty() {
		x.planVisit(t, 0)
		return
	}
	t.book.Close()
	t.book, t.firmFrom = nil, t.leader.Seq()
	if !x.chores.putOff {
		x.tidier.Soon(&t.tidy) // for the mark
	}
}

func (x *Executor) dropUndos(t *tenure, tidy func(int, func([]byte)) int, keys int) {
	x.undos.credit -= tidy(min(keys, x.undos.credit), func(key []byte) {
		o := x.openKey(t, key)
		o.register.Renew()
		x.sealAll()
	})
}
