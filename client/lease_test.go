package client

import (
	"context"
	"errors"
	"testing"
	"time"
)

var granted = array(integer(1), integer(9), bulk("me"))

func TestLeaseRenewsWithItsTokenUntilRefused(t *testing.T) {
	f := startFakes(t, 1, inTurn(granted, integers(1, 10), integers(1, 11), integers(0, 0)))
	lease, err := f.dial(t, Config{}).TryAcquire(t.Context(), "k", "me", 3*time.Second)
	must(t, err)
	<-lease.Done()
	if !errors.Is(lease.Err(), ErrLeaseLost) || !errors.Is(context.Cause(lease.Context()), ErrLeaseLost) || lease.Token() != 9 {
		t.Errorf("token %d: %v", lease.Token(), lease.Err())
	}
	if requests := f.requests(); len(requests) != 4 || requests[3].args[2] != "9" {
		t.Errorf("sent %v", requests)
	}
}

func TestLeaseCountsFromBeforeTheFirstAttempt(t *testing.T) {
	arrivals, answers := make(chan time.Time, 10), inTurn(hangUp, granted, freeze)
	f := startFakes(t, 2, func(r request) string {
		arrivals <- time.Now()
		time.Sleep(150 * time.Millisecond)
		return answers(r)
	})
	const ttl = 3 * time.Second
	lease, err := f.dial(t, Config{}).TryAcquire(t.Context(), "k", "me", ttl)
	must(t, err)
	if over := lease.Deadline().Sub((<-arrivals).Add(ttl - ttl/earlyLoss)); over > 0 {
		t.Errorf("the deadline is %v too late", over)
	}
	<-lease.Done() // though the renewal never returns
	if !errors.Is(lease.Err(), ErrLeaseLost) {
		t.Errorf("got %v", lease.Err())
	}
}

func TestGrantThatExpiredOnItsWayIsNotHandedOut(t *testing.T) {
	answers := inTurn(granted, integers(0, 0), array(integer(0), integer(12), bulk("other")))
	f := startFakes(t, 1, func(r request) string { time.Sleep(MinLease); return answers(r) })
	_, err := f.dial(t, Config{}).TryAcquire(t.Context(), "k", "me", MinLease)
	if held, ok := errors.AsType[*HeldError](err); !ok || held.Holder != "other" || !errors.Is(err, ErrLeaseHeld) {
		t.Errorf("got %v", err)
	}
}

func TestRenewalThatExpiredOnItsWayIsNotHandedOut(t *testing.T) {
	answers := inTurn(granted, integers(1, 10), integers(0, 0), array(integer(0), integer(12), bulk("other")))
	f := startFakes(t, 1, func(r request) string { time.Sleep(MinLease); return answers(r) })
	if _, err := f.dial(t, Config{}).TryAcquire(t.Context(), "k", "me", MinLease); !errors.Is(err, ErrLeaseHeld) {
		t.Errorf("got %v", err)
	}
}

func TestErrReadsTheClock(t *testing.T) {
	lease := &Lease{ttl: time.Second, since: time.Now().Add(-time.Second)} // with no timer running
	lease.life, lease.end = context.WithCancelCause(t.Context())
	if !errors.Is(lease.Err(), ErrLeaseLost) {
		t.Errorf("got %v", lease.Err())
	}
}
