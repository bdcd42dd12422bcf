package paxos

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/fifo"
)

// This file keeps an owner's steps short when operations come faster than it can run
// them. A long step would silence it, and its successor would meet the same load.
// So what a batch has no time for is put off, in order for each slot. Slots with no
// such queue are served at once, which leaves the wait to those that cause it.

// longestDeferral leaves an operation time to be chosen before its forwarder gives up.
const longestDeferral = answerWithin / 2

type backlog struct {
	// worked is the work on operations in this batch.
	worked time.Duration
	// turns has each tenure that has put operations off, and perhaps some that have ended.
	turns         fifo.Queue[tenure]
	deferredBytes int
}

type deferred struct {
	forwarded
	from origin
	at   time.Duration
}

func (f *forwarded) size() int {
	const overhead = 256 // of its place in a queue that doubles
	return overhead + len(f.key) + len(f.op)
}

func (n *Node) putOff(s *slot, f *forwarded, from origin) {
	b, l := &n.proposer.backlog, s.lead
	if b.deferredBytes+f.size() > n.limits.DeferredBytes {
		n.reply(from, refused, nil)
		return
	}
	if l.deferred.Len() == 0 {
		b.turns.Push(tenure{s, l})
	}
	own := slices.Concat(f.key, f.op)
	l.deferred.Push(deferred{forwarded{kind: f.kind, key: own[:len(f.key)], op: own[len(f.key):], hold: f.hold}, from, n.now})
	b.deferredBytes += f.size()
	n.stats.Deferred++
}

func (n *Node) takeDeferred(l *lead) deferred {
	d := l.deferred.Pop()
	n.proposer.deferredBytes -= d.size()
	if l.deferred.Len() == 0 {
		l.deferred = fifo.Queue[deferred]{}
	}
	return d
}

// runDeferred takes one operation from each slot in turn, for as long as a batch may.
func (n *Node) runDeferred() {
	b := &n.proposer.backlog
	for end := b.worked + n.limits.StepWork; b.worked < end && b.turns.Len() > 0; {
		t := b.turns.Pop()
		if t.lead.deferred.Len() == 0 {
			continue
		}
		d := n.takeDeferred(t.lead)
		if t.lead.deferred.Len() > 0 {
			b.turns.Push(t)
		}
		if waited := n.now - d.at; waited < longestDeferral && d.from.session == d.from.peer.session {
			d.hold -= waited
			n.run(t.slot, &d.forwarded, d.from)
		} else {
			n.reply(d.from, refused, nil)
		}
	}
}

// releaseDeferred sends what a tenure has put off back to the forwarders.
func (n *Node) releaseDeferred(l *lead) {
	for l.deferred.Len() > 0 {
		n.reply(n.takeDeferred(l).from, misdirected, nil)
	}
}
