package execute

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/register"
)

// watchStep is how exactly a watch's time is kept.
const watchStep = 10 * time.Millisecond

// watch is a read that the owner puts off until its register changes or its time
// is up. It then runs like any other, so its answer is as fresh.
type watch struct {
	forward.Operation
	// due is when to look again, which is sooner if the value expires.
	due  time.Duration
	done bool
	// bound says that the key is, and lease to which.
	bound bool
	lease string
}

// weight leaves the watches on prefixes, of which a tracker has one for each node, out of the limit of those on keys.
func (w *watch) weight() int {
	if w.OnPrefix() {
		return 0
	}
	return 1
}

type watches struct {
	// timed leaves out those that stand on a value without an expiry. It may have some that are done.
	timed, woken []*watch
	// count is the weight of all that are held.
	count  int
	next   time.Duration
	vigils fifo.Queue[vigil]
}

// A standing watch has no deadline until it is woken. It then gets one of these times.
const (
	noTime       = 0
	timeToAnswer = timing.AnswerWithin
	timeToHold   = timing.AnswerWithin + forward.MaxHold
	// timeToStand alone leaves it standing.
	timeToStand = timeToHold + 1
)

// holdWatch reports false if the watch is to be answered now.
func (x *Executor) holdWatch(t *tenure, o *forward.Operation, reg *register.Register) bool {
	return x.hold(t, o, reg.Unchanged(o.Op), reg.Binding())
}

// hold is holdWatch for a key or a prefix. The binding may be nil.
func (x *Executor) hold(t *tenure, o *forward.Operation, unchanged bool, b *register.Binding) bool {
	ws, s := &x.watches, t.leader.Slot()
	if t.watches[string(o.Key)] != nil { // This is also how a node takes back a standing watch.
		x.wakeWhere(t, string(o.Key), timeToAnswer, func(w *watch) bool { return w.Standing && w.From.Peer == o.From.Peer })
	}
	// The rest of its time is for the answer.
	hold, stands := min(o.Deadline-timing.AnswerWithin-x.Clock.Now, forward.MaxHold), o.Standing || o.Kind == forward.Standing
	switch {
	case hold <= 0 && !stands || !unchanged:
		return false
	case ws.count >= x.Limits.Watches && !o.OnPrefix():
		x.refuse(o.From)
		return true
	case o.Kind == forward.Standing:
		x.rounds.await(x.openRound(t), o.From, len(o.Op))
	}
	if stands {
		hold = forward.MaxHold
		x.keepVigil(t)
	}
	expires := register.Expires(x.stored(s, o.Key, s.Registers().Get(o.Key)), x.env(t.leader))
	w := &watch{Operation: *o}
	if b != nil {
		w.bound, w.lease, expires = true, b.Lease, min(expires, x.leaseLasts(view{slot: s}, b, new(x.env(t.leader))))
		t.boundWatches.add(w)
	}
	w.due = x.Clock.Now + min(hold, expires)
	w.Kind, w.Standing, w.Key, w.Op, w.ResentBy = forward.Watch, stands, bytes.Clone(o.Key), bytes.Clone(o.Op), 0
	if t.watches == nil {
		t.watches = map[string][]*watch{}
	}
	t.watches[string(w.Key)] = append(t.watches[string(w.Key)], w)
	if ws.count += w.weight(); !stands || expires != register.Never {
		ws.timed = append(ws.timed, w)
	}
	return true
}

// wakeWhere wakes some of a register's watches.
func (x *Executor) wakeWhere(t *tenure, key string, given time.Duration, wakes func(*watch) bool) {
	ws := &x.watches
	left := slices.DeleteFunc(t.watches[key], func(w *watch) bool {
		if !wakes(w) {
			return false
		}
		if w.Standing {
			w.Deadline, w.Standing = x.Clock.Now+given, given == timeToStand
		}
		w.done, ws.woken = true, append(ws.woken, w)
		if ws.count -= w.weight(); w.bound {
			t.boundWatches.remove(w)
		}
		return true
	})
	if len(left) > 0 {
		t.watches[key] = left
	} else {
		delete(t.watches, key)
	}
}

func (x *Executor) wakeAllWhere(t *tenure, given time.Duration, wakes func(*watch) bool) {
	for _, key := range slices.Sorted(maps.Keys(t.watches)) { // in an order that can be replayed
		x.wakeWhere(t, key, given, wakes)
	}
}

func always(*watch) bool { return true }

func (x *Executor) wakeWatches(t *tenure, key []byte) {
	if t.tracking != nil {
		x.track(t, key)
	}
	if len(t.watches) > 0 && t.watches[string(key)] != nil {
		x.wakeWhere(t, string(key), timeToHold, always)
	}
}

// releaseWatches wakes a tenure's watches, which then find that it has ended.
func (x *Executor) releaseWatches(t *tenure) { x.wakeAllWhere(t, timeToAnswer, always) }

func (x *Executor) runWokenWatches() {
	woken := x.watches.woken
	x.watches.woken = nil
	for _, w := range woken {
		x.Execute(&w.Operation)
	}
}

func (x *Executor) tickWatches() {
	ws, now := &x.watches, x.Clock.Now
	if now < ws.next {
		return
	}
	ws.next = now + watchStep
	x.tickVigils()
	due := func(w *watch) bool { return w.due <= now }
	ws.timed = slices.DeleteFunc(ws.timed, func(w *watch) bool {
		if !w.done && due(w) {
			x.wakeWhere(x.tenure(w.Slot), string(w.Key), timeToStand, due)
		}
		return w.done
	})
}
