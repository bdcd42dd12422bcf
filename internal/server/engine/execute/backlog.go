package execute

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/register"
)

// This file keeps an owner's steps short when operations come faster than it can run them. A
// long step would silence it, and its successor would meet the same load. So what a batch has
// no time for is put off, in order for each register. Cheap operations on other registers go
// ahead, so only the clients that cause the overload wait. order.go has the order.

const (
	// mostPassed is how many blocked queues a batch passes over before it stops looking for one
	// that can run.
	mostPassed = 64
	// scanWork is about what a page of a scan takes, beside its records.
	scanWork = 2 * time.Microsecond
	// lookWork is about what it takes to pass over a queue.
	lookWork = 20 * time.Nanosecond
)

type backlog struct {
	// worked is the work on operations in this batch, and overdrawn the part of it that
	// cheap ones were allowed beyond the limit.
	worked, overdrawn time.Duration
	// turns has every operation that waits for no other, and perhaps some that are gone. Scans and reads of prefixes are apart,
	// since one client's command can make thousands. next is the side that runs one next.
	turns   [2]fifo.Queue[*deferral]
	next    int
	bytes   int
	sweepAt time.Duration
	// arrivals counts the operations that have been put off.
	arrivals uint64
	guard    *endGuard
	// progress is that of the operation that has just run. No long script starts before longAgainAt.
	progress    progress
	longAgainAt time.Duration
	// turnedLarge says that no short script may pass for now; see passing.go.
	turnedLarge bool
}

// The sides of backlog.turns.
const onKeys, listings = 0, 1

func (b *backlog) empty() bool { return b.turns[onKeys].Len()+b.turns[listings].Len() == 0 }

func sideOf(o *forward.Operation) int {
	if o.Kind == forward.Scan || o.OnPrefix() {
		return listings
	}
	return onKeys
}

func sizeOf(o *forward.Operation) int {
	const overhead = 256 // of a deferral
	const perKey = 256   // of a queue, or of a place in one that doubles
	size := overhead + len(o.Op)
	for key := range o.Keys {
		size += perKey + len(key)
	}
	return size
}

// schedule runs an operation now, or puts it off.
func (x *Executor) schedule(t *tenure, o *forward.Operation) {
	b, limit := &x.backlog, x.Limits.StepWork
	switch {
	case len(t.deferred) > 0 && x.hasEarlier(t, o), x.unsettled(t, o), x.awaitsRoom(t, o):
		x.putOff(t, o)
	case x.awaitsAge(t, o):
		x.Dater.AskAbout(t.leader.Slot())
		x.putOff(t, o)
	case x.echo(t, o):
	case b.worked < limit && !x.mustWait(t, o):
		x.runArrival(t, o)
	case b.overdrawn < limit && !x.costly(t, o):
		before := b.worked
		x.runArrival(t, o)
		b.overdrawn += b.worked - before
	default:
		x.putOff(t, o)
	}
}

func (x *Executor) runArrival(t *tenure, o *forward.Operation) {
	if passed := x.runGuarded(t, o, justArrived); passed != nil || x.backlog.progress != finished {
		x.putOff(t, o, passed...)
	}
}

// awaitsAge reports whether an operation would be refused as overdue, though one question may settle that.
func (x *Executor) awaitsAge(t *tenure, o *forward.Operation) bool {
	return x.Dater.Doubtful(t.leader.Slot()) && o.Kind != forward.Scan && x.undated(t, o)
}

// undated reports whether one of its keys is overdue, and a member may tell its age.
func (x *Executor) undated(t *tenure, o *forward.Operation) bool {
	s := t.leader.Slot()
	for key := range o.Keys {
		if r := s.Registers().Get(key); x.Dater.MayLearn(s, r) && register.Overdue(x.view(s).Stored(key, r), x.env(t.leader)) {
			return true
		}
	}
	return false
}

func (x *Executor) costly(t *tenure, o *forward.Operation) bool {
	if o.IsRun { // Its writes are cheap, unless the value is large.
		return x.open(t, o.Key, o.Hash).register.Costly(nil)
	}
	return sideOf(o) == listings || x.open(t, o.Key, o.Hash).register.Costly(o.Op)
}

// mustWait reports whether an operation could add much to a queue for the disks or the
// network, which would hold up every other.
func (x *Executor) mustWait(t *tenure, o *forward.Operation) bool {
	return (x.windowFull() || x.Links.AnyJammed() && x.jammed(t, o)) && x.costly(t, o) && !x.mayPass(t, o)
}

func (x *Executor) windowFull() bool {
	own, all := x.rounds.waitingBytes, x.rounds.waitingBytes+x.Others.WaitingBytes
	// A shard may always fill its own part, or a busy one could keep the window from the others.
	return all >= x.Limits.CostlyWindow && own*x.Limits.Shards >= x.Limits.CostlyWindow || x.lacksMemory(all)
}

func (x *Executor) jammed(t *tenure, o *forward.Operation) bool {
	free := func(m *quorum.Member) bool { return m.Peer.Alive && !x.Links.Jammed(m.Peer) }
	return x.Links.Jammed(o.From.Peer) || o.Kind.Writes() && !t.leader.Slot().Header().Majority(free)
}

