package watch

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
	tracker *Tracker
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
func (k *Keeper) untilEnd(tr *Tracker, key []byte) time.Duration {
	v, env := k.view(tr.leader), k.Env(tr.leader)
	r := v.Record(key)
	if !r.Live() {
		return register.Never
	}
	return min(register.Expires(v.Stored(key, r), env), v.UntilUnbound(r, &env))
}

// SetAlarm must follow the report of a key, and replaces its alarm. The binding may be nil.
func (k *Keeper) SetAlarm(tr *Tracker, key []byte, b *register.Binding) {
	if old := tr.alarms[string(key)]; old != nil {
		k.dropAlarm(old)
	}
	wait := k.untilEnd(tr, key)
	if wait == register.Never {
		return
	}
	if tr.alarms == nil {
		tr.alarms = map[string]*alarm{}
	}
	a := &alarm{tracker: tr, key: string(key), due: k.Clock.Now + min(wait, timing.Never/2)}
	tr.alarms[a.key] = a
	if heap.Push(&k.trackers.alarms, a); b != nil {
		tr.slot.tracking.bind(a, b.Lease)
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

func (k *Keeper) dropAlarm(a *alarm) {
	delete(a.tracker.alarms, a.key)
	if heap.Remove(&k.trackers.alarms, a.index); a.unbind != nil {
		a.unbind()
	}
}

// ring counts the key as changed. The read that follows stores its end, or else sets a new alarm.
func (k *Keeper) ring(s *Slot, a *alarm) {
	k.dropAlarm(a)
	k.noteChange(s, a.tracker, []byte(a.key))
}

// ringBound follows the end of a lease.
func (k *Keeper) ringBound(s *Slot, lease []byte) {
	for keys := s.tracking.bound[string(lease[1:])]; keys != nil && keys.Len() > 0; {
		k.ring(s, keys.Front().Value.(*alarm))
	}
}

func (k *Keeper) alarmWithin(wait time.Duration) bool {
	return len(k.trackers.alarms) > 0 && k.trackers.alarms[0].due <= k.Clock.Now+wait
}

func (k *Keeper) ringAlarms() {
	for left := k.Limits.PageRecords; left > 0 && k.alarmWithin(0); left-- {
		a := k.trackers.alarms[0]
		if s := a.tracker.slot; s.Leader != a.tracker.leader || s.Leader.Ended() {
			k.dropAlarm(a)
		} else if wait := k.untilEnd(a.tracker, []byte(a.key)); wait <= 0 || wait == register.Never {
			k.ring(s, a)
		} else { // Its lease has been renewed.
			a.due = k.Clock.Now + min(wait, timing.Never/2)
			heap.Fix(&k.trackers.alarms, 0)
		}
	}
}
