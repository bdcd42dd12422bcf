package execute

import (
	"cmp"
	"container/heap"
	"container/list"
	"time"

	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/register"
)

// This file has trackers notice the keys that end without a write: by their expiry, or with their lease.

// alarm is for a key that a tracker has reported, and that can end so.
type alarm struct {
	tracker *tracker
	key     string
	due     time.Duration
	// index is its place in the heap.
	index int
	// unbind is nil unless the key is bound.
	unbind func()
}

// alarms is a heap with the soonest first.
type alarms []*alarm

func (h alarms) Len() int { return len(h) }

// Less leaves no ties, so that a run can be replayed.
func (h alarms) Less(i, j int) bool {
	a, b := h[i], h[j]
	return cmp.Or(cmp.Compare(a.due, b.due), cmp.Compare(a.tracker.id, b.tracker.id), cmp.Compare(a.key, b.key)) < 0
}

func (h alarms) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *alarms) Push(a any) { a.(*alarm).index, *h = len(*h), append(*h, a.(*alarm)) }

func (h *alarms) Pop() any {
	last := len(*h) - 1
	(*h)[last], *h = nil, (*h)[:last]
	return nil
}

// untilEnd returns the time until a stored key expires, may have expired, or loses its lease.
func (x *Executor) untilEnd(tr *tracker, key []byte) time.Duration {
	s, env := tr.leader.Slot(), x.env(tr.leader)
	r := s.Registers().Get(key)
	if !r.Live() {
		return register.Never
	}
	return min(register.Expires(x.stored(s, key, r), env), x.untilUnbound(view{slot: s}, r, &env))
}

// setAlarm replaces a key's alarm, if it has one. The binding may be nil.
func (x *Executor) setAlarm(t *tenure, tr *tracker, key []byte, b *register.Binding) {
	if old := tr.alarms[string(key)]; old != nil {
		x.dropAlarm(old)
	}
	wait := x.untilEnd(tr, key)
	if wait == register.Never {
		return
	}
	if tr.alarms == nil {
		tr.alarms = map[string]*alarm{}
	}
	a := &alarm{tracker: tr, key: string(key), due: x.Clock.Now + min(wait, timing.Never/2)}
	tr.alarms[a.key] = a
	if heap.Push(&x.trackers.alarms, a); b != nil {
		t.tracking.bind(a, b.Lease)
	}
}

func (all *tracking) bind(a *alarm, lease string) {
	if all.bound == nil {
		all.bound = map[string]*list.List{}
	}
	if all.bound[lease] == nil {
		all.bound[lease] = list.New()
	}
	e := all.bound[lease].PushBack(a)
	a.unbind = func() {
		if all.bound[lease].Remove(e); all.bound[lease].Len() == 0 {
			delete(all.bound, lease)
		}
	}
}

func (x *Executor) dropAlarm(a *alarm) {
	delete(a.tracker.alarms, a.key)
	if heap.Remove(&x.trackers.alarms, a.index); a.unbind != nil {
		a.unbind()
	}
}

// ring counts the key as changed. The read that follows stores its end, or else sets a new alarm.
func (x *Executor) ring(t *tenure, a *alarm) {
	x.dropAlarm(a)
	x.noteChange(t, a.tracker, []byte(a.key))
}

// ringBound follows the end of a lease.
func (x *Executor) ringBound(t *tenure, lease []byte) {
	for keys := t.tracking.bound[string(lease[1:])]; keys != nil && keys.Len() > 0; {
		x.ring(t, keys.Front().Value.(*alarm))
	}
}

func (x *Executor) alarmWithin(wait time.Duration) bool {
	return len(x.trackers.alarms) > 0 && x.trackers.alarms[0].due <= x.Clock.Now+wait
}

func (x *Executor) ringAlarms() {
	for left := x.Limits.PageRecords; left > 0 && x.alarmWithin(0); left-- {
		a := x.trackers.alarms[0]
		if t := x.tenure(a.tracker.leader.Slot().ID()); t.leader != a.tracker.leader || t.leader.Ended() {
			x.dropAlarm(a)
		} else if wait := x.untilEnd(a.tracker, []byte(a.key)); wait <= 0 || wait == register.Never {
			x.ring(t, a)
		} else { // Its lease has been renewed.
			a.due = x.Clock.Now + min(wait, timing.Never/2)
			heap.Fix(&x.trackers.alarms, 0)
		}
	}
}
