package clients

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/regrid/regrid/clients/go/regridredis"
)

// This file tests what ../suite cannot see of the package's leases, waits and subscribers.

func wrapped(t *testing.T, timeout time.Duration) *redis.Client {
	c := regridredis.New(redis.NewClient, &redis.Options{Addr: "127.0.0.1:" + os.Getenv("OPEN_PORT"), ReadTimeout: timeout})
	t.Cleanup(func() { c.Close() })
	return c
}

func TestLeaseRunsOutWhileTheMachineIsSuspended(t *testing.T) {
	const ttl = 200 * time.Millisecond
	lease, err := regridredis.Registers{Client: wrapped(t, time.Minute)}.Acquire(t.Context(), rand.Text(), "me", ttl)
	must(t, err)
	time.Sleep(ttl)
	synctest.Test(t, func(t *testing.T) { // in which Go's clock has not got so far
		if left := lease.Remaining(); left != 0 {
			t.Errorf("%v remains", left)
		}
	})
}

func TestABlockNeedsNoPooledConnection(t *testing.T) {
	// A renewal that waited for a sixth of the ttl would get a second try, in the pool of pipelines.
	const ttl, poolTimeout = 30 * time.Second, 4 * time.Second
	addr := "127.0.0.1:" + os.Getenv("OPEN_PORT")
	for name, c := range map[string]redis.UniversalClient{
		"plain":   regridredis.New(redis.NewClient, &redis.Options{Addr: addr, PoolSize: 1, PoolTimeout: poolTimeout, MaxRetries: -1, ReadTimeout: time.Minute}),
		"cluster": regridredis.New(redis.NewClusterClient, &redis.ClusterOptions{Addrs: []string{addr}, PoolSize: 1, PoolTimeout: poolTimeout, MaxRedirects: -1, ReadTimeout: time.Minute}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			defer c.Close()
			key, taken, over := rand.Text(), make(chan struct{}), make(chan struct{})
			defer close(over)
			takeTheConnection := func(*redis.Tx) error { close(taken); <-over; return nil }
			must(t, regridredis.Registers{Client: c}.WithLease(t.Context(), key, "me", ttl, func(ctx context.Context, lease *regridredis.Lease) error {
				go func() { _ = c.Watch(ctx, takeTheConnection, key) }()
				<-taken
				for least, left := ttl, lease.Remaining(); left <= least && ctx.Err() == nil; least, left = left, lease.Remaining() {
					time.Sleep(10 * time.Millisecond)
				}
				return nil
			}))
			if left, err := wrapped(t, time.Minute).Exists(t.Context(), key).Result(); left != 0 || err != nil {
				t.Errorf("the lease was not released: %v", err)
			}
		})
	}
}

// tenant is a hook that replaces each command on a lease by one on a key with its prefix.
type tenant string

func (tenant) DialHook(next redis.DialHook) redis.DialHook { return next }

func (tenant) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return next
}

func (prefix tenant) ProcessHook(next redis.ProcessHook) redis.ProcessHook {
	return func(ctx context.Context, cmd redis.Cmder) error {
		original, _ := cmd.(*redis.SliceCmd)
		if !strings.HasPrefix(cmd.Name(), "lease.") {
			return next(ctx, cmd)
		}
		args := slices.Clone(cmd.Args())
		args[1] = string(prefix) + args[1].(string)
		own := redis.NewSliceCmd(ctx, args...)
		err := next(ctx, own)
		original.SetVal(own.Val())
		return err
	}
}

// The second hook is added after a block, and so behind the package's.
func TestABlocksRenewalsPassTheProgramsHooks(t *testing.T) {
	t.Parallel()
	c, key := wrapped(t, time.Minute), rand.Text()
	for _, prefix := range []tenant{"first:", "second:"} {
		c.AddHook(prefix)
		must(t, regridredis.Registers{Client: c}.WithLease(t.Context(), key, "me", time.Minute, func(ctx context.Context, lease *regridredis.Lease) error {
			_, err := lease.Renew(ctx, time.Minute)
			return err
		}))
	}
}

