package feed

import (
	"cmp"
	"fmt"
	"slices"
	"testing/synctest"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/prefix"
)

// modelOwners answer reads and watches by the engine's rules, but each request moves only when the test says so.
type modelOwners struct {
	hub    *Hub
	keys   []string
	states map[string]State
	// version is the last that any key was given.
	version uint64
	// The prefix has two keys in each slot. A slot's tracker counts changes by their versions.
	trackers []uint64
	// A request is in one of these at a time.
	dispatched           chan trip
	sent, held, answered []trip
	// While down is set, every request fails. troubledAt is when it was first set.
	down       bool
	troubledAt time.Time
}

type trip struct {
	*engine.Request
	// moved is when it entered its present list.
	began, moved time.Time
}

func newModelOwners(keys int) *modelOwners {
	o := &modelOwners{states: map[string]State{}, version: 1, trackers: slices.Repeat([]uint64{1}, (keys+1)/2)}
	for i := range keys {
		o.keys = append(o.keys, fmt.Sprint("k", i))
	}
	o.hub, o.dispatched = New(o), make(chan trip, 1)
	o.hub.SetLimit(1 << 20)
	return o
}

func (o *modelOwners) Dispatch(_ []*poll.Socket, requests []*engine.Request) {
	for _, r := range requests {
		o.dispatched <- trip{r, time.Now(), time.Now()}
	}
}

// settle returns when the hub has sent all that it will.
func (o *modelOwners) settle() {
	for synctest.Wait(); len(o.dispatched) > 0; synctest.Wait() {
		o.sent = append(o.sent, <-o.dispatched)
	}
}

func (o *modelOwners) write(key string, present bool) {
	if !present && !o.states[key].Present {
		return
	}
	o.version++
	o.states[key] = State{Stamp: o.version, Present: present}
	o.release(func(r trip) bool { return !o.unchanged(r) })
}

// failOver gives each slot a new owner, or none.
func (o *modelOwners) failOver(down bool) {
	if o.down = down; down && o.troubledAt.IsZero() {
		o.troubledAt = time.Now()
	}
	for slot := range o.trackers {
		o.trackers[slot]++
	}
	for _, r := range o.held {
		if r.Hold > engine.MaxHold {
			r.Stood = time.Since(r.began)
		}
	}
	o.release(func(trip) bool { return true })
}

func (o *modelOwners) pass(span time.Duration) {
	time.Sleep(span)
	o.settle()
	o.release(func(r trip) bool { return time.Since(r.began) >= r.Hold })
}

// oldest returns the longest time for which a request or a reply has been on its way.
func (o *modelOwners) oldest() (age time.Duration) {
	for _, r := range slices.Concat(o.sent, o.answered) {
		age = max(age, time.Since(r.moved))
	}
	return age
}

// arrive gives the next request to its owner.
func (o *modelOwners) arrive() {
	if len(o.sent) == 0 {
		return
	}
	r := o.sent[0]
	if o.sent = o.sent[1:]; r.Kind == engine.Watch {
		o.release(func(earlier trip) bool {
			return earlier.Hold > engine.MaxHold && earlier.Slot == r.Slot && string(earlier.Key) == string(r.Key)
		})
	}
	if r.Kind == engine.Watch && r.Hold > 0 && !o.down && o.unchanged(r) {
		o.held = append(o.held, r)
	} else {
		o.answer(r)
	}
}

// refuse fails the next request alone.
func (o *modelOwners) refuse() {
	if len(o.sent) > 0 && o.sent[0].Kind == engine.Read {
		r := o.sent[0]
		r.Status, o.troubledAt = engine.Overloaded, cmp.Or(o.troubledAt, time.Now())
		o.sent, o.answered = o.sent[1:], append(o.answered, r)
	}
}

func (o *modelOwners) release(due func(trip) bool) {
	o.held = slices.DeleteFunc(o.held, func(r trip) bool {
		if !due(r) {
			return false
		}
		o.answer(r)
		return true
	})
}

func (o *modelOwners) complete(i int) {
	r := o.answered[i]
	o.answered = slices.Delete(o.answered, i, i+1)
	o.hub.Complete(r.Request)
}

func (o *modelOwners) keysIn(slot uint16) []string {
	return o.keys[2*slot : min(2*int(slot)+2, len(o.keys))]
}

func (o *modelOwners) changesIn(slot uint16) uint64 {
	count := uint64(1)
	for _, key := range o.keysIn(slot) {
		count = max(count, o.states[key].Stamp)
	}
	return count
}

func (o *modelOwners) unchanged(r trip) bool {
	if r.Key[0] == engine.PrefixSpace {
		return prefix.CursorOf(r.Op) == prefix.Cursor{Tracker: o.trackers[r.Slot], Since: o.changesIn(r.Slot)}
	}
	var asked op.Op
	asked.Decode(r.Op)
	state := o.states[string(r.Key[1:])]
	return asked.Version == state.Version()
}

func (o *modelOwners) answer(r trip) {
	switch key := string(r.Key[1:]); {
	case o.down:
		r.Status = engine.Unavailable
	case r.Key[0] == engine.PrefixSpace:
		r.Status, r.Reply = engine.OK, o.page(r.Slot, prefix.CursorOf(r.Op))
	case o.states[key].Present && o.unchanged(r):
		r.Status, r.Reply = engine.OK, op.AppendNil(nil)
	default:
		r.Status, r.Reply = engine.OK, o.news(key)
	}
	r.moved = time.Now()
	o.answered = append(o.answered, r)
}

func (o *modelOwners) news(key string) []byte {
	head := op.AppendInt(op.AppendArray(nil, 2), int64(o.states[key].Stamp))
	if !o.states[key].Present {
		return op.AppendNil(head)
	}
	return op.AppendText(head, op.Bulk, "v")
}

// page looks at one key.
func (o *modelOwners) page(slot uint16, c prefix.Cursor) []byte {
	lists := c.Tracker != o.trackers[slot]
	if lists {
		c = prefix.Cursor{Tracker: o.trackers[slot]}
	}
	c.Began = cmp.Or(c.Began, o.changesIn(slot))
	var entries []byte
	key := o.keysIn(slot)[c.From]
	if s := o.states[key]; s.Stamp > c.Since && (s.Present || c.Since != 0) {
		entries = prefix.AppendEntry(nil, []byte(key), o.news(key))
	}
	if c.From++; int(c.From) == len(o.keysIn(slot)) {
		c = prefix.Cursor{Tracker: c.Tracker, Since: c.Began}
	}
	return prefix.AppendPage(nil, lists, c, entries)
}
