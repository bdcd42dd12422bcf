package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/routing"
)

const briefSilence = 8 * time.Millisecond

func TestFirstAttemptStaysInTheRace(t *testing.T) {
	for _, toHedge := range []string{freeze, hangUp, "-TRYAGAIN x", "-CLUSTERDOWN x"} {
		hedged := make(chan struct{})
		noteHedge := sync.OnceFunc(func() { close(hedged) })
		f := startFakes(t, 2, func(r request) string {
			if r.node == 1 {
				noteHedge()
				return toHedge
			}
			<-hedged
			return added
		})
		count, err := f.dial(t, Config{Silence: briefSilence}).Add(t.Context(), "k", 1)
		requests := f.requests()
		if err != nil || count.Number != 42 || requests[0].id != requests[1].id || f.count("REG.RESOLVE") > 0 {
			t.Errorf("with %q to the hedge: %v, %v after %v", toHedge, count, err, requests)
		}
	}
}

func TestUnansweredHedgeLeavesAWriteInDoubt(t *testing.T) {
	hedged := make(chan struct{})
	noteHedge := sync.OnceFunc(func() { close(hedged) })
	f := startFakes(t, 2, func(r request) string {
		if r.node == 1 {
			noteHedge()
			return freeze
		}
		<-hedged
		return "-NOPERM x"
	})
	if _, err := f.dial(t, Config{Silence: briefSilence}).Add(t.Context(), "k", 1); !errors.Is(err, ErrUnknown) {
		t.Errorf("got %v", err)
	}
}

// The watchdog's timer never fires here: the test makes its checks.
func TestHedgesAreFewUntilOneIsAnswered(t *testing.T) {
	const callers, budget = 200, 16
	answer := make(chan struct{})
	f := startFakes(t, 2, func(r request) string {
		if r.node == 0 {
			return freeze
		}
		<-answer
		return added
	})
	c := f.dial(t, Config{Silence: time.Hour, NoDatagrams: true}) // No question for a ticket takes from the budget.
	stuck, other := c.routes.Load().inUse[0].connect(), c.routes.Load().inUse[1].connect()
	waiting := func(on *conn, sent func(*call) bool) (n int) {
		on.mu.Lock()
		defer on.mu.Unlock()
		for place := range on.places {
			if *place != nil && sent(*place) {
				n++
			}
		}
		return n
	}
	all, hedged := func(c *call) bool { return c.key == "k" }, func(c *call) bool { return c.overdue }
	var done sync.WaitGroup
	for range callers {
		done.Go(func() {
			if _, err := c.Add(t.Context(), "k", 1); err != nil {
				t.Error(err)
			}
		})
	}
	eventually(t, "all calls wait", func() bool { return waiting(stuck, all) == callers })
	stuck.mu.Lock()
	stuck.endSilence()
	stuck.watchdog.quiet = time.Hour
	stuck.node.lost()
	stuck.hedge()
	stuck.mu.Unlock()
	// An empty budget lets a probe through.
	if got := waiting(stuck, hedged); got < budget || got > 2*budget {
		t.Errorf("%d calls were hedged", got)
	}
	eventually(t, "the hedges are sent", func() bool { return waiting(other, all) == waiting(stuck, hedged) })
	close(answer)
	done.Wait()
}

func TestQuietConnectionBehindABalancerIsReplaced(t *testing.T) {
	var attempts atomic.Int32
	f := startFakes(t, 1, func(request) string {
		if attempts.Add(1) <= 2 {
			return freeze
		}
		return added
	})

	c := f.dial(t, Config{NoDiscovery: true, Silence: briefSilence})
	first := c.routes.Load().nodes[0].connect()
	_, err := c.Add(t.Context(), "k", 1)
	must(t, err)
	if got := story(f.requests()[:3]); got != "A A A" || !errors.Is(context.Cause(first.life), errRetired) {
		t.Errorf("attempts were %q, and the first connection ended with %v", got, context.Cause(first.life))
	}
}

func TestAReplacedConnectionThatAnswersFirstStaysInUse(t *testing.T) {
	replaced := make(chan struct{})
	f := startFakes(t, 1, func(request) string { <-replaced; return added })
	c := f.dial(t, Config{NoDiscovery: true, Silence: briefSilence})
	n := c.routes.Load().nodes[0]
	first := n.connect()
	f.setCluster(0, freeze) // No other connection is ever greeted.
	failed := make(chan error)
	go func() { _, err := c.Add(t.Context(), "k", 1); failed <- err }()
	eventually(t, "the connection is replaced", func() bool { return n.shared.Load() != first })
	close(replaced)
	must(t, <-failed)
	_, err := c.Add(t.Context(), "k", 1)
	must(t, err)
}