func (x *Executor) putOff(t *tenure, o *forward.Operation, earlier ...*deferral) {
	b := &x.backlog
	isLong := b.takeProgress() == outgrown
	alone := b.bytes+x.Others.DeferredBytes == 0 // One that is larger than the limit would otherwise never run.
	if !alone && b.bytes+sizeOf(o) > x.Limits.DeferredBytes/x.shareOf(len(o.Op)) {
		x.refuse(o.From)
		return
	}
	b.arrivals++
	d := &deferral{Operation: *o, tenure: t, arrival: b.arrivals, arrivedAt: x.Clock.Now, outgrown: isLong}
	d.Key, d.Op = bytes.Clone(o.Key), bytes.Clone(o.Op)
	for _, other := range earlier {
		d.follow(other)
	}
	if x.enqueue(d); d.waits == 0 {
		b.giveTurn(d)
	}
	b.bytes += sizeOf(o)
	x.Stats.Deferred++
}

func (b *backlog) giveTurn(d *deferral) { b.turns[sideOf(&d.Operation)].Push(d) }

// drop removes an operation that waits for no other, and returns the one that takes over its turn, if any.
func (x *Executor) drop(d *deferral) (heir *deferral) {
	b := &x.backlog
	x.endLong(d)
	b.bytes -= sizeOf(&d.Operation)
	for _, freed := range d.dequeue(make([]*deferral, 0, 1)) {
		if heir == nil {
			heir = freed
		} else {
			b.giveTurn(freed)
		}
	}
	return heir
}

// RunDeferred takes one operation from each side in turn, for as long as a batch may.
// It reports whether more could have run.
func (x *Executor) RunDeferred() (unfinished bool) {
	b := &x.backlog
	var blocked [len(b.turns)]bool
	for end := b.worked + x.Limits.StepWork; !b.empty() && slices.Contains(blocked[:], false); b.next = (b.next + 1) % len(b.turns) {
		if b.worked >= end {
			return true
		}
		blocked[b.next] = blocked[b.next] || !x.runNext(&b.turns[b.next])
	}
	return false
}

// runNext runs the first operation that is not blocked, and reports whether it found one.
func (x *Executor) runNext(turns *fifo.Queue[*deferral]) (ran bool) {
	for passed := 0; !ran && passed < min(turns.Len(), mostPassed); {
		d := x.refuseOverdue(turns.Pop())
		if d == nil || d.followEnders() {
			continue
		}
		t, o := d.tenure, &d.Operation
		if !t.leader.Serves() || x.unsettled(t, o) || x.awaitsRoom(t, o) || x.awaitsAge(t, o) || x.mustWait(t, o) || x.awaitsLong(d) {
			passed++
		} else if d, ran = x.runInTurn(d); !ran {
			passed++
		}
		if d != nil {
			turns.Push(d)
		}
	}
	return ran
}

// runInTurn returns the operation that has the turn then, if any, and whether this one has advanced.
func (x *Executor) runInTurn(d *deferral) (_ *deferral, advanced bool) {
	var passed []*deferral
	before := x.backlog.worked
	x.working.told.Present = register.Waiter{Waited: x.Clock.Now - d.arrivedAt, OnlyReads: !d.Kind.Writes()}
	if d.long != nil {
		passed = x.runUnder(&endGuard{tenure: d.tenure, arrival: d.arrival, long: d}, &d.Operation)
	} else {
		passed = x.runGuarded(d.tenure, &d.Operation, d.arrival)
	}
	x.working.told.Present = register.Waiter{}
	if p := x.backlog.takeProgress(); p != finished {
		d.outgrown = d.outgrown || p == outgrown
		return d, x.backlog.worked-before >= leastProgress
	}
	x.endLong(d) // Those that it must follow may need the turn.
	for _, earlier := range passed {
		d.follow(earlier)
	}
	for x.rebind(d); d.waits == 0; {
		if d = x.drop(d); d == nil || !d.followEnders() && !x.echo(d.tenure, &d.Operation) {
			return d, true
		}
	}
	return nil, true
}

// refuseOverdue also drops what came on a link that has ended, as no one awaits it. It returns the operation that has the turn then.
func (x *Executor) refuseOverdue(d *deferral) *deferral {
	for d != nil && d.tenure != nil {
		if d.Deadline-x.Clock.Now > forward.LeastTimeLeft && x.Router.Awaited(d.From) {
			return d
		}
		from := d.From
		d = x.drop(d)
		x.refuse(from)
	}
	return nil
}

// tickDeferred does not wait for an operation's turn, which may be a long way off.
func (x *Executor) tickDeferred() {
	if b := &x.backlog; x.Clock.Awake >= b.sweepAt {
		for side := range b.turns {
			for i := 0; i < b.turns[side].Len(); i++ { // A refusal can add turns, and so move them.
				heir := x.refuseOverdue(*b.turns[side].Nth(i))
				*b.turns[side].Nth(i) = heir
			}
		}
		b.sweepAt = x.Clock.Awake + timing.IdleTick
	}
}

func (x *Executor) releaseDeferred(t *tenure) {
	var all []*deferral
	for _, q := range t.deferred {
		for q.Len() > 0 {
			if d := q.Pop(); d.queues[0] == q {
				all = append(all, d)
			}
		}
	}
	t.deferred, t.boundQueues = nil, nil
	slices.SortFunc(all, func(a, b *deferral) int { return cmp.Compare(a.arrival, b.arrival) })
	for _, d := range all {
		x.endLong(d)
		d.tenure, x.backlog.bytes = nil, x.backlog.bytes-sizeOf(&d.Operation)
		x.Router.Reply(d.From, msg.Misdirected, nil)
	}
}
