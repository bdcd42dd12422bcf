// Package watch holds the reads that wait for a change, of a key or under a prefix. It gives each back once it is
// worth running, and so makes no reply itself.
package watch

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"math/rand/v2"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine/execute/view"
	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/engine/limit"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/register"
)

// watchStep is how exactly a watch's time is kept.
const watchStep = 10 * time.Millisecond

// watch is a read that the owner puts off until its register changes or its time
// is up. It then runs like any other, so its answer is as fresh.
type watch struct {
	forward.Operation
	slot *Slot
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

// Parts are what a Keeper works with.
type Parts struct {
	Router *forward.Router
	Clock  *timing.Clock
	Limits *limit.Limits
	Random *rand.Rand
	// Worked is the batch's work, to which the keeper adds its own.
	Worked *time.Duration
	// MemoryLimit is the node's, which bounds its trackers.
	MemoryLimit *int64
	// Env returns what a register of a tenure's slot would be opened with.
	Env func(*paxos.Leader) register.Env
}

// Keeper has the watches and trackers of all a shard's slots.
type Keeper struct {
	Parts
	// timed leaves out those that stand on a value without an expiry. It may have some that are done.
	timed, woken []*watch
	// count is the weight of all that are held.
	count    int
	next     time.Duration
	renewals fifo.Queue[renewal]
	trackers trackers
}

// Slot is a slot's part of that. It must not move, and is replaced as a whole when a tenure begins or ends.
type Slot struct {
	watches map[string][]*watch
	// tracking is nil unless a prefix is followed.
	tracking *tracking
	// Leader is nil between tenures.
	Leader       *paxos.Leader
	boundWatches boundWatches
	// renewing says that the slot has a renewal.
	renewing bool
}

// Any reports whether the slot holds a watch.
func (s *Slot) Any() bool { return len(s.watches) > 0 }

func (k *Keeper) view(l *paxos.Leader) view.View { return view.View{Slot: l.Slot()} }

// Count returns how many watches count toward Limits.Watches.
func (k *Keeper) Count() int { return k.count }

// Busy reports whether some timer needs the finer tick.
func (k *Keeper) Busy() bool { return len(k.timed) > 0 || k.alarmWithin(timing.IdleTick) }

// Verdict is what is to become of a watch that has just arrived, or been woken.
type Verdict uint8

// The verdicts.
const (
	// Answer has it run now, like any read.
	Answer Verdict = iota
	// Refuse says that too many are held.
	Refuse
	// Held says that the keeper has it until it is woken.
	Held
)

// A standing watch has no deadline until it is woken. It then gets one of these times.
const (
	noTime       = 0
	timeToAnswer = timing.AnswerWithin
	timeToHold   = timing.AnswerWithin + forward.MaxHold
	// timeToStand alone leaves it standing.
	timeToStand = timeToHold + 1
)

// Hold takes a watch on a key or a prefix, if that is unchanged. The binding may be nil.
func (k *Keeper) Hold(s *Slot, o *forward.Operation, unchanged bool, b *register.Binding) Verdict {
	if s.watches[string(o.Key)] != nil { // This is also how a node takes back a standing watch.
		k.wakeWhere(s, string(o.Key), timeToAnswer, func(w *watch) bool {
			return w.Standing && w.From.Peer == o.From.Peer && op.ShapeOf(w.Op) == op.ShapeOf(o.Op) // A channel may be watched as a key too.
		})
	}
	hold := min(o.Deadline-timing.AnswerWithin-k.Clock.Now, forward.MaxHold) // The rest of its time is for the answer.
	stands := o.Standing || o.Kind == forward.Standing
	switch {
	case hold <= 0 && !stands || !unchanged:
		return Answer
	case k.count >= k.Limits.Watches && !o.OnPrefix():
		return Refuse
	case stands:
		hold = forward.MaxHold
		k.keepRenewing(s)
	}
	w := &watch{Operation: *o, slot: s}
	w.Kind, w.Standing = forward.Watch, stands
	w.Key, w.Op = bytes.Clone(o.Key), bytes.Clone(o.Op)
	w.ResentBy = 0
	v, env := k.view(s.Leader), k.Env(s.Leader)
	expires := register.Expires(v.Stored(o.Key, v.Record(o.Key)), env)
	if b != nil {
		w.bound, w.lease = true, b.Lease
		expires = min(expires, v.LeaseLasts(b, &env))
		s.boundWatches.add(w)
	}
	w.due = k.Clock.Now + min(hold, expires)
	if s.watches == nil {
		s.watches = map[string][]*watch{}
	}
	s.watches[string(w.Key)] = append(s.watches[string(w.Key)], w)
	k.count += w.weight()
	if !stands || expires != register.Never {
		k.timed = append(k.timed, w)
	}
	return Held
}

// wakeWhere wakes some of a register's watches.
func (k *Keeper) wakeWhere(s *Slot, key string, given time.Duration, wakes func(*watch) bool) {
	left := slices.DeleteFunc(s.watches[key], func(w *watch) bool {
		if !wakes(w) {
			return false
		}
		if w.Standing {
			w.Deadline, w.Standing = k.Clock.Now+given, given == timeToStand
		}
		w.done, k.woken = true, append(k.woken, w)
		if k.count -= w.weight(); w.bound {
			s.boundWatches.remove(w)
		}
		return true
	})
	if k.count < 0 {
		panic(fmt.Sprintf("watch: %d are held, after those of a key have been woken", k.count))
	}
	if len(left) > 0 {
		s.watches[key] = left
	} else {
		delete(s.watches, key)
	}
}

func (k *Keeper) wakeAllWhere(s *Slot, given time.Duration, wakes func(*watch) bool) {
	for _, key := range slices.Sorted(maps.Keys(s.watches)) { // in an order that can be replayed
		k.wakeWhere(s, key, given, wakes)
	}
}

func always(*watch) bool { return true }

// Changed must follow the proposal of each new state of a key.
func (k *Keeper) Changed(s *Slot, key []byte) {
	if s.tracking != nil || len(s.watches) > 0 {
		k.changed(s, key)
	}
}

func (k *Keeper) changed(s *Slot, key []byte) {
	if s.tracking != nil {
		k.track(s, key)
	}
	if s.watches[string(key)] != nil {
		k.wakeWhere(s, string(key), timeToHold, always)
	}
}

// Release wakes a tenure's watches, which then find that it has ended.
func (k *Keeper) Release(s *Slot) { k.wakeAllWhere(s, timeToAnswer, always) }

// AnyWoken reports whether RunWoken has work.
func (k *Keeper) AnyWoken() bool { return len(k.woken) > 0 }

// RunWoken gives back the watches that have been woken so far.
func (k *Keeper) RunWoken(run func(*forward.Operation)) {
	woken := k.woken
	k.woken = nil
	for _, w := range woken {
		run(&w.Operation)
	}
}

// Tick looks at the timers. No register may be open.
func (k *Keeper) Tick() {
	k.tickWatches()
	k.tickTrackers()
}

func (k *Keeper) tickWatches() {
	now := k.Clock.Now
	if now < k.next {
		return
	}
	k.next = now + watchStep
	k.tickRenewals()
	due := func(w *watch) bool { return w.due <= now }
	k.timed = slices.DeleteFunc(k.timed, func(w *watch) bool {
		if !w.done && due(w) {
			k.wakeWhere(w.slot, string(w.Key), timeToStand, due)
		}
		return w.done
	})
}