// breaker is a Limiter that fails its test at any failure.
type breaker struct{ t *testing.T }

func (breaker) Allow() error { return nil }

func (b breaker) ReportResult(err error) {
	if err != nil {
		b.t.Errorf("the limiter was told %v", err)
	}
}

func TestARenewalReportsNoFailureToTheLimiter(t *testing.T) {
	t.Parallel()
	c := regridredis.New(redis.NewClient, &redis.Options{Addr: addr("OPEN_PORT"), ReadTimeout: time.Minute, Limiter: breaker{t}})
	defer c.Close()
	must(t, regridredis.Registers{Client: c}.WithLease(t.Context(), rand.Text(), "me", time.Minute, func(ctx context.Context, lease *regridredis.Lease) error {
		_, err := lease.Renew(ctx, time.Minute)
		return err
	}))
}

func TestAClosedClientRenewsNothing(t *testing.T) {
	t.Parallel()
	c := wrapped(t, time.Minute)
	must(t, regridredis.Registers{Client: c}.WithLease(t.Context(), rand.Text(), "me", time.Minute, func(ctx context.Context, lease *regridredis.Lease) error {
		_, err := lease.Renew(ctx, time.Minute)
		must(t, errors.Join(err, c.Close()))
		if _, err := lease.Renew(ctx, time.Minute); !errors.Is(err, redis.ErrClosed) {
			t.Errorf("a renewal gave %v", err)
		}
		return nil
	}))
}

func TestAHealthCheckFetchesNothingForAReaderThatIsStuck(t *testing.T) {
	t.Parallel()
	c, key := wrapped(t, time.Minute), rand.Text()
	stuck, witness := c.Subscribe(t.Context(), key), c.Subscribe(t.Context(), key)
	defer stuck.Close()
	defer witness.Close()
	reach := func(subscription *redis.PubSub, value string) (others int) {
		must(t, c.Set(t.Context(), key, value, 0).Err())
		for ; ; others++ {
			message, err := subscription.ReceiveMessage(t.Context())
			if must(t, err); strings.HasSuffix(message.Payload, " "+value) {
				return others
			}
		}
	}
	reach(stuck, "first")
	const checks = 40
	for i := range checks {
		reach(witness, strconv.Itoa(i))
		must(t, stuck.Ping(t.Context()))
		time.Sleep(5 * time.Millisecond)
	}
	if old := reach(stuck, "last"); old > checks/2 {
		t.Errorf("%d old states were kept", old)
	}
}

// A busy machine may make any one read outlast so short a timeout.
func TestWaitOutlastsTheReadTimeout(t *testing.T) {
	const timeout = 300 * time.Millisecond
	registers, key := regridredis.Registers{Client: wrapped(t, timeout)}, rand.Text()
	for began := time.Now(); ; {
		ctx, cancel := context.WithTimeout(t.Context(), 3*timeout)
		_, err := registers.Wait(ctx, key, 0)
		ended := ctx.Err() != nil
		if cancel(); ended {
			return
		} else if time.Since(began) > 30*time.Second {
			t.Fatal(err)
		}
	}
}

func TestThePresentStateFollowsASecondConfirmation(t *testing.T) {
	ctx, c, key := t.Context(), wrapped(t, time.Minute), rand.Text()
	sub := c.Subscribe(ctx, key)
	defer sub.Close()
	_, err := sub.ReceiveMessage(ctx)
	must(t, err)
	for value := range 4 {
		must(t, c.Set(ctx, key, value, 0).Err())
		time.Sleep(50 * time.Millisecond) // so that each makes a message
	}
	must(t, sub.Subscribe(ctx, key))
	for confirmed := false; !confirmed; {
		got, err := sub.Receive(ctx)
		must(t, err)
		_, confirmed = got.(*redis.Subscription)
	}
	if message, err := sub.ReceiveMessage(ctx); err != nil || !strings.HasSuffix(message.Payload, " 3") {
		t.Errorf("got %v, %v", message, err)
	}
}
