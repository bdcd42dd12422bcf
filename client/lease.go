package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/resp"
)

const (
	// MinLease leaves time to renew. To outlast a frozen node, a lease needs a
	// second or more.
	MinLease = 100 * time.Millisecond
	// renewals is the number of renewals within a lease's time.
	renewals = 3
	// earlyLoss is the share of its time by which a lease is given up early,
	// since timers fire late and the holder needs a moment to stop.
	earlyLoss = 10
)

// The reasons for which a lease is not held.
var (
	// ErrLeaseHeld means that TryAcquire found the lease taken.
	ErrLeaseHeld = errors.New("lease is held")
	// ErrLeaseLost means that the lease was broken, or was not renewed in time.
	ErrLeaseLost = errors.New("lease lost")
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
// matters, send the Token along, and have the receiver refuse one below the
// highest that it has seen.
type Lease struct {
	client *Client
	key    string
	token  uint64
	ttl    time.Duration
	life   context.Context
	end    context.CancelCauseFunc

	mu sync.Mutex
	// since is the time just before the latest successful grant or renewal was
	// first sent. The cluster keeps the lease for at least ttl from then.
	since time.Time
}

// TryAcquire takes a lease, or fails with ErrLeaseHeld. holder is what others
// are told. ttl is how long the key stays taken if this process dies. ctx bounds
// only the acquiring.
func (c *Client) TryAcquire(ctx context.Context, key, holder string, ttl time.Duration) (*Lease, error) {
	if ttl < MinLease {
		return nil, notApplied(key, fmt.Errorf("%w: a lease of %v is under %v", ErrInvalid, ttl, MinLease))
	}
	for {
		l := &Lease{client: c, key: key, ttl: ttl, since: time.Now()}
		g, err := do(ctx, c, command(once, "LEASE.ACQUIRE", key).word(holder).number(millis(ttl)), decodeGrant)
		if err != nil {
			return nil, err
		}
		if !g.Applied {
			return nil, notApplied(key, &HeldError{Holder: g.holder, Version: g.Version})
		}
		l.token = g.Version
		held, err := l.freshen(ctx)
		if err != nil {
			return nil, &Error{Key: key, Outcome: ErrUnknown, Cause: causeOf(err)}
		}
		if held {
			l.life, l.end = context.WithCancelCause(c.life)
			go l.keep()
			return l, nil
		}
	}
}

type grant struct {
	Result
	holder string
}

func decodeGrant(v resp.Value) (grant, bool) {
	if !shaped(v, 3, 2) {
		return grant{}, false
	}
	return grant{Result: leadingResult(v), holder: string(v.Elems[2].Bytes)}, true
}

// Token is the fencing token: it is higher for each later grant of the key.
func (l *Lease) Token() uint64 { return l.token }

// Context ends when the lease is lost or released. Run the guarded work under
// it. Its cause is what Err returns.
func (l *Lease) Context() context.Context { return l.life }

// Done is closed when the lease is released, and before it could have been
// granted to anyone else unless somebody deletes it.
func (l *Lease) Done() <-chan struct{} { return l.life.Done() }

// Err is nil while the lease is held. It reads the clock, so it is right even
// just after a pause of the process, when Done may not yet be closed.
func (l *Lease) Err() error {
	if time.Until(l.Deadline()) <= 0 {
		l.end(fmt.Errorf("%w: not renewed in time", ErrLeaseLost))
	}
	return context.Cause(l.life)
}

// Deadline is the time at which the lease counts as lost, unless it is renewed.
func (l *Lease) Deadline() time.Time { return l.after(l.ttl - l.ttl/earlyLoss) }

func (l *Lease) untilRenewal() time.Duration { return time.Until(l.after(l.ttl / renewals)) }

func (l *Lease) after(d time.Duration) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.since.Add(d)
}

// Release gives the lease up. It fails with ErrLeaseLost if the cluster no
// longer had it. After any other error the lease expires by itself.
func (l *Lease) Release(ctx context.Context) error {
	l.end(ErrLeaseReleased)
	result, err := do(ctx, l.client, command(once, "LEASE.RELEASE", l.key).number(int64(l.token)), decodeResult)
	if err == nil && !result.Applied {
		return notApplied(l.key, ErrLeaseLost)
	}
	return err
}

// freshen renews a grant that was slow to arrive, and may be all but over. The
// renewal may be as slow, so it goes on until one comes back with time left.
func (l *Lease) freshen(ctx context.Context) (held bool, err error) {
	held = true
	for due := l.untilRenewal() <= 0; held && due; due = time.Until(l.Deadline()) <= 0 {
		held, err = l.renew(ctx)
	}
	return held, err
}

func (l *Lease) renew(ctx context.Context) (held bool, err error) {
	start := time.Now()
	call := command(once, "LEASE.RENEW", l.key).number(int64(l.token)).number(millis(l.ttl))
	result, err := do(ctx, l.client, call, decodeResult)
	if result.Applied {
		l.mu.Lock()
		l.since = start
		l.mu.Unlock()
	}
	return result.Applied, err
}

// keep renews the lease until it ends. No step outlasts the deadline.
func (l *Lease) keep() {
	for l.Err() == nil {
		ctx, cancel := context.WithDeadline(l.life, l.Deadline())
		l.renewWhenDue(ctx)
		cancel()
	}
}

func (l *Lease) renewWhenDue(ctx context.Context) {
	// The least pause keeps a renewal that fails at once from spinning.
	if l.client.pause(ctx, max(l.untilRenewal(), MinLease/earlyLoss)) != nil {
		return
	}
	held, err := l.renew(ctx)
	if err == nil && !held || errors.Is(err, ErrWrongType) {
		l.end(fmt.Errorf("%w: it was deleted or has expired", ErrLeaseLost))
	}
}
