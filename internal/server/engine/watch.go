package engine

import (
	"bytes"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/register"
)

// watchStep is how exactly a watch's time is kept.
const watchStep = 10 * time.Millisecond

// watch is a read that the owner puts off until its register changes or its time
// is up. It then runs like any other, so its answer is as fresh.
type watch struct {
	tenure
	from    origin
	key, op []byte
	// due is when to look again, which is before until if the value expires first.
	due, until time.Duration
	done       bool
}

type watchSet struct {
	all, woken []*watch
	count      int
	next       time.Duration
}

func (n *Node) holdWatch(s *slot, f *forwarded, from origin) {
	ws, l := &n.watches, s.lead
	if ws.count >= n.limits.Watches {
		n.reply(from, refused, nil)
		return
	}
	hold := min(f.hold, MaxHold)
	expires := register.Expires(n.stored(s, f.key, s.registers.Get(f.key)), n.env(s))
	w := &watch{
		tenure: tenure{s, l}, from: from, key: bytes.Clone(f.key), op: bytes.Clone(f.op),
		due: n.now + min(hold, expires), until: n.now + hold,
	}
	if l.watches == nil {
		l.watches = map[string][]*watch{}
	}
	l.watches[string(w.key)] = append(l.watches[string(w.key)], w)
	ws.all = append(ws.all, w)
	ws.count++
}

func (n *Node) wake(w *watch) {
	if !w.done {
		w.done = true
		n.watches.count--
		n.watches.woken = append(n.watches.woken, w)
	}
}

func (n *Node) wakeWatches(l *lead, key []byte) {
	if len(l.watches) == 0 {
		return
	}
	for _, w := range l.watches[string(key)] {
		n.wake(w)
	}
	delete(l.watches, string(key))
}

// releaseWatches sends a slot's watches back to their forwarders.
func (n *Node) releaseWatches(s *slot) {
	if len(s.lead.watches) == 0 {
		return
	}
	for _, w := range n.watches.all {
		if w.slot == s {
			n.wake(w)
		}
	}
	s.lead.watches = nil
}

func (n *Node) runWokenWatches() {
	woken := n.watches.woken
	n.watches.woken = nil
	for _, w := range woken {
		n.execute(w.slot.id, w.lead.epoch, &forwarded{kind: Watch, key: w.key, op: w.op, hold: w.until - n.now}, w.from)
	}
}

func (n *Node) tickWatches() {
	ws := &n.watches
	if n.now < ws.next {
		return
	}
	ws.next = n.now + watchStep
	due := func(w *watch) bool { return w.due <= n.now }
	ws.all = slices.DeleteFunc(ws.all, func(w *watch) bool {
		if !w.done && due(w) {
			n.wakeWhere(w.lead, w.key, due)
		}
		return w.done
	})
}

func (n *Node) wakeWhere(l *lead, key []byte, due func(*watch) bool) {
	left := slices.DeleteFunc(l.watches[string(key)], func(w *watch) bool {
		if due(w) {
			n.wake(w)
		}
		return w.done
	})
	if l.watches[string(key)] = left; len(left) == 0 {
		delete(l.watches, string(key))
	}
}
