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
)

// This file keeps an owner's steps short when operations come faster than it can run them. A
// long step would silence it, and its successor would meet the same load. So what a batch has
// no time for is put off, in order for each register. Cheap operations on other registers go
// ahead, so only the clients that cause the overload wait.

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
	// turns has every queue, and perhaps some that have ended and are empty.
	turns   fifo.Queue[*queue]
	bytes   int
	sweepAt time.Duration
}

// queue is the operations that have been put off for one register.
type queue struct {
	tenure *tenure
	key    []byte
	links  []forward.Origin // without tickets
	fifo.Queue[forward.Operation]
}

// fedBy reports whether the queue, if there is one, has had anything from a link.
func (q *queue) fedBy(link forward.Origin) bool { return q != nil && slices.Contains(q.links, link) }

func sizeOf(o *forward.Operation) int {
	const overhead = 512 // of a queue, or of a place in one that doubles
	return overhead + len(o.Key) + len(o.Op)
}

// schedule runs an operation now, or puts it off.
func (x *Executor) schedule(t *tenure, o *forward.Operation) {
	b, limit := &x.backlog, x.Limits.StepWork
	switch {
	case len(t.deferred) > 0 && t.deferred[string(o.Key)] != nil, x.awaitsRoom(t, o):
		x.putOff(t, o)
	case x.awaitsAge(t, o):
		s := t.leader.Slot()
		x.Dater.AskAbout(s, s.Registers().Get(o.Key))
		x.putOff(t, o)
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
	s := t.leader.Slot()
	if !x.Dater.Doubtful(s) || o.Kind == forward.Scan {
		return false
	}
	r := s.Registers().Get(o.Key)
	return x.Dater.MayLearn(s, r) && register.Overdue(x.stored(s, o.Key, r), x.env(t.leader))
}

func (x *Executor) costly(t *tenure, o *forward.Operation) bool {
	if o.IsRun { // Its writes are cheap, unless the value is large.
		return x.open(t, o.Key, o.Hash).register.Costly(nil)
	}
	return o.Kind == forward.Scan || x.open(t, o.Key, o.Hash).register.Costly(o.Op)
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

func (x *Executor) putOff(t *tenure, o *forward.Operation) {
	b := &x.backlog
	if b.bytes+sizeOf(o) > x.Limits.DeferredBytes/x.shareOf(len(o.Op)) {
		x.refuse(o.From)
		return
	}
	q := t.deferred[string(o.Key)]
	if q == nil {
		if t.deferred == nil {
			t.deferred = map[string]*queue{}
		}
		q = &queue{tenure: t, key: bytes.Clone(o.Key)}
		t.deferred[string(q.key)] = q
		b.turns.Push(q)
	}
	if link := (forward.Origin{Peer: o.From.Peer, Generation: o.From.Generation}); !q.fedBy(link) {
		q.links = slices.DeleteFunc(q.links, func(old forward.Origin) bool { return old.Peer == link.Peer })
		q.links = append(q.links, link)
	}
	kept := *o
	kept.Key, kept.Op = q.key, bytes.Clone(o.Op)
	q.Push(kept)
	b.bytes += sizeOf(o)
	x.Stats.Deferred++
}

// drop removes a queue's first operation, and returns where it came from.
func (b *backlog) drop(q *queue) forward.Origin {
	o := q.Pop()
	b.bytes -= sizeOf(&o)
	if q.Len() == 0 {
		delete(q.tenure.deferred, string(q.key))
	}
	return o.From
}

// RunDeferred takes one operation from each queue in turn, for as long as a batch may.
// It reports whether more could have run.
func (x *Executor) RunDeferred() (unfinished bool) {
	b := &x.backlog
	for end, passed := b.worked+x.Limits.StepWork, 0; passed < min(b.turns.Len(), mostPassed); {
		if b.worked >= end {
			return true
		}
		q := b.turns.Pop()
		x.refuseOverdue(q)
		switch {
		case q.Len() == 0:
		case !q.tenure.leader.Serves() || x.awaitsRoom(q.tenure, q.Nth(0)) || x.awaitsAge(q.tenure, q.Nth(0)) || x.mustWait(q.tenure, q.Nth(0)):
			passed++
		default:
			x.run(q.tenure, q.Nth(0))
			b.drop(q)
			passed = 0
		}
		if q.Len() > 0 {
			b.turns.Push(q)
		}
	}
	return false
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
		for i := range b.turns.Len() {
			x.refuseOverdue(*b.turns.Nth(i))
		}
		b.sweepAt = x.Clock.Awake + timing.IdleTick
	}
}

func (x *Executor) releaseDeferred(t *tenure) {
	for _, key := range slices.Sorted(maps.Keys(t.deferred)) { // in an order that can be replayed
		for q := t.deferred[key]; q.Len() > 0; {
			x.Router.Reply(x.backlog.drop(q), msg.Misdirected, nil)
		}
	}
}
