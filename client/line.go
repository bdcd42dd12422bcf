package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/regrid/regrid/internal/lines"
)

// waiter is one call of Acquire, which stands in the lease's line.
type waiter struct {
	client      *Client
	lease, line string
	// ticket is set once it has tried to join, and joinID if that is in doubt.
	ticket, joinID string
	// placed says that the ticket has been in the line.
	placed bool
	// parting is the last argument of lines.Leave.
	parting string
}

// Acquire is TryAcquire, but waits for as long as the lease is held. Callers of Acquire
// are served in the order in which they came, whatever process they are in. One that lets
// its turn go by is passed, and then comes first. TryAcquire does not stand in line.
//
// Its errors are all ErrNotApplied, and leave nothing to settle: the client leaves the line,
// and releases any grant that was under way.
func (c *Client) Acquire(ctx context.Context, key, holder string, ttl time.Duration) (*Lease, error) {
	c.errands.begin()
	defer c.errands.end()
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	defer context.AfterFunc(c.errands.closing, stop)()
	w := &waiter{client: c, lease: key, line: lines.Of(key)}
	lease, err := w.acquire(waiting, holder, ttl)
	if failure, ok := errors.AsType[*Error](err); ok && waiting.Err() != nil && ctx.Err() == nil {
		failure.Cause = ErrClosed
	}
	if id := idOf(err); id != "" {
		c.errands.run(func() { c.disown(key, id, ttl) })
		err = notApplied(key, causeOf(err)) // With the id, the caller could get the lease that is being released.
	}
	if w.ticket != "" {
		c.errands.run(w.leave)
	}
	return lease, err
}

func (w *waiter) acquire(ctx context.Context, holder string, ttl time.Duration) (*Lease, error) {
	c := w.client
	// A key near the limit has no room for a line, and a node of format 5 may deny it to a user with rights by prefix.
	line, err := c.Get(ctx, w.line)
	if err != nil && !errors.Is(err, ErrInvalid) && !errors.Is(err, ErrDenied) {
		return nil, notApplied(w.lease, causeOf(err))
	}
	if !line.Exists() || ttl < MinLease {
		if lease, err := c.TryAcquire(ctx, w.lease, holder, ttl); !errors.Is(err, ErrLeaseHeld) {
			return lease, err
		}
	}
	w.ticket = unmarked + rand.Text()[:ticketSize-1]
	w.enter(ctx)
	for {
		if err := w.awaitVacancy(ctx); err != nil {
			return nil, err
		}
		if !w.awaitTurn(ctx) {
			continue
		}
		lease, err := c.TryAcquire(ctx, w.lease, holder, ttl)
		if err == nil {
			w.parting = "won"
		}
		if !errors.Is(err, ErrLeaseHeld) {
			return lease, err
		}
	}
}

func (w *waiter) awaitVacancy(ctx context.Context) error {
	value, err := w.client.Get(ctx, w.lease)
	for err == nil && value.Exists() {
		w.keepPlace(ctx)
		value, err = w.client.Wait(ctx, w.lease, value.Version)
	}
	return err
}

// enter joins the line, or comes back to it. It never fails: without a place, the waiter asks whenever it can.
func (w *waiter) enter(ctx context.Context) {
	script := lines.Join
	if w.placed {
		script, w.ticket = lines.Return, comeBack(w.ticket)
	}
	_, err := w.client.Eval(ctx, script, w.line, []string{w.ticket})
	w.joinID, w.placed = idOf(err), w.placed || err == nil
}

// keepPlace enters the line again if a winner has removed the ticket, or it never got there.
func (w *waiter) keepPlace(ctx context.Context) {
	if w.joinID != "" {
		if _, err := w.client.Resolve(ctx, w.line, w.joinID); mayPass(err) || ctx.Err() != nil {
			return
		}
		w.joinID = ""
	}
	if line, err := w.client.Get(ctx, w.line); bytes.Contains(line.Data, []byte(w.ticket[1:])) {
		w.placed = true
	} else if err == nil {
		w.enter(ctx)
	}
}

// mayPass reports whether an error is that of an outage.
func mayPass(err error) bool { return errors.Is(err, ErrUnavailable) || errors.Is(err, ErrOverloaded) }

// awaitTurn reports whether to ask for the lease. It is false if somebody has had it meanwhile.
func (w *waiter) awaitTurn(ctx context.Context) bool {
	began := time.Now()
	line, _ := w.client.Get(ctx, w.line) // as if it were empty
	t := turn{before: ticketsBefore(line.Data, w.ticket)}
	if len(t.before) == 0 {
		return true
	}
	changes := w.client.newWatcher()
	defer changes.stop()
	for err := changes.start(ctx, []string{w.lease, w.line}); err == nil; {
		step, cancel := context.WithDeadline(ctx, began.Add(t.due()))
		change, failure := changes.next(step)
		timeUp := step.Err() != nil
		cancel()
		switch {
		case ctx.Err() != nil:
			w.parting = t.lastMissed(time.Since(began))
			return false
		case failure == nil:
			if change.Key == w.lease && change.Exists() || change.Key == w.line && !t.follow(ticketsBefore(change.Data, w.ticket)) {
				return false
			}
		case timeUp && t.markedAt == 0:
			t.markedAt = time.Since(began)
			_, _ = w.client.Eval(ctx, lines.Mark, w.line, []string{w.ticket})
		default:
			return true
		}
	}
	return true
}

// leave may fail, and the next winner then removes the ticket.
func (w *waiter) leave() {
	c := w.client
	if w.joinID != "" {
		_, _ = c.Resolve(c.life, w.line, w.joinID) // so that the ticket cannot come after this
	}
	_, _ = c.Eval(c.life, lines.Leave, w.line, []string{w.ticket, w.parting})
}

// disown stops a grant that is in doubt, or releases it. It goes on through an outage for as long as that could last.
func (c *Client) disown(key, id string, ttl time.Duration) {
	for began := time.Now(); ; {
		g, err := do(c.life, c, newCall(resolve, key).with([]Option{WithID(id)}), decodeGrant)
		if g.Applied {
			_, err = c.release(c.life, key, g.Version)
		}
		if !mayPass(err) || time.Since(began) > ttl || c.pause(c.life, turnTime) != nil {
			return
		}
	}
}
