package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/moment"
	"github.com/regrid/regrid/internal/tenure"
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
	if requests := f.requests(); len(requests) < 4 || requests[3].args[2] != "9" {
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
	if over := lease.Deadline().Sub((<-arrivals).Add(ttl - ttl/10)); over > 0 {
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
	lease := &Lease{hold: tenure.Granted(nil, 1, time.Millisecond, moment.Now())} // with no timer running
	time.Sleep(time.Millisecond)
	lease.life, lease.end = context.WithCancelCause(t.Context())
	if !errors.Is(lease.Err(), ErrLeaseLost) {
		t.Errorf("got %v", lease.Err())
	}
}

func TestAGrantInDoubtCanBeFinishedWithItsID(t *testing.T) {
	for renewal, want := range map[string]error{integers(1, 10): nil, integers(0, 0): ErrLeaseLost} {
		f := startFakes(t, 1, inTurn(granted, renewal))
		lease, err := f.dial(t, Config{}).TryAcquire(t.Context(), "k", "me", time.Hour, WithID("mine:1"))
		// The grant may be old, so only a renewal starts the stopwatch.
		if sent := f.requests(); !errors.Is(err, want) || err == nil && lease.Token() != 9 || len(sent) != 2 || sent[0].id != "mine:1" {
			t.Errorf("got %v after %v", err, sent)
		}
	}
}

func TestAGrantThatCannotBeRenewedIsReleased(t *testing.T) {
	answers := inTurn(granted, "-OOM x", integers(1, 10))
	f := startFakes(t, 1, func(r request) string { time.Sleep(MinLease / 2); return answers(r) })
	if _, err := f.dial(t, Config{}).TryAcquire(t.Context(), "k", "me", MinLease); !errors.Is(err, ErrNotApplied) {
		t.Errorf("got %v", err)
	}
	eventually(t, "it is released", func() bool { return f.count("LEASE.RELEASE") == 1 })
}

func refusedInLine(version int, ticket string) string {
	return array(integer(0), integer(version), bulk("other"), bulk(ticket), integer(1))
}

func onlyFor(name string, script, rest func(request) string) func(request) string {
	return func(r request) string {
		if r.args[0] == name {
			return script(r)
		}
		return rest(r)
	}
}

func TestCloseLetsWaitersLeaveTheLine(t *testing.T) {
	held := onSubscribe(func(r request) string { return subscribed(r.args[1], "5 other") })
	f := startFakes(t, 1, onlyFor("LEASE.ACQUIRE", inTurn(refusedInLine(5, "a ticket")), onlyFor("LEASE.RELEASE", inTurn(integers(1, 5)), held)))
	c, failed := f.dial(t, Config{}), make(chan error)
	go func() { _, err := c.Acquire(t.Context(), "k", "me", time.Hour); failed <- err }()
	eventually(t, "it waits", func() bool { return f.count("SUBSCRIBE") == 1 })
	began := time.Now()
	c.Close()
	if f.count("LEASE.RELEASE") != 1 && time.Since(began) < closePatience {
		t.Errorf("sent %v", f.requests())
	}
	if err := <-failed; !errors.Is(err, ErrClosed) || !errors.Is(err, ErrNotApplied) {
		t.Errorf("got %v", err)
	}
}

func TestAWaiterSendsItsLatestTicketAndNothingAfterItsGrant(t *testing.T) {
	f := startFakes(t, 1, inTurn(refusedInLine(0, "first"), refusedInLine(0, "second"), array(integer(1), integer(9), bulk("me"), bulk(""), integer(0))))
	c := f.dial(t, Config{})
	lease, err := c.Acquire(t.Context(), "k", "me", time.Hour)
	must(t, err)
	c.Close()
	if sent := f.requests(); lease.Token() != 9 || len(sent) != 3 || sent[0].args[5] != "" || sent[1].args[5] != "first" || sent[2].args[5] != "second" {
		t.Errorf("sent %v", sent)
	}
}
