package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/regrid/regrid/internal/moment"
	"github.com/regrid/regrid/internal/tenure"
)

// MinLease leaves time to renew. To outlast a frozen node, a lease needs a second or more.
const MinLease = 100 * time.Millisecond

// The reasons for which a lease is not held.
var (
	// ErrLeaseHeld means that TryAcquire found the lease taken.
	ErrLeaseHeld = errors.New("lease is held")
	// ErrLeaseLost means that the lease was broken, or was not renewed in time.
	ErrLeaseLost = tenure.ErrLost
	// ErrLeaseReleased means that Release was called.
	ErrLeaseReleased = errors.New("lease released")
)

// HeldError is the cause of a refused TryAcquire. It matches ErrLeaseHeld.
type HeldError struct {
	Holder  string
	Version uint64
}

func (e *HeldError) Error() string { return fmt.Sprintf("%v by %.100q", ErrLeaseHeld, e.Holder) }

func (e *HeldError) Unwrap() error { return ErrLeaseHeld }

// Lease is the exclusive hold of a key. It renews itself until it is released
// or lost, and is safe for concurrent use.
//
// A process can be paused between checking a lease and acting on it. Where that
// matters, write with IfLease, or send the Token along and have the receiver
// refuse one below the highest that it has seen.
type Lease struct {
	key  string
	hold *tenure.Hold
	life context.Context
	end  context.CancelCauseFunc
}

func (c *Client) newLease(key string, hold *tenure.Hold) *Lease {
	l := &Lease{key: key, hold: hold}
	l.life, l.end = context.WithCancelCause(c.life)
	go hold.Keep(l.life, l.end)
	return l
}

// TryAcquire takes a lease, or fails with ErrLeaseHeld. holder is what others
// are told. ttl is how long the key stays taken if this process dies. ctx bounds
// only the acquiring. It takes WithID, which gives the lease of a call that ended in
// ErrUnknown, or ErrLeaseLost if that is over by now.
//
// A grant that comes too late to use is released, and counts as not applied. If that
// keeps happening, as when ttl is too short for the network, the cause is ErrLeaseLost.
func (c *Client) TryAcquire(ctx context.Context, key, holder string, ttl time.Duration, options ...Option) (*Lease, error) {
	calls := leaseCalls{c, key, holder, ttl}
	if err := calls.check(); err != nil {
		return nil, err
	}
	for late := (tenure.Allowance{Until: time.Now().Add(c.config.RetryFor)}); ; {
		asked, request := moment.Now(), calls.request().withIDOnly(options)
		givenID := string(request.id)
		answer, err := do(ctx, c, request, decodeAnswer)
		if err != nil {
			return nil, err
		}
		if !answer.Granted {
			return nil, notApplied(key, &HeldError{Holder: answer.Holder, Version: answer.Version})
		}
		hold := tenure.Granted(calls, answer.Version, ttl, asked)
		switch held, err := late.Freshen(ctx, hold, givenID != ""); {
		case held:
			return c.newLease(key, hold), nil
		case err != nil && givenID != "":
			return nil, &Error{Key: key, Outcome: ErrUnknown, ID: givenID, Cause: causeOf(err)}
		case err != nil:
			c.errands.run(func() { _, _ = hold.Release(c.life) }) // or it expires
			return nil, notApplied(key, causeOf(err))
		case givenID != "":
			return nil, notApplied(key, ErrLeaseLost)
		}
	}
}

// Acquire is TryAcquire, but waits for as long as the lease is held. Callers of Acquire
// are served in the order in which they came, whatever process they are in. One that lets
// its turn go by is passed, and then comes first. TryAcquire does not stand in line.
//
// Its errors are all ErrNotApplied, and leave nothing to settle: the client leaves the line,
// and releases any grant that was under way.
func (c *Client) Acquire(ctx context.Context, key, holder string, ttl time.Duration) (*Lease, error) {
	calls := leaseCalls{c, key, holder, ttl}
	if err := calls.check(); err != nil {
		return nil, err
	}
	c.errands.begin()
	defer c.errands.end()
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	defer context.AfterFunc(c.errands.closing, stop)()
	w := &tenure.Waiter{Calls: calls, Term: ttl, Patience: c.config.RetryFor}
	hold, err := w.Await(waiting)
	if w.Owes() {
		c.errands.run(func() { w.Withdraw(c.life) })
	}
	switch {
	case err == nil:
		return c.newLease(key, hold), nil
	case waiting.Err() != nil && ctx.Err() == nil:
		return nil, notApplied(key, ErrClosed)
	default:
		return nil, notApplied(key, causeOf(err)) // With an id, the caller could get the lease that is being released.
	}
}

// Key is the lease's own, for IfLease and Bound.
func (l *Lease) Key() string { return l.key }

// Token is the fencing token: it is higher for each later grant of the key.
func (l *Lease) Token() uint64 { return l.hold.Token }

// Context ends when the lease is lost or released. Run the guarded work under
// it. Its cause is what Err returns.
func (l *Lease) Context() context.Context { return l.life }

// Done is closed when the lease is released, and before it could have been
// granted to anyone else unless somebody deletes it.
func (l *Lease) Done() <-chan struct{} { return l.life.Done() }

// Err is nil while the lease is held. It reads the clock, so it is right even
// just after a pause of the process or a suspend of its machine, when Done may not yet be closed.
func (l *Lease) Err() error {
	if err := l.hold.Check(); err != nil {
		l.end(err)
	}
	return context.Cause(l.life)
}

// Deadline is the time at which the lease counts as lost, unless it is renewed.
func (l *Lease) Deadline() time.Time { return time.Now().Add(l.hold.UntilLoss()) }

// Release gives the lease up. It fails with ErrLeaseLost if the cluster no
// longer had it. After any other error the lease expires by itself.
func (l *Lease) Release(ctx context.Context) error {
	l.end(ErrLeaseReleased)
	held, err := l.hold.Release(ctx)
	if err == nil && !held {
		return notApplied(l.key, ErrLeaseLost)
	}
	return err
}
