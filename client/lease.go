package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/moment"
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
	// maxFreshenings bounds the renewals of grants that came too late, which may be too late in turn.
	maxFreshenings = 3
	// glance is the longest time between looks at the stopwatch, since timers stand still while the machine is suspended.
	glance = 250 * time.Millisecond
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
// matters, write with IfLease, or send the Token along and have the receiver
// refuse one below the highest that it has seen.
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
	since moment.Moment
}

// TryAcquire takes a lease, or fails with ErrLeaseHeld. holder is what others
// are told. ttl is how long the key stays taken if this process dies. ctx bounds
// only the acquiring. It takes WithID, which gives the lease of a call that ended in
// ErrUnknown, or ErrLeaseLost if that is over by now.
//
// A grant that comes too late to use is released, and counts as not applied. If that
// keeps happening, as when ttl is too short for the network, the cause is ErrLeaseLost.
func (c *Client) TryAcquire(ctx context.Context, key, holder string, ttl time.Duration, options ...Option) (*Lease, error) {
	r := leaseRequest{c, key, holder, ttl}
	return r.take(ctx, func() (grant, error) { return r.send(ctx, r.command().withIDOnly(options)) })
}

// leaseRequest is what a caller wants of a lease.
type leaseRequest struct {
	client      *Client
	key, holder string
	ttl         time.Duration
}

func (r leaseRequest) command() *call {
	return command(once, "LEASE.ACQUIRE", r.key).word(r.holder).number(millis(r.ttl))
}

func (r leaseRequest) send(ctx context.Context, call *call) (grant, error) {
	givenID := string(call.id)
	g, err := do(ctx, r.client, call, decodeGrant)
	g.givenID = givenID
	return g, err
}

// take asks until it is refused, or has a grant with time left.
func (r leaseRequest) take(ctx context.Context, ask func() (grant, error)) (*Lease, error) {
	c, key := r.client, r.key
	if r.ttl < MinLease {
		return nil, notApplied(key, fmt.Errorf("%w: a lease of %v is under %v", ErrInvalid, r.ttl, MinLease))
	}
	for f := (freshening{until: time.Now().Add(c.config.RetryFor)}); ; {
		l := &Lease{client: c, key: key, ttl: r.ttl, since: moment.Now()}
		g, err := ask()
		if err != nil {
			return nil, err
		}
		if !g.Applied {
			return nil, notApplied(key, &HeldError{Holder: g.holder, Version: g.Version})
		}
		l.token = g.Version
		switch held, err := f.freshen(ctx, l, g.givenID != ""); {
		case held:
			l.life, l.end = context.WithCancelCause(c.life)
			go l.keep()
			return l, nil
		case err != nil && g.givenID != "":
			return nil, &Error{Key: key, Outcome: ErrUnknown, ID: g.givenID, Cause: causeOf(err)}
		case err != nil:
			c.errands.run(func() { _, _ = c.release(c.life, key, l.token) }) // or it expires
			return nil, notApplied(key, causeOf(err))
		case g.givenID != "":
			return nil, notApplied(key, ErrLeaseLost)
		}
	}
}

// grant is the answer to a request for a lease.
type grant struct {
	Result
	holder string
	// givenID is the request's, if that was the caller's own.
	givenID string
	// These are for a waiter that stands in line.
	ticket string
	pause  time.Duration
}

func decodeGrant(v resp.Value) (g grant, ok bool) {
	if shaped(v, 5, 2) {
		g.ticket, g.pause = string(v.Elems[3].Bytes), time.Duration(v.Elems[4].Int)*time.Millisecond
	} else if !shaped(v, 3, 2) {
		return g, false
	}
	g.Result, g.holder = leadingResult(v), string(v.Elems[2].Bytes)
	return g, true
}

// Key is the lease's own, for IfLease and Bound.
func (l *Lease) Key() string { return l.key }

// Token is the fencing token: it is higher for each later grant of the key.
func (l *Lease) Token() uint64 { return l.token }