func TestAReplacementThatWasNeverUsedLeavesTheCatalogValid(t *testing.T) {
	c := startFakes(t, 1, inTurn(added)).dial(t, Config{NoDiscovery: true})
	spare := newConn(c.routes.Load().nodes[0], true)
	eventually(t, "it is greeted", spare.greeted.Load)
	spare.mu.Lock()
	spare.startWatchdog()
	spare.watchdog.replaced = true
	spare.mu.Unlock()
	eventually(t, "it has ended", func() bool {
		spare.check()
		spare.mu.Lock()
		defer spare.mu.Unlock()
		return spare.failure != nil
	})
	if got := c.catalogs.partings.Load(); got != 0 {
		t.Errorf("%d partings were counted", got)
	}
}

func TestRepliesReachTheirCallersAmongHedges(t *testing.T) {
	var served atomic.Int32
	f := startFakes(t, 3, func(r request) string {
		if served.Add(1)%200 == 0 {
			time.Sleep(3 * briefSilence)
		}
		return array(integer(1), bulk(r.args[1]))
	})
	c := f.dial(t, Config{Silence: time.Millisecond})
	parallel(32, func(caller int) {
		for i := range 100 {
			key := string(rune('A'+caller)) + integer(i)
			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(i*i)*5*time.Microsecond)
			value, err := c.Get(ctx, key)
			cancel()
			if err == nil && string(value.Data) != key || err != nil && !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("Get(%s) = %q, %v", key, value.Data, err)
			}
		}
	})
}

func TestSharedContextEndsItsOwnCallsOnly(t *testing.T) {
	release := make(chan struct{})
	f := startFakes(t, 1, func(request) string { <-release; return added })
	c := f.dial(t, Config{NoDiscovery: true}) // No question of the client's own joins the calls.
	on, ended := c.routes.Load().nodes[0].connect(), make(chan error)
	start := func(ctx context.Context, calls, total int) {
		for range calls {
			go func() { _, err := c.Add(ctx, "k", 1); ended <- err }()
		}
		eventually(t, "the calls are sent", func() bool {
			on.mu.Lock()
			defer on.mu.Unlock()
			return on.sent.Len() == total
		})
	}
	shared, cancel := context.WithCancel(t.Context())
	start(shared, 2*sharedAfter, 2*sharedAfter)
	start(context.Background(), 1, 2*sharedAfter+1)
	start(t.Context(), 1, 2*sharedAfter+2)
	cancel()
	for range 2 * sharedAfter {
		if err := <-ended; !errors.Is(err, context.Canceled) || !errors.Is(err, ErrUnknown) {
			t.Fatalf("got %v", err)
		}
	}
	close(release)
	must(t, errors.Join(<-ended, <-ended))
}

func TestAnotherCommandDoesNotEndAHold(t *testing.T) {
	c := startFakes(t, 1, func(request) string { return freeze }).dial(t, Config{NoDiscovery: true})
	on, held := c.routes.Load().nodes[0].connect(), getCall("k")
	held.hold = time.Minute
	on.submit(held)
	on.submit(getCall("k"))
	eventually(t, "both are sent within the hold", func() bool {
		on.mu.Lock()
		defer on.mu.Unlock()
		return on.sent.Len() == 2 && on.watchdog.hold == held.hold
	})
}

// The watchdog's timer never fires here, and the call's age is set by the test.
func TestALargeWriteGoesApartOnlyAfterALongSilence(t *testing.T) {
	for age, wantApart := range map[time.Duration]bool{-time.Hour: false, routing.LongestPatience: true} {
		f := startFakes(t, 1, inTurn("+OK"))
		c := f.dial(t, Config{NoDiscovery: true, RetryFor: time.Hour})
		op := c.newOperation(command(plain, "SET", "k").data(make([]byte, largeUpload)), time.Since(c.born)-age)
		op.silences = 1
		op.attemptByTCP(t.Context())
		must(t, op.failure)
		f.mu.Lock()
		if apart := f.conns > 1; apart != wantApart || op.mayHedge == wantApart {
			t.Errorf("at an age of %v: apart is %v, and a hedge %v", age, apart, op.mayHedge)
		}
		f.mu.Unlock()
	}
}
