package tenure

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/moment"
	"github.com/regrid/regrid/internal/wait"
)

const (
	// renewals is the number of renewals within a lease's term.
	renewals = 3
	// earlyLoss is the share of its term by which a lease is given up early,
	// since timers fire late and the holder needs a moment to stop.
	earlyLoss = 10
	// maxFreshenings bounds the renewals of grants that came too late, which may be too late in turn.
	maxFreshenings = 3
	// glance is the longest time between looks at the stopwatch, since timers stand still while the machine is suspended.
	glance = 250 * time.Millisecond
	// failurePause keeps a renewal that fails at once from spinning.
	failurePause = 10 * time.Millisecond
)

// Hold is a granted lease. Its stopwatch starts before each request, so it runs out before the cluster's does. It is safe for concurrent use.
type Hold struct {
	Token uint64
	calls Calls
	// term is the time of the grant, and of Keep's renewals.
	term time.Duration

	mu sync.Mutex
	// The cluster keeps it for so long from when that was asked for.
	asked moment.Moment
	lasts time.Duration
	ended bool
}

// Granted takes the moment just before the request was first sent.
func Granted(calls Calls, token uint64, term time.Duration, asked moment.Moment) *Hold {
	return &Hold{Token: token, calls: calls, term: term, asked: asked, lasts: term}
}

// Remaining returns how long the lease is surely still held, unless someone deletes its key.
func (h *Hold) Remaining() time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.ended {
		return 0
	}
	return max(h.lasts-h.asked.Age(), 0)
}

// UntilLoss returns the time after which the holder must stop, unless the lease is renewed.
func (h *Hold) UntilLoss() time.Duration { return h.Remaining() - h.term/earlyLoss }

func (h *Hold) untilRenewal() time.Duration { return h.Remaining() - (h.term - h.term/renewals) }

// Renew reports false if the lease is lost.
func (h *Hold) Renew(ctx context.Context, ttl time.Duration) (bool, error) {
	return h.renew(ctx, ttl, false)
}

func (h *Hold) renew(ctx context.Context, ttl time.Duration, pressing bool) (bool, error) {
	asked := moment.Now()
	held, err := h.calls.Renew(ctx, h.Token, ttl, pressing)
	if err != nil {
		return false, err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.ended = h.ended || !held
	if ttl-asked.Age() > h.lasts-h.asked.Age() {
		h.asked, h.lasts = asked, ttl
	}
	return held, nil
}

// Release reports false if the lease was already lost.
func (h *Hold) Release(ctx context.Context) (bool, error) {
	h.mu.Lock()
	h.ended = true
	h.mu.Unlock()
	return h.calls.Release(ctx, strconv.FormatUint(h.Token, 10))
}

// Check fails with ErrLost once the holder must stop.
func (h *Hold) Check() error {
	if h.UntilLoss() <= 0 {
		return fmt.Errorf("%w: not renewed in time", ErrLost)
	}
	return nil
}

// Keep renews the lease until life ends. If the lease is lost first, it calls lose, which must end life.
func (h *Hold) Keep(life context.Context, lose func(error)) {
	var renewing chan struct{}
	for life.Err() == nil {
		next := min(h.UntilLoss(), glance)
		switch left, err := h.untilRenewal(), h.Check(); {
		case err != nil:
			lose(err)
		case renewing != nil:
		case left > 0:
			next = min(next, left)
		default:
			renewing = make(chan struct{})
			go h.renewOrLose(life, lose, renewing)
		}
		select {
		case <-renewing:
			renewing = nil
		case <-time.After(next):
		case <-life.Done():
		}
	}
}

func (h *Hold) renewOrLose(life context.Context, lose func(error), done chan<- struct{}) {
	defer close(done)
	switch held, err := h.renewInTime(life); {
	case err == nil && !held || h.calls.Code(err) == "WRONGTYPE":
		lose(fmt.Errorf("%w: it was deleted or has expired", ErrLost))
	case err != nil:
		wait.For(life, failurePause)
	}
}

// renewInTime sends a pressing renewal beside one that is late. In a flood, datagrams wait behind all of their user's,
// and a light connection does not. And one connection may be held up where another is not.
func (h *Hold) renewInTime(ctx context.Context) (bool, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	type outcome struct {
		held bool
		err  error
	}
	outcomes := make(chan outcome, 2)
	try := func(pressing bool) {
		held, err := h.renew(ctx, h.term, pressing)
		outcomes <- outcome{held, err}
	}
	go try(false)
	select {
	case o := <-outcomes:
		return o.held, o.err
	case <-time.After(h.term / (2 * renewals)):
	}
	go try(true)
	o := <-outcomes
	if o.err != nil {
		o = <-outcomes
	}
	return o.held, o.err
}

// Allowance is one caller's for late grants, during which nobody else can have the lease.
type Allowance struct {
	// Until, unless zero, is when it stops at the latest.
	Until    time.Time
	renewals int
}

// Freshen renews a grant that was slow to arrive, or is of unknown age, and may be all but
// over. The renewal may be as slow, so it goes on until one comes back with time left.
func (a *Allowance) Freshen(ctx context.Context, h *Hold, unknownAge bool) (held bool, err error) {
	held = true
	for due := unknownAge || h.untilRenewal() <= 0; held && due; due = h.UntilLoss() <= 0 {
		overtime := a.renewals > 0 && !a.Until.IsZero() && time.Now().After(a.Until)
		if a.renewals++; a.renewals > maxFreshenings || overtime {
			return false, fmt.Errorf("%w: replies take too long for a lease of %v", ErrLost, h.term)
		}
		held, err = h.Renew(ctx, h.term)
	}
	return held, err
}