// Context ends when the lease is lost or released. Run the guarded work under
// it. Its cause is what Err returns.
func (l *Lease) Context() context.Context { return l.life }

// Done is closed when the lease is released, and before it could have been
// granted to anyone else unless somebody deletes it.
func (l *Lease) Done() <-chan struct{} { return l.life.Done() }

// Err is nil while the lease is held. It reads the clock, so it is right even
// just after a pause of the process or a suspend of its machine, when Done may not yet be closed.
func (l *Lease) Err() error {
	if l.untilLoss() <= 0 {
		l.end(fmt.Errorf("%w: not renewed in time", ErrLeaseLost))
	}
	return context.Cause(l.life)
}

// Deadline is the time at which the lease counts as lost, unless it is renewed.
func (l *Lease) Deadline() time.Time { return time.Now().Add(l.untilLoss()) }

func (l *Lease) untilLoss() time.Duration { return l.ttl - l.ttl/earlyLoss - l.age() }

func (l *Lease) untilRenewal() time.Duration { return l.ttl/renewals - l.age() }

func (l *Lease) age() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.since.Age()
}

// Release gives the lease up. It fails with ErrLeaseLost if the cluster no
// longer had it. After any other error the lease expires by itself.
func (l *Lease) Release(ctx context.Context) error {
	l.end(ErrLeaseReleased)
	result, err := l.client.release(ctx, l.key, l.token)
	if err == nil && !result.Applied {
		return notApplied(l.key, ErrLeaseLost)
	}
	return err
}

func (c *Client) release(ctx context.Context, key string, token uint64) (Result, error) {
	return do(ctx, c, command(once, "LEASE.RELEASE", key).number(int64(token)), decodeResult)
}

// freshening is one call's allowance for late grants, during which nobody else can have the lease.
type freshening struct {
	until    time.Time
	renewals int
}

// freshen renews a grant that was slow to arrive, or is of unknown age, and may be all but
// over. The renewal may be as slow, so it goes on until one comes back with time left.
func (f *freshening) freshen(ctx context.Context, l *Lease, unknownAge bool) (held bool, err error) {
	held = true
	for due := unknownAge || l.untilRenewal() <= 0; held && due; due = l.untilLoss() <= 0 {
		if f.renewals++; f.renewals > maxFreshenings || f.renewals > 1 && time.Now().After(f.until) {
			return false, fmt.Errorf("%w: replies take too long for a lease of %v", ErrLeaseLost, l.ttl)
		}
		held, err = l.renew(ctx)
	}
	return held, err
}

func (l *Lease) renew(ctx context.Context) (held bool, err error) {
	start := moment.Now()
	call := command(once, "LEASE.RENEW", l.key).number(int64(l.token)).number(millis(l.ttl))
	// In a flood, datagrams wait behind all of their user's, and a light connection does not.
	call.pressing = l.ttl / (2 * renewals)
	result, err := do(ctx, l.client, call, decodeResult)
	if result.Applied {
		l.mu.Lock()
		l.since = start
		l.mu.Unlock()
	}
	return result.Applied, err
}

// keep has the lease renewed, one renewal at a time, and ends it when its time is up.
func (l *Lease) keep() {
	var renewing chan struct{}
	for l.Err() == nil {
		next := min(l.untilLoss(), glance)
		switch left := l.untilRenewal(); {
		case renewing != nil:
		case left > 0:
			next = min(next, left)
		default:
			renewing = make(chan struct{})
			go l.renewOrEnd(renewing)
		}
		select {
		case <-renewing:
			renewing = nil
		case <-time.After(next):
		case <-l.life.Done():
		}
	}
}

func (l *Lease) renewOrEnd(done chan<- struct{}) {
	defer close(done)
	switch held, err := l.renew(l.life); {
	case err == nil && !held || errors.Is(err, ErrWrongType):
		l.end(fmt.Errorf("%w: it was deleted or has expired", ErrLeaseLost))
	case err != nil: // It may have failed at once, and must not spin.
		_ = l.client.pause(l.life, MinLease/earlyLoss)
	}
}
