package regridredis

import (
	"context"
	"errors"
	"time"

	"github.com/regrid/regrid/internal/moment"
	"github.com/regrid/regrid/internal/tenure"
)

// ErrLeaseLost means that a lease ended before the work that it guarded.
var ErrLeaseLost = tenure.ErrLost

// errNoGrant stands for an UNKNOWN, by whose id the caller could get the token of a lease that is being released.
var errNoGrant = errors.New("regridredis: no node confirmed the lease")

// tidyPatience is for how long a waiter keeps its caller while it cleans up.
const tidyPatience = time.Second

// Acquire returns nil, and no error, if the lease is held. It is the caller's to renew and release.
func (r Registers) Acquire(ctx context.Context, key, holder string, ttl time.Duration) (*Lease, error) {
	asked := moment.Now()
	result, err := r.write(ctx, "LEASE.ACQUIRE", key, holder, millis(ttl))
	if !result.Applied {
		return nil, err
	}
	return &Lease{result.Version, tenure.Granted(leaseCalls{r, key, holder, ttl, new(apart)}, uint64(result.Version), ttl, asked)}, nil
}

// WithLease waits in line for a lease, renews it during the work, and releases it. The work's
// context ends before anyone else can have the lease, and the error is then ErrLeaseLost.
// If it fails before the work, it leaves the line and releases any grant that was under way.
func (r Registers) WithLease(ctx context.Context, key, holder string, ttl time.Duration, work func(context.Context, *Lease) error) (err error) {
	calls := leaseCalls{r, key, holder, ttl, new(apart)}
	defer calls.apart.close()
	lease, err := takeInTurn(ctx, calls)
	if err != nil {
		return err
	}
	guarded, end := context.WithCancelCause(ctx)
	go lease.hold.Keep(guarded, end)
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

func takeInTurn(ctx context.Context, calls leaseCalls) (*Lease, error) {
	w := &tenure.Waiter{Calls: calls, Term: calls.ttl}
	hold, err := w.Await(ctx)
	tidied := make(chan struct{})
	go func() {
		defer close(tidied)
		w.Withdraw(context.WithoutCancel(ctx))
	}()
	if err == nil {
		return &Lease{int64(hold.Token), hold}, nil
	}
	select {
	case <-tidied:
	case <-time.After(tidyPatience):
	}
	if _, inDoubt := UnknownID(err); inDoubt {
		err = errNoGrant
	}
	return nil, err
}

// Lease is a granted lease. Its stopwatch starts before each request, so it runs out
// before the cluster's does. It is safe for concurrent use.
type Lease struct {
	// Token is the fencing token, to pass to whatever the lease protects.
	Token int64
	hold  *tenure.Hold
}

// Remaining returns how long the lease is surely still held, unless someone deletes its key.
func (l *Lease) Remaining() time.Duration { return l.hold.Remaining() }

// Renew reports false if the lease is lost.
func (l *Lease) Renew(ctx context.Context, ttl time.Duration) (bool, error) {
	return l.hold.Renew(ctx, ttl)
}

// Release reports false if the lease was already lost.
func (l *Lease) Release(ctx context.Context) (bool, error) { return l.hold.Release(ctx) }
