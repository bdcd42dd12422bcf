package execute

import (
	"bytes"
	"maps"
	"slices"
	"time"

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
}

type watches struct {
	// all may have some that are done, and count leaves those out.
	all, woken []*watch
	count      int
	next       time.Duration
}

// holdLeft returns how long a watch may yet be held. The rest of its time is for the answer.
func (x *Executor) holdLeft(o *forward.Operation) time.Duration {
	return min(o.Deadline-timing.AnswerWithin-x.Clock.Now, forward.MaxHold)
}

func (x *Executor) mayHold(o *forward.Operation) bool { return x.holdLeft(o) > 0 }

func (x *Executor) holdWatch(t *tenure, o *forward.Operation) {
	ws, s := &x.watches, t.leader.Slot()
	if ws.count >= x.Limits.Watches {
		x.refuse(o.From)
		return
	}
	expires := register.Expires(x.stored(s, o.Key, s.Registers().Get(o.Key)), x.env(t.leader))
	w := &watch{Operation: *o, due: x.Clock.Now + min(x.holdLeft(o), expires)}
	w.Key, w.Op, w.ResentBy = bytes.Clone(o.Key), bytes.Clone(o.Op), 0
	if t.watches == nil {
		t.watches = map[string][]*watch{}
	}
	t.watches[string(w.Key)] = append(t.watches[string(w.Key)], w)
	ws.all = append(ws.all, w)
	ws.count++
}

// wakeWhere wakes some of a register's watches.
func (ws *watches) wakeWhere(t *tenure, key string, wakes func(*watch) bool) {
	left := slices.DeleteFunc(t.watches[key], func(w *watch) bool {
		if wakes(w) {
			w.done, ws.woken = true, append(ws.woken, w)
			ws.count--
		}
		return w.done
	})
	if len(left) > 0 {
		t.watches[key] = left
	} else {
		delete(t.watches, key)
	}
}

func always(*watch) bool { return true }

func (x *Executor) wakeWatches(t *tenure, key []byte) {
	if len(t.watches) > 0 && t.watches[string(key)] != nil {
		x.watches.wakeWhere(t, string(key), always)
	}
}

// releaseWatches wakes a tenure's watches, which then find that it has ended.
func (x *Executor) releaseWatches(t *tenure) {
	for _, key := range slices.Sorted(maps.Keys(t.watches)) { // in an order that can be replayed
		x.watches.wakeWhere(t, key, always)
	}
}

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
	due := func(w *watch) bool { return w.due <= now }
	ws.all = slices.DeleteFunc(ws.all, func(w *watch) bool {
		if !w.done && due(w) {
			ws.wakeWhere(x.tenure(w.Slot), string(w.Key), due)
		}
		return w.done
	})
}
