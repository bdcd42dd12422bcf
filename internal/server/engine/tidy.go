package engine

import (
	"bytes"
	"time"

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
)

type tidier struct {
	// next is when some slot is due, on the monotonic clock.
	next    time.Duration
	passing bool
	// hand is an index in Node.known, and position how far that slot has been seen.
	hand     int
	position table.Position
}

func (n *Node) tidyBy(l *lead, at time.Duration) {
	l.tidyAt, n.tidier.next = min(l.tidyAt, at), min(n.tidier.next, at)
}

func (n *Node) tickTidy() {
	t := &n.tidier
	if !t.passing && n.now < t.next || n.diskBacklogged() {
		return
	}
	if !t.passing {
		*t = tidier{next: never, passing: true}
	}
	for work := n.limits.TidyRecords; work > 0; {
		if t.hand == len(n.known) {
			t.passing, t.next = false, max(t.next, n.now+tidyRest/4)
			return
		}
		if s := n.known[t.hand]; s.lead.admits() && (t.position > 0 || s.lead.tidyAt <= n.now) {
			if work -= n.tidy(s, work); t.position < table.End {
				continue
			}
			n.sweepTombstones(s)
		} else if s.lead.admits() {
			n.tidyBy(s.lead, s.lead.tidyAt)
		}
		t.hand, t.position = t.hand+1, 0
	}
}

// tidy goes on through a slot, and returns the work done.
func (n *Node) tidy(s *slot, allowed int) (work int) {
	l, t, env := s.lead, &n.tidier, n.env(s)
	if t.position == 0 {
		l.tidyAt = never
	}
	var due [][]byte
	soonest := register.Never
	t.position = s.registers.Walk(t.position, table.End, func(r table.Record) bool {
		if work++; !r.Live() {
			l.unswept = true
		} else if key := r.Key(); key[0] != headerSpace {
			wait := register.Due(n.stored(s, key, r), env)
			if soonest = min(soonest, wait); wait <= 0 {
				due, work = append(due, bytes.Clone(key)), work+tidyChange
			}
		}
		return work < allowed
	})
	if soonest != register.Never {
		n.tidyBy(l, n.now+min(max(soonest, tidyRest), never/2))
	}
	n.collect(s, due)
	return work + 1
}

// collect tidies registers, and removes those that are left empty. One may go
// only when a chosen header covers its version and horizon, from which any new
// register of that key will start.
func (n *Node) collect(s *slot, keys [][]byte) {
	l := s.lead
	needVersion, needHorizon := s.header.version, s.header.horizon
	for _, key := range keys {
		o := n.open(s, key)
		o.register.Tidy()
		version, horizon, empty := o.register.Removable()
		if empty && version <= s.header.version && horizon <= s.header.horizon && l.headerSeq <= l.chosen {
			o.slot, l.unswept = nil, true
			n.propose(s, n.tombstone(key), l.seq)
			n.wakeWatches(l, key)
		} else if n.seal(o); empty {
			needVersion, needHorizon = max(needVersion, version), max(needHorizon, horizon)
		}
	}
	if needVersion > s.header.version || needHorizon > s.header.horizon {
		h := s.header.clone()
		h.version, h.horizon = needVersion, needHorizon
		n.proposeHeader(s, h)
	}
}

// sweepTombstones lets the members forget removed registers. One that is away
// need not be waited for: the floors of the others speak for those registers.
func (n *Node) sweepTombstones(s *slot) {
	l := s.lead
	if !l.unswept {
		return
	}
	l.unswept = false
	n.sweepOwn(s)
	for i := range l.followers {
		if f := &l.followers[i]; f.state == current && f.peer != n.self {
			n.sendSweep(s, f)
		}
	}
}
