package feed

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/prefix"
)

// lateOwners have one key, in slot 0. They answer a watch only when it is taken back, as if its news were slow.
type lateOwners struct {
	hub *Hub

	mu       sync.Mutex
	version  uint64
	requests int
	held     map[string]*engine.Request
}

func newLateOwners() *lateOwners {
	o := &lateOwners{version: 1, held: map[string]*engine.Request{}}
	o.hub = New(o)
	o.hub.SetLimit(1 << 30)
	return o
}

func (o *lateOwners) Dispatch(_ []*poll.Socket, requests []*engine.Request) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.requests += len(requests)
	for _, r := range requests {
		name := fmt.Sprint(r.Slot, string(r.Key))
		if earlier := o.held[name]; earlier != nil && r.Kind == engine.Watch {
			delete(o.held, name)
			o.answer(earlier)
		}
		if r.Hold > 0 {
			o.held[name] = r
		} else {
			o.answer(r)
		}
	}
}

func (o *lateOwners) answer(r *engine.Request) {
	var entries []byte
	if r.Slot == 0 {
		entries = prefix.AppendEntry(nil, []byte("k"), op.AppendText(op.AppendInt(op.AppendArray(nil, 2), int64(o.version)), op.Bulk, "v"))
	}
	r.Reply = prefix.AppendPage(nil, prefix.CursorOf(r.Op).Tracker == 0, prefix.Cursor{Tracker: 1, Since: o.version}, entries)
	o.hub.Complete(r)
}

func (o *lateOwners) join(text string) *Watcher {
	w := &Watcher{Inbox: new(Inbox), Patience: time.Second}
	if !o.hub.JoinPrefix([]byte(text), w) {
		return nil
	}
	time.Sleep(time.Second)
	synctest.Wait()
	return w
}

func TestANewWatcherOfAPrefixGetsNoOldCopyAndAnIdleOneCostsNoRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newLateOwners()
		first := o.join("k")
		time.Sleep(time.Minute)
		if synctest.Wait(); o.requests != 2*engine.Slots {
			t.Errorf("%d requests, where each slot needs a read and a watch", o.requests)
		}
		o.version++
		second := o.join("k")
		if e, _ := second.Next(); e.Stamp != o.version {
			t.Errorf("a new watcher got %+v", e)
		}
		o.hub.Leave(first)
		o.hub.Leave(second)
		if synctest.Wait(); o.hub.Stats() != (Stats{}) || len(o.held) > 0 {
			t.Errorf("%+v and %d watches are left", o.hub.Stats(), len(o.held))
		}
	})
}

// renamingOwner has as many keys as a prefix may, and so many more. It then renames one, and tells of the new name first.
type renamingOwner struct {
	hub    *Hub
	excess int
}

func (o *renamingOwner) Dispatch(_ []*poll.Socket, requests []*engine.Request) {
	present := op.AppendText(op.AppendInt(op.AppendArray(nil, 2), 1), op.Bulk, "v")
	absent := op.AppendNil(op.AppendInt(op.AppendArray(nil, 2), 2))
	for _, r := range requests {
		switch c := prefix.CursorOf(r.Op); {
		case c.Since == 0:
			var entries []byte
			for i := range prefix.MaxKeys + o.excess {
				entries = prefix.AppendEntry(entries, fmt.Append(nil, i), present)
			}
			r.Reply = prefix.AppendPage(nil, true, prefix.Cursor{Since: 1}, entries)
		case c.Since == 1 && c.Whole():
			r.Reply = prefix.AppendPage(nil, false, prefix.Cursor{Since: 1, Began: 2}, prefix.AppendEntry(nil, []byte("new"), present))
		case c.Since == 1:
			r.Reply = prefix.AppendPage(nil, false, prefix.Cursor{Since: 2}, prefix.AppendEntry(nil, []byte("0"), absent))
		case r.Hold == 0:
			r.Reply = prefix.AppendPage(nil, false, c, nil)
		default:
			continue
		}
		o.hub.Complete(r)
	}
}

func TestAFullPrefixMayRenameItsKeys(t *testing.T) {
	for excess, want := range []*Failure{nil, tooManyKeys} {
		synctest.Test(t, func(t *testing.T) {
			o, w := &renamingOwner{excess: excess}, &Watcher{Inbox: new(Inbox)}
			o.hub = New(o)
			o.hub.SetLimit(1 << 30)
			o.hub.JoinPrefix([]byte("{t}"), w)
			if synctest.Wait(); w.Failure() != want {
				t.Errorf("with %d keys too many, the follower's failure is %v", excess, w.Failure())
			}
		})
	}
}

// movingOwners have as many keys as a prefix may, in slot 0. One has gone and another has been made in slot 1, but only a read tells of the first.
type movingOwners struct{ hub *Hub }

func (o *movingOwners) Dispatch(_ []*poll.Socket, requests []*engine.Request) {
	present := op.AppendText(op.AppendInt(op.AppendArray(nil, 2), 1), op.Bulk, "v")
	for _, r := range requests {
		var entries []byte
		lists := prefix.CursorOf(r.Op).Since == 0
		switch {
		case r.Hold > 0:
			continue
		case r.Slot == 0 && lists:
			for i := range prefix.MaxKeys {
				entries = prefix.AppendEntry(entries, fmt.Append(nil, i), present)
			}
		case r.Slot == 0:
			entries = prefix.AppendEntry(nil, []byte("0"), op.AppendNil(op.AppendInt(op.AppendArray(nil, 2), 2)))
		case r.Slot == 1:
			entries = prefix.AppendEntry(nil, []byte("new"), present)
		}
		r.Reply = prefix.AppendPage(nil, lists, prefix.Cursor{Since: 1}, entries)
		o.hub.Complete(r)
	}
}

func TestSlotsOfDifferentMomentsDoNotMakeAPrefixTooFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, w := new(movingOwners), &Watcher{Inbox: new(Inbox)}
		o.hub = New(o)
		o.hub.SetLimit(1 << 30)
		o.hub.JoinPrefix([]byte("k"), w)
		time.Sleep(time.Second)
		if synctest.Wait(); w.Failure() != nil || !w.Ready() {
			t.Errorf("the follower is not ready, and its failure is %v", w.Failure())
		}
	})
}

// deaf never answers.
type deaf struct{}

func (deaf) Dispatch([]*poll.Socket, []*engine.Request) {}

func TestPrefixesWithoutATagHaveALimitOfTheirOwn(t *testing.T) {
	h := New(deaf{})
	h.SetLimit(1 << 30)
	joins := func(text string) bool { return h.JoinPrefix([]byte(text), &Watcher{Inbox: new(Inbox)}) }
	for i := range MaxWide + 1 {
		if joins(fmt.Sprint(i)) != (i < MaxWide) {
			t.Fatalf("prefix %d", i)
		}
	}
	if !joins("0") || !joins("{tag}") {
		t.Error("it also holds for a prefix that is followed already, or has a tag")
	}
}

func TestOneUserCannotFollowAllPrefixes(t *testing.T) {
	h := New(deaf{})
	h.SetLimit(1 << 30)
	joins := func(user string, n int) bool {
		return h.JoinPrefix(fmt.Append(nil, user, n), &Watcher{Inbox: new(Inbox), User: user})
	}
	for i := range MaxWide {
		if joins("a", i) != (i < MaxWide/8*7) {
			t.Fatalf("prefix %d", i)
		}
	}
	if !joins("b", 0) || joins("b", 1) || !joins("c", 0) || joins("d", 0) {
		t.Error("the last two do not go to users who have none")
	}
}
