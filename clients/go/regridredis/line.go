package regridredis

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/regrid/regrid/internal/moment"
)

const (
	// maxLateGrants bounds those that a waiter gives back, and so the time for which it keeps the lease from others.
	maxLateGrants = 3
	// A waiter that fails keeps its caller for up to tidyPatience while it cleans up. It goes
	// on through an outage for the lease's time, or for leastTidying.
	tidyPatience, leastTidying = time.Second, 30 * time.Second
	tidyPause                  = 100 * time.Millisecond
)

// errNoGrant stands for an UNKNOWN, by whose id the caller could get the token of a lease that is being released.
var errNoGrant = errors.New("regridredis: no node confirmed the lease")

// waiter is one call's wait for a lease. The lease's owner keeps the line, and says when to ask again.
type waiter struct {
	Registers
	key, holder string
	ttl         time.Duration
	// written is closed once its last write has ended. Until then the rest belongs to that.
	written chan struct{}

	// What it has: a ticket, a grant, or the id of a request in doubt.
	ticket string
	lease  *Lease
	askID  string
	// It asks again after that pause, once the lease's version is another or 0.
	pause   time.Duration
	version int64
}

func (r Registers) takeInTurn(ctx context.Context, key, holder string, ttl time.Duration) (*Lease, error) {
	w := &waiter{Registers: r, key: key, holder: holder, ttl: ttl, written: make(chan struct{})}
	close(w.written)
	err := w.take(ctx)
	if err == nil {
		return w.lease, nil
	}
	if _, ok := UnknownID(err); ok {
		err = errNoGrant
	}
	tidied := make(chan struct{})
	go func() {
		defer close(tidied)
		w.tidy(context.WithoutCancel(ctx))
	}()
	select {
	case <-tidied:
	case <-time.After(tidyPatience):
	}
	return nil, err
}

// shield lets a write go on if ctx ends, since cancelling it would leave no id to settle it by.
func (w *waiter) shield(ctx context.Context, step func(context.Context) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	var err error
	written := make(chan struct{})
	w.written = written
	go func() {
		defer close(written)
		err = step(context.WithoutCancel(ctx))
	}()
	select {
	case <-written:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// take renews a grant that was slow to arrive, and may be all but over. The renewal may be as slow.
func (w *waiter) take(ctx context.Context) error {
	for range maxLateGrants {
		err := w.awaitGrant(ctx)
		if err == nil && w.lease.Remaining() < w.ttl*2/3 {
			_, err = w.lease.Renew(ctx, w.ttl)
		}
		if err != nil || w.lease.Remaining() > w.ttl/10 {
			return err
		}
		if err := w.shield(ctx, w.giveBack); err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: replies take too long for a lease of %v", ErrLeaseLost, w.ttl)
}

func (w *waiter) awaitGrant(ctx context.Context) error {
	for {
		ticket := w.ticket
		if err := w.shield(ctx, w.ask); err != nil || w.lease != nil {
			return err
		}
		select {
		case <-time.After(w.pause):
		case <-ctx.Done():
			return ctx.Err()
		}
		if w.version == 0 || w.ticket != ticket { // It is left to another, or the owner is to time the way.
			continue
		}
		if _, err := w.Wait(ctx, w.key, w.version); err != nil {
			return err
		}
	}
}

// ask does without a place where there is none to be had, as when the line's key holds something else.
func (w *waiter) ask(ctx context.Context) error {
	err := w.request(ctx, "TICKET", w.ticket)
	if err == nil || !hasCode(err.Error(), "ERR", "WRONGTYPE", "OOM") {
		return err
	}
	return w.request(ctx)
}

func (w *waiter) request(ctx context.Context, options ...any) error {
	asked := moment.Now()
	reply, err := w.do(ctx, append([]any{"LEASE.ACQUIRE", w.key, w.holder, millis(w.ttl)}, options...))
	w.askID, _ = UnknownID(err)
	w.note(reply, asked)
	return err
}

// note takes in the reply to a request, if there is one.
func (w *waiter) note(reply []any, asked moment.Moment) {
	if len(reply) == 5 {
		pause, _ := reply[4].(int64)
		w.ticket, _ = reply[3].(string)
		w.pause = time.Duration(pause) * time.Millisecond
	}
	if len(reply) < 2 {
		return
	}
	if w.version, _ = reply[1].(int64); reply[0] == int64(1) {
		w.lease = &Lease{Token: w.version, registers: w.Registers, key: w.key, asked: asked, ttl: w.ttl}
	}
}

func (w *waiter) tidy(ctx context.Context) {
	<-w.written
	inDoubt := w.askID != "" // Such a request may run at any time, and its grant counts from then.
	for until := time.Now().Add(max(w.ttl, leastTidying)); mayPass(w.giveBack(ctx)) && (inDoubt || time.Now().Before(until)); {
		time.Sleep(tidyPause)
	}
}

// mayPass reports whether an error is that of an outage.
func mayPass(err error) bool {
	if reply, ok := errors.AsType[redis.Error](err); ok {
		return hasCode(reply.Error(), "UNKNOWN", "CLUSTERDOWN", "TRYAGAIN")
	}
	return err != nil && !errors.Is(err, redis.ErrClosed)
}

// giveBack settles any request in doubt, and releases the grant or the ticket.
func (w *waiter) giveBack(ctx context.Context) (err error) {
	if w.askID != "" {
		reply, _, err := w.Resolve(ctx, w.key, w.askID)
		if mayPass(err) {
			return err
		}
		answer, _ := reply.([]any)
		w.note(answer, moment.Now())
		w.askID = ""
	}
	if w.lease != nil {
		_, err = w.lease.Release(ctx)
	} else if w.ticket != "" {
		_, err = w.write(ctx, "LEASE.RELEASE", w.key, "TICKET", w.ticket)
	}
	if err == nil {
		w.lease, w.ticket = nil, ""
	}
	return err
}
