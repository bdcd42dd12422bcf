package tenure

import (
	"context"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/moment"
	"github.com/regrid/regrid/internal/wait"
)

// A waiter that cleans up goes on through an outage for the lease's term, or for leastTidying.
const leastTidying, tidyPause = 30 * time.Second, 100 * time.Millisecond

// Waiter is one caller's wait for a lease. The lease's owner keeps the line, and says when to ask again.
type Waiter struct {
	Calls Calls
	Term  time.Duration
	// Patience, if set, bounds the time for which grants may keep coming too late.
	Patience time.Duration

	// What it has that its caller has not: a ticket, a grant, or a request in doubt.
	ticket string
	pause  time.Duration
	hold   *Hold
	settle Settle
}

// Await returns a grant with time left. Whether or not it fails, the Waiter may then have something to Withdraw.
func (w *Waiter) Await(ctx context.Context) (*Hold, error) {
	for {
		ticket := w.ticket
		hold, version, err := w.take(ctx)
		if hold != nil || err != nil {
			return hold, err
		}
		if !wait.For(ctx, w.pause) {
			return nil, ctx.Err()
		}
		if version == 0 || w.ticket != ticket { // It is left to another, or the owner is to time the way.
			continue
		}
		if err := w.Calls.Wait(ctx, version); err != nil {
			return nil, err
		}
	}
}

// take asks until it has a grant with time left, or is refused at some version.
func (w *Waiter) take(ctx context.Context) (hold *Hold, version uint64, err error) {
	var late Allowance
	if w.Patience > 0 {
		late.Until = time.Now().Add(w.Patience)
	}
	for {
		asked := moment.Now()
		answer, err := w.ask(ctx)
		if err != nil || !answer.Granted {
			return nil, answer.Version, err
		}
		w.hold = Granted(w.Calls, answer.Version, w.Term, asked)
		held, err := late.Freshen(ctx, w.hold, false)
		if err != nil {
			return nil, 0, err
		}
		if hold, w.hold = w.hold, nil; held {
			return hold, 0, nil
		}
	}
}

// ask does without a place where there is none to be had, as when the line's key holds something else.
func (w *Waiter) ask(ctx context.Context) (answer Answer, err error) {
	if answer, w.settle, err = w.Calls.Ask(ctx, "TICKET", w.ticket); err == nil {
		w.ticket, w.pause = answer.Ticket, answer.Pause
	} else if w.settle == nil && slices.Contains([]string{"ERR", "WRONGTYPE", "OOM"}, w.Calls.Code(err)) {
		answer, w.settle, err = w.Calls.Ask(ctx)
	}
	return answer, err
}

// Owes reports whether there is anything to Withdraw.
func (w *Waiter) Owes() bool { return w.settle != nil || w.hold != nil || w.ticket != "" }

// Withdraw settles any request in doubt, and gives back the grant or the ticket. Such a request may
// run at any time, and its grant counts from then, so it outlasts every outage in that case.
func (w *Waiter) Withdraw(ctx context.Context) {
	inDoubt, until := w.settle != nil, time.Now().Add(max(w.Term, leastTidying))
	for w.Calls.MayPass(w.giveBack(ctx)) && (inDoubt || time.Now().Before(until)) {
		if !wait.For(ctx, tidyPause) {
			return
		}
	}
}

func (w *Waiter) giveBack(ctx context.Context) (err error) {
	if w.settle != nil {
		answer, err := w.settle(ctx)
		if w.Calls.MayPass(err) {
			return err
		}
		if w.settle = nil; answer.Granted {
			w.hold = Granted(w.Calls, answer.Version, w.Term, moment.Now())
		} else if answer.Ticket != "" {
			w.ticket = answer.Ticket
		}
	}
	if w.hold != nil {
		_, err = w.hold.Release(ctx)
	} else if w.ticket != "" {
		_, err = w.Calls.Release(ctx, "TICKET", w.ticket)
	}
	return err
}
