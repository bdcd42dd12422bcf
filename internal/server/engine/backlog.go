package engine

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/fifo"
)

// This file keeps an owner's steps short when operations come faster than it can run
// them. A long step would silence it, and its successor would meet the same load.
// So what a batch has no time for is put off, in order for each register. Cheap
// operations on other registers go ahead, which leaves the wait to those that cause it.

const (
	// longestDeferral leaves an operation time to be chosen before its forwarder gives up.
	longestDeferral = answerWithin / 2
	// mostPassed ends a batch's search for a queue that need not wait.
	mostPassed = 64
	// scanWork is about what a page of a scan takes.
	scanWork = 10 * time.Microsecond
)

type backlog struct {
	// worked is the work on operations in this batch, and overdrawn the part of it that
	// cheap ones were allowed beyond the limit.
	worked, overdrawn time.Duration
	// turns has every queue, and perhaps some that have ended and are empty.
	turns         fifo.Queue[*queue]
	deferredBytes int
	sweepAt       time.Duration
}

// queue is the operations that have been put off for one register.
type queue struct {
	tenure
	key   []byte
	links []origin // without tickets
	fifo.Queue[deferred]
}

// fedBy reports whether the queue, if there is one, has had anything from p's present link.
func (q *queue) fedBy(p *peer) bool {
	return q != nil && slices.Contains(q.links, origin{peer: p, session: p.session})
}

type deferred struct {
	forwarded
	from origin
	at   time.Duration
}

func (f *forwarded) size() int {
	const overhead = 512 // of a queue, or of a place in one that doubles
	return overhead + len(f.key) + len(f.op)
}

// schedule runs an operation now, or puts it off.
func (n *Node) schedule(s *slot, f *forwarded, from origin) {
	b, limit := &n.proposer.backlog, n.limits.StepWork
	switch {
	case s.lead.deferred[string(f.key)] != nil:
		n.putOff(s, f, from)
	case b.worked < limit && !n.mustWait(s, f, from):
		n.run(s, f, from)
	case b.overdrawn < limit && !n.costly(s, f):
		before := b.worked
		n.run(s, f, from)
		b.overdrawn += b.worked - before
	default:
		n.putOff(s, f, from)
	}
}

func (n *Node) costly(s *slot, f *forwarded) bool {
	return f.kind == Scan || n.open(s, f.key).register.Costly(f.op)
}

// mustWait reports whether an operation could add much to a queue for the disks or the
// network, which would hold up every other.
func (n *Node) mustWait(s *slot, f *forwarded, from origin) bool {
	free := func(i int) bool { p := s.header.members[i].peer; return p.alive && !n.jammed(p) }
	jammed := len(n.jams) > 0 && (n.jammed(from.peer) || f.kind.writes() && !s.header.majority(free))
	return (jammed || n.proposer.waitingBytes >= n.limits.CostlyWindow) && n.costly(s, f)
}

func (n *Node) putOff(s *slot, f *forwarded, from origin) {
	b, l := &n.proposer.backlog, s.lead
	if b.deferredBytes+f.size() > n.limits.DeferredBytes/n.shareOf(f) {
		n.reply(from, refused, nil)
		return
	}
	q := l.deferred[string(f.key)]
	if q == nil {
		if l.deferred == nil {
			l.deferred = map[string]*queue{}
		}
		q = &queue{tenure: tenure{s, l}, key: bytes.Clone(f.key)}
		l.deferred[string(q.key)] = q
		b.turns.Push(q)
	}
	if !q.fedBy(from.peer) {
		q.links = slices.DeleteFunc(q.links, func(o origin) bool { return o.peer == from.peer })
		q.links = append(q.links, origin{peer: from.peer, session: from.peer.session})
	}
	q.Push(deferred{forwarded{kind: f.kind, key: q.key, op: bytes.Clone(f.op), hold: f.hold}, from, n.now})
	b.deferredBytes += f.size()
	n.stats.Deferred++
}

// shareOf gives large operations half of the room, so that they cannot shut small ones out.
func (n *Node) shareOf(f *forwarded) int {
	if len(f.op) >= n.limits.LargeChange {
		return 2
	}
	return 1
}

func (n *Node) takeDeferred(q *queue) deferred {
	d := q.Pop()
	n.proposer.deferredBytes -= d.size()
	if q.Len() == 0 {
		delete(q.lead.deferred, string(q.key))
	}
	return d
}

// runDeferred takes one operation from each queue in turn, for as long as a batch may.
// It reports whether more could have run.
func (n *Node) runDeferred() (unfinished bool) {
	b := &n.proposer.backlog
	for end, passed := b.worked+n.limits.StepWork, 0; passed < min(b.turns.Len(), mostPassed); {
		if b.worked >= end {
			return true
		}
		q := b.turns.Pop()
		switch n.refuseOverdue(q); {
		case q.Len() == 0:
		case n.mustWait(q.slot, &q.Nth(0).forwarded, q.Nth(0).from):
			passed++
		default:
			d := n.takeDeferred(q)
			d.hold -= n.now - d.at
			n.run(q.slot, &d.forwarded, d.from)
			passed = 0
		}
		if q.Len() > 0 {
			b.turns.Push(q)
		}
	}
	return false
}

// refuseOverdue also drops what came on a link that has ended, as no one awaits it.
func (n *Node) refuseOverdue(q *queue) {
	for q.Len() > 0 {
		if d := q.Nth(0); n.now-d.at < longestDeferral && d.from.session == d.from.peer.session {
			return
		}
		n.reply(n.takeDeferred(q).from, refused, nil)
	}
}

// tickDeferred does not wait for a queue's turn, which may be a long way off.
func (n *Node) tickDeferred() {
	if b := &n.proposer.backlog; n.awake >= b.sweepAt {
		for i := range b.turns.Len() {
			n.refuseOverdue(*b.turns.Nth(i))
		}
		b.sweepAt = n.awake + idleTick
	}
}

// releaseDeferred sends what a tenure has put off back to the forwarders.
func (n *Node) releaseDeferred(l *lead) {
	for _, key := range slices.Sorted(maps.Keys(l.deferred)) { // in an order that can be replayed
		for q := l.deferred[key]; q.Len() > 0; {
			n.reply(n.takeDeferred(q).from, misdirected, nil)
		}
	}
}
