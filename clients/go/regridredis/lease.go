package regridredis

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/moment"
)

// ErrLeaseLost means that a lease ended before the work that it guarded.
var ErrLeaseLost = errors.New("regridredis: the lease ended before its work")

// glance is the longest time between looks at a stopwatch, since timers stand still while the machine is suspended.
const glance = 250 * time.Millisecond

// Acquire returns nil, and no error, if the lease is held. It is the caller's to renew and release.
func (r Registers) Acquire(ctx context.Context, key, holder string, ttl time.Duration) (*Lease, error) {
	asked := moment.Now()
	result, err := r.write(ctx, "LEASE.ACQUIRE", key, holder, millis(ttl))
	if !result.Applied {
		return nil, err
	}
	return &Lease{Token: result.Version, registers: r, key: key, asked: asked, ttl: ttl}, nil
}

// WithLease waits in line for a lease, renews it during the work, and releases it. The work's
// context ends before anyone else can have the lease, and the error is then ErrLeaseLost.
// If it fails before the work, it leaves the line and releases any grant that was under way.
func (r Registers) WithLease(ctx context.Context, key, holder string, ttl time.Duration, work func(context.Context, *Lease) error) (err error) {
	lease, err := r.takeInTurn(ctx, key, holder, ttl)
	if err != nil {
		return err
	}
	guarded, end := context.WithCancelCause(ctx)
	go lease.keep(guarded, ttl, end)
	go func() { // It gives up a tenth early, since timers fire late.
		if lease.awaitRemaining(guarded, ttl/10) {
			end(ErrLeaseLost)
		}
	}()
	defer func() {
		end(nil)
		held := lease.Remaining() > 0 && !errors.Is(context.Cause(guarded), ErrLeaseLost)
		// After an error it expires by itself.
		if released, failure := lease.Release(context.WithoutCancel(ctx)); !held || !released && failure == nil {
			err = errors.Join(ErrLeaseLost, err)
		}
	}()
	return work(guarded, lease)
}

// keep renews three times within the ttl.
func (l *Lease) keep(ctx context.Context, ttl time.Duration, end context.CancelCauseFunc) {
	for l.awaitRemaining(ctx, ttl*2/3) {
		if held, err := l.Renew(ctx, ttl); !held && err == nil { // after an error, the stopwatch says when it is too late
			end(ErrLeaseLost)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// awaitRemaining returns true once no more than that remains, and false if ctx ends first.
func (l *Lease) awaitRemaining(ctx context.Context, remaining time.Duration) bool {
	for ctx.Err() == nil {
		left := l.Remaining() - remaining
		if left <= 0 {
			return true
		}
		select {
		case <-ctx.Done():
		case <-time.After(min(left, glance)):
		}
	}
	return false
}

// Lease is a granted lease. Its stopwatch starts before each request, so it runs out
// before the cluster's does. It is safe for concurrent use.
type Lease struct {
	// Token is the fencing token, to pass to whatever the lease protects.
	Token     int64
	registers Registers
	key       string

	mu sync.Mutex
	// The cluster keeps it for ttl from when that was asked for.
	asked moment.Moment
	ttl   time.Duration
	ended bool
}

// Remaining returns how long the lease is surely still held, unless someone deletes its key.
func (l *Lease) Remaining() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ended {
		return 0
	}
	return max(l.ttl-l.asked.Age(), 0)
}

// Renew reports false if the lease is lost.
func (l *Lease) Renew(ctx context.Context, ttl time.Duration) (bool, error) {
	asked := moment.Now()
	result, err := l.registers.write(ctx, "LEASE.RENEW", l.key, l.Token, millis(ttl))
	if err != nil {
		return false, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ended = l.ended || !result.Applied
	if ttl-asked.Age() > l.ttl-l.asked.Age() {
		l.asked, l.ttl = asked, ttl
	}
	return result.Applied, nil
}

// Release reports false if the lease was already lost.
func (l *Lease) Release(ctx context.Context) (bool, error) {
	l.mu.Lock()
	l.ended = true
	l.mu.Unlock()
	result, err := l.registers.write(ctx, "LEASE.RELEASE", l.key, l.Token)
	return result.Applied, err
}
