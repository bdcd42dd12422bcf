package feed

import (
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
