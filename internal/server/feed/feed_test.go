package feed

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/engine/timing"
)

// fadingOwner answers until a time, and then lets each read run into its deadline.
type fadingOwner struct {
	hub    *Hub
	lostAt time.Time
}

func (o *fadingOwner) Dispatch(_ []*poll.Socket, requests []*engine.Request) {
	for _, r := range requests {
		go func() {
			if r.Hold > engine.MaxHold { // It stands, and its end is noticed that much later.
				r.Stood = max(time.Until(o.lostAt), 0)
				r.Hold = r.Stood + engine.MaxHold
			}
			time.Sleep(r.Hold)
			if time.Now().Before(o.lostAt) {
				r.Status, r.Reply = engine.OK, op.AppendText(op.AppendInt(op.AppendArray(nil, 2), 7), op.Bulk, "v")
			} else {
				time.Sleep(timing.AnswerWithin)
				r.Status = engine.Unavailable
			}
			o.hub.Complete(r)
		}()
	}
}

func TestPatienceCountsFromTheLastAnswer(t *testing.T) {
	const patience, step = 3 * time.Second, 10 * time.Millisecond
	for lostAfter := time.Second; lostAfter < 2*time.Second; lostAfter += 130 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			o := &fadingOwner{lostAt: time.Now().Add(lostAfter)}
			o.hub = New(o)
			o.hub.SetLimit(1 << 20)
			w := &Watcher{Inbox: new(Inbox), Patience: patience}
			for o.hub.Join([]byte("k"), w); w.Failure() == nil; {
				time.Sleep(step)
			}
			if blind := time.Since(o.lostAt); blind < patience-engine.MaxHold || blind > patience+2*retryPause || w.State() == nil {
				t.Errorf("it was dropped after %v", blind)
			}
		})
	}
}

// idleOwner has one register that never changes. A watch ends with its hold, or when the next comes.
type idleOwner struct {
	hub      *Hub
	requests atomic.Int64
	next     chan struct{}
}

func (o *idleOwner) Dispatch(_ []*poll.Socket, requests []*engine.Request) {
	for _, r := range requests {
		if o.requests.Add(1); r.Kind == engine.Watch {
			close(o.next)
			o.next = make(chan struct{})
		}
		go func(next chan struct{}) {
			select {
			case <-time.After(r.Hold):
			case <-next:
			}
			r.Status, r.Reply = engine.OK, op.AppendText(op.AppendInt(op.AppendArray(nil, 2), 7), op.Bulk, "v")
			o.hub.Complete(r)
		}(o.next)
	}
}

func TestAnIdleKeyIsSeldomReadAndIsLetGoWithItsLastWatcher(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, w := &idleOwner{next: make(chan struct{})}, &Watcher{Inbox: new(Inbox)}
		o.hub = New(o)
		o.hub.SetLimit(1 << 20)
		o.hub.Join([]byte("k"), w)
		time.Sleep(10 * time.Minute)
		o.hub.Leave(w)
		time.Sleep(2 * engine.MaxHold)
		if reads, stats := o.requests.Load(), o.hub.Stats(); reads > 15 || stats != (Stats{}) {
			t.Errorf("%d reads, and then %+v", reads, stats)
		}
	})
}

func TestBriefWaitsOnEverNewKeysDoNotUseUpTheRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := &fadingOwner{lostAt: time.Now().Add(time.Hour)}
		o.hub = New(o)
		o.hub.SetLimit(40 * overhead)
		for n := range 2000 {
			w := &Watcher{Inbox: new(Inbox), Brief: true}
			if !o.hub.Join(fmt.Append(nil, n), w) {
				t.Errorf("wait %d is refused, with no other under way", n)
				break
			}
			time.Sleep(2 * time.Millisecond)
			o.hub.Leave(w)
		}
		time.Sleep(time.Minute)
	})
}

// channelOwner has channels whose messages are all of one size. It holds a watch until the next.
type channelOwner struct {
	hub  *Hub
	mu   sync.Mutex
	last map[string]uint64
	held map[string]*engine.Request
}

const messageSize = 100 << 10

func (o *channelOwner) Dispatch(_ []*poll.Socket, requests []*engine.Request) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, r := range requests {
		if name := string(r.Key[1:]); r.Kind == engine.Watch {
			o.held[name] = r
		} else {
			o.answer(r, name)
		}
	}
}

func (o *channelOwner) answer(r *engine.Request, name string, bodies ...[]byte) {
	r.Status, r.Reply = engine.OK, op.AppendInt(op.AppendInt(op.AppendArray(nil, 2+len(bodies)), 1), int64(1+o.last[name]))
	for _, body := range bodies {
		r.Reply = op.AppendText(r.Reply, op.Bulk, body)
	}
	o.hub.Complete(r)
}

func (o *channelOwner) publish(name string) {
	defer synctest.Wait()
	o.mu.Lock()
	defer o.mu.Unlock()
	if r := o.held[name]; r != nil {
		delete(o.held, name)
		o.last[name]++
		o.answer(r, name, bytes.Repeat([]byte("p"), messageSize))
	}
}

func TestWithoutRoomTheSubscriberThatHoldsMostIsDismissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := &channelOwner{last: map[string]uint64{}, held: map[string]*engine.Request{}}
		o.hub = New(o)
		o.hub.SetLimit(10*messageSize + messageSize/2)
		stalled, prompt := &Watcher{Inbox: new(Inbox)}, &Watcher{Inbox: new(Inbox)}
		o.hub.JoinChannel([]byte("logs"), stalled)
		o.hub.JoinChannel([]byte("maps"), prompt)
		synctest.Wait()
		for range 10 {
			o.publish("logs")
		}
		for range 30 {
			o.publish("maps")
			if _, ok := prompt.Listener().Next(); !ok || prompt.Failure() != nil {
				t.Fatal("the prompt one has been dismissed")
			}
		}
		if stalled.Failure() == nil {
			t.Error("the stalled one has been kept")
		}
	})
}

func TestAnInboxGivesNewsInTheOrderInWhichItCame(t *testing.T) {
	var in Inbox
	var watchers [3]Watcher
	for i := range watchers {
		in.add(&watchers[i])
	}
	for i := range watchers {
		if in.Next() != &watchers[i] {
			t.Fatalf("watcher %d is out of turn", i)
		}
	}
}
