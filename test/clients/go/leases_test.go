package clients

import (
	"context"
	"crypto/rand"
	"os"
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
