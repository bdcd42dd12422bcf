package execute

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/server/table"
)

// This file keeps an owner's steps short when operations come faster than it can run them. A
// long step would silence it, and its successor would meet the same load. So what a batch has
// no time for is put off, in order for each register. Cheap operations on other registers go
// ahead, so only the clients that cause the overload wait. A bound key keeps its order with its lease's end too.

const (
	// mostPassed is how many blocked queues a batch passes over before it stops looking for one
	// that can run.
	mostPassed = 64
	// scanWork is about what a page of a scan takes.
	scanWork = 10 * time.Microsecond
)

type backlog struct {
	// worked is the work on operations in this batch, and overdrawn the part of it that
	// cheap ones were allowed beyond the limit.
	worked, overdrawn time.Duration
	// turns has every queue, and perhaps some that have ended and are empty. Those of scans and prefixes are apart,
	// since one client's command can make thousands. next is the side that runs one next.
	turns   [2]fifo.Queue[*queue]
	next    int
	bytes   int
	sweepAt time.Duration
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

// queued says in which queue a register's operations wait, and how many they are.
type queued struct {
	*queue
	count int
}

// queue is the operations that have been put off for one register, or for several that some of them share.
type queue struct {
	tenure *tenure
	links  []forward.Origin // without tickets
	fifo.Queue[deferral]
}

// deferral is an operation that has been put off, and the ends of leases on which it keeps its place.
type deferral struct {
	forward.Operation
	leases [][]byte
}

// registers yields the keys on which it must keep its place.
func (d *deferral) registers(yield func([]byte) bool) {
	for _, lease := range d.leases {
		if !yield(lease) {
			return
		}
	}
	d.Keys(yield)
}

// fedBy reports whether the queue, if there is one, has had anything from a link.
func (q *queue) fedBy(link forward.Origin) bool { return q != nil && slices.Contains(q.links, link) }

func sizeOf(o *deferral) int {
	const overhead = 512 // of a queue, or of a place in one that doubles
	const perKey = 64    // of an entry in tenure.deferred
	size := overhead + len(o.Op) - perKey
	for key := range o.registers {
		size += perKey + len(key)
	}
	return size
}

// schedule runs an operation now, or puts it off.
func (x *Executor) schedule(t *tenure, o *forward.Operation) {
	b, limit := &x.backlog, x.Limits.StepWork
	switch {
	case len(t.deferred) > 0 && t.longestQueue(&deferral{*o, x.leasesOf(t, o)}) != nil, x.unsettled(t, o), x.awaitsRoom(t, o):
		x.putOff(t, o)
	case x.awaitsAge(t, o):
		x.Dater.AskAbout(t.leader.Slot(), x.undated(t, o))
		x.putOff(t, o)
	case x.echo(t, o):
	case b.worked < limit && !x.mustWait(t, o):
		x.run(t, o)
	case b.overdrawn < limit && !x.costly(t, o):
		before := b.worked
		x.run(t, o)
		b.overdrawn += b.worked - before
	default:
		x.putOff(t, o)
	}
}

// awaitsAge reports whether an operation would be refused as overdue, though one question may settle that.
func (x *Executor) awaitsAge(t *tenure, o *forward.Operation) bool {
	return x.Dater.Doubtful(t.leader.Slot()) && o.Kind != forward.Scan && x.undated(t, o) != nil
}

// undated returns the record to ask about, or nil.
func (x *Executor) undated(t *tenure, o *forward.Operation) table.Record {
	s := t.leader.Slot()
	for key := range o.Keys {
		if r := s.Registers().Get(key); x.Dater.MayLearn(s, r) && register.Overdue(x.stored(s, key, r), x.env(t.leader)) {
			return r
		}
	}
	return nil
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
	return (x.windowFull() || x.Links.AnyJammed() && x.jammed(t, o)) && x.costly(t, o)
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

func (x *Executor) putOff(t *tenure, operation *forward.Operation) {
	b, o := &x.backlog, &deferral{*operation, x.leasesOf(t, operation)}
	alone := b.bytes+x.Others.DeferredBytes == 0 // One that is larger than the limit would otherwise never run.
	if !alone && b.bytes+sizeOf(o) > x.Limits.DeferredBytes/x.shareOf(len(o.Op)) {
		x.refuse(o.From)
		return
	}
	q := t.longestQueue(o)
	if q == nil {
		if t.deferred == nil {
			t.deferred = map[string]queued{}
		}
		q = &queue{tenure: t}
		b.turns[sideOf(operation)].Push(q)
	}
	for key := range o.registers { // It must come after all that waits for any of its keys, so their queues become one.
		for other := t.deferred[string(key)].queue; other != nil && other != q && other.Len() > 0; {
			q.add(other.take())
		}
	}
	kept := *o
	kept.Key, kept.Op = bytes.Clone(o.Key), bytes.Clone(o.Op)
	q.add(kept)
	b.bytes += sizeOf(o)
	x.Stats.Deferred++
}

// longestQueue returns nil if nothing has been put off for any of an operation's keys.
func (t *tenure) longestQueue(o *deferral) (longest *queue) {
	for key := range o.registers {
		if q := t.deferred[string(key)].queue; q != nil && (longest == nil || q.Len() > longest.Len()) {
			longest = q
		}
	}
	return longest
}

func (q *queue) add(o deferral) {
	if link := (forward.Origin{Peer: o.From.Peer, Generation: o.From.Generation}); !q.fedBy(link) {
		q.links = slices.DeleteFunc(q.links, func(old forward.Origin) bool { return old.Peer == link.Peer })
		q.links = append(q.links, link)
	}
	q.Push(o)
	q.tally(&o, 1)
}

func (q *queue) take() deferral {
	o := q.Pop()
	q.tally(&o, -1)
	return o
}

func (q *queue) tally(o *deferral, sign int) {
	deferred := q.tenure.deferred
	for key := range o.registers {
		if count := deferred[string(key)].count + sign; count > 0 {
			deferred[string(key)] = queued{q, count}
		} else {
			delete(deferred, string(key))
		}
	}
}

func (q *queue) first() *forward.Operation { return &q.Nth(0).Operation }

// keepNewLeases follows the run of a queue's first operation. If that has bound a key for which others
// wait, they know nothing of the lease. So the last in the queue holds its place for them.
func (x *Executor) keepNewLeases(q *queue) {
	if !q.first().HasKeys() {
		return
	}
	t, last := q.tenure, q.Nth(q.Len()-1)
	for _, lease := range x.boundTo(t, q.first()) {
		if held := t.deferred[string(lease)]; held.queue == q && !hasKey(last.leases, lease) {
			x.backlog.bytes -= sizeOf(last)
			last.leases, t.deferred[string(lease)] = append(last.leases, lease), queued{q, held.count + 1}
			x.backlog.bytes += sizeOf(last)
		}
	}
}

// drop removes a queue's first operation, and returns where it came from.
func (b *backlog) drop(q *queue) forward.Origin {
	o := q.take()
	b.bytes -= sizeOf(&o)
	return o.From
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

// runNext runs an operation of the first queue that is not blocked, and reports whether it found one.
func (x *Executor) runNext(turns *fifo.Queue[*queue]) (ran bool) {
	for passed := 0; !ran && passed < min(turns.Len(), mostPassed); {
		q := turns.Pop()
		x.refuseOverdue(q)
		switch {
		case q.Len() == 0:
		case q.tenure.leader.Serves() && x.unsettled(q.tenure, q.first()):
			passed++
		case !q.tenure.leader.Serves() || x.awaitsRoom(q.tenure, q.first()) || x.awaitsAge(q.tenure, q.first()) || x.mustWait(q.tenure, q.first()):
			passed++
		default:
			x.run(q.tenure, q.first())
			x.keepNewLeases(q)
			x.backlog.drop(q)
			for q.Len() > 0 && x.echo(q.tenure, q.first()) {
				x.backlog.drop(q)
			}
			ran = true
		}
		if q.Len() > 0 {
			turns.Push(q)
		}
	}
	return ran
}

// refuseOverdue also drops what came on a link that has ended, as no one awaits it.
func (x *Executor) refuseOverdue(q *queue) {
	for q.Len() > 0 {
		if o := q.Nth(0); o.Deadline-x.Clock.Now > forward.LeastTimeLeft && x.Router.Awaited(o.From) {
			return
		}
		x.refuse(x.backlog.drop(q))
	}
}

// tickDeferred does not wait for a queue's turn, which may be a long way off.
func (x *Executor) tickDeferred() {
	if b := &x.backlog; x.Clock.Awake >= b.sweepAt {
		for side := range b.turns {
			for i := range b.turns[side].Len() {
				x.refuseOverdue(*b.turns[side].Nth(i))
			}
		}
		b.sweepAt = x.Clock.Awake + timing.IdleTick
	}
}

func (x *Executor) releaseDeferred(t *tenure) {
	for _, key := range slices.Sorted(maps.Keys(t.deferred)) { // in an order that can be replayed
		for q := t.deferred[key].queue; q != nil && q.Len() > 0; {
			x.Router.Reply(x.backlog.drop(q), msg.Misdirected, nil)
		}
	}
}
