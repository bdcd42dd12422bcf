// Package clients tests go-redis and libraries built on it. ../run.sh starts the
// clusters and runs it.
package clients

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bsm/redislock"
	"github.com/go-redis/redis_rate/v10"
	"github.com/go-redsync/redsync/v4"
	"github.com/go-redsync/redsync/v4/redis/goredis/v9"
	"github.com/redis/go-redis/v9"

	"github.com/regrid/regrid/clients/go/regridredis"
)

func addr(portVariable string) string { return "127.0.0.1:" + os.Getenv(portVariable) }

func secureConfig(t *testing.T) *tls.Config {
	ca, err := os.ReadFile(os.Getenv("SECURE_CA"))
	must(t, err)
	secure := &tls.Config{RootCAs: x509.NewCertPool()}
	secure.RootCAs.AppendCertsFromPEM(ca)
	return secure
}

// eachClient runs a test in each mode, with a key of its own.
func eachClient(t *testing.T, test func(t *testing.T, c redis.UniversalClient, key string)) {
	for name, c := range map[string]redis.UniversalClient{
		"alone":        redis.NewClient(&redis.Options{Addr: addr("OPEN_PORT")}),
		"resp2":        redis.NewClient(&redis.Options{Addr: addr("OPEN_PORT"), Protocol: 2}),
		"cluster":      redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{addr("OPEN_PORT")}}),
		"exactly once": regridredis.New(redis.NewUniversalClient, &redis.UniversalOptions{Addrs: []string{addr("OPEN_PORT")}}),
		"secure": redis.NewClusterClient(&redis.ClusterOptions{
			Addrs: []string{addr("SECURE_PORT")}, TLSConfig: secureConfig(t), Password: os.Getenv("SECURE_PASSWORD"),
		}),
	} {
		t.Run(name, func(t *testing.T) { test(t, c, rand.Text()) })
		must(t, c.Close())
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expect[T any](t *testing.T, cmd interface{ Result() (T, error) }, want string) {
	t.Helper()
	value, err := cmd.Result()
	got := fmt.Sprint(value)
	if err != nil {
		got = err.Error()
	}
	if got != want && (err == nil || !strings.HasPrefix(got, want)) {
		t.Fatalf("%.100v: got %.200s, want %.200s", cmd, got, want)
	}
}

func TestStringsAndCounters(t *testing.T) {
	eachClient(t, func(t *testing.T, c redis.UniversalClient, key string) {
		ctx := t.Context()
		expect(t, c.Get(ctx, key), "redis: nil")
		expect(t, c.SetNX(ctx, key, 1, time.Hour), "true")
		expect(t, c.SetNX(ctx, key, 2, time.Hour), "false")
		expect(t, c.IncrBy(ctx, key, 4), "5")
		expect(t, c.IncrByFloat(ctx, key, 0.5), "5.5")
		expect(t, c.Persist(ctx, key), "true")
		big := strings.Repeat("x", 1<<20)
		expect(t, c.Set(ctx, key, big, 0), "OK")
		expect(t, c.GetDel(ctx, key), big)
		expect(t, c.MSet(ctx, "{a}1", 1, "{a}2", 2), "OK")
	})
}

func TestOnce(t *testing.T) {
	eachClient(t, func(t *testing.T, c redis.UniversalClient, key string) {
		id := fmt.Sprint("go:", time.Now().UnixMicro())
		for range 3 {
			expect(t, c.Do(t.Context(), "ONCE", id, "INCRBY", key, 7), "7")
		}
	})
}

func TestPipelineAndTransaction(t *testing.T) {
	eachClient(t, func(t *testing.T, c redis.UniversalClient, key string) {
		ctx := t.Context()
		cmds, err := c.Pipelined(ctx, func(p redis.Pipeliner) error {
			for i := range 10_000 {
				p.Incr(ctx, fmt.Sprint(key, i%100))
			}
			return nil
		})
		must(t, err)
		for i, cmd := range cmds {
			expect(t, cmd.(*redis.IntCmd), fmt.Sprint(i/100+1))
		}
		tx := c.TxPipeline()
		count, set := tx.Incr(ctx, key), tx.Expire(ctx, key, time.Hour)
		moved := tx.RenameNX(ctx, key, "{"+key+"}new")
		_, err = tx.Exec(ctx)
		must(t, err)
		expect(t, count, "1")
		expect(t, set, "true")
		expect(t, moved, "true")
	})
}

func TestWatch(t *testing.T) {
	eachClient(t, func(t *testing.T, c redis.UniversalClient, key string) {
		ctx := t.Context()
		err := guardedIncr(ctx, c, key, func() {
			c.Set(ctx, key, 1, 0)
			c.Del(ctx, key)
		})
		if !errors.Is(err, redis.TxFailedErr) {
			t.Errorf("after a creation and a deletion: %v", err)
		}
		expect(t, c.Incr(ctx, key), "1")
		must(t, guardedIncr(ctx, c, key, func() {}))
		expect(t, c.Get(ctx, key), "2")
	})
}

// The write behind the error would run again if go-redis took that error for one to retry.
func TestNoErrorRepeatsAPipeline(t *testing.T) {
	eachClient(t, func(t *testing.T, c redis.UniversalClient, key string) {
		ctx := t.Context()
		for i, text := range []string{"TRYAGAIN x", "LOADING x", "READONLY x", "MASTERDOWN x", "NOREPLICAS x", "ERR max number of clients reached"} {
			p := c.Pipeline()
			failed, sum := p.Eval(ctx, "return redis.error_reply(ARGV[1])", []string{key}, text), p.Incr(ctx, key)
			_, _ = p.Exec(ctx) // each command has its own error
			expect(t, failed, "ERR ")
			expect(t, sum, fmt.Sprint(i+1))
		}
	})
}

func TestScan(t *testing.T) {
	eachClient(t, func(t *testing.T, c redis.UniversalClient, key string) {
		ctx, found := t.Context(), map[string]bool{}
		for i := range 50 {
			expect(t, c.Set(ctx, fmt.Sprint(key, i), i, 0), "OK")
		}
		keys := c.Scan(ctx, 0, key+"*", 100).Iterator()
		for name := range keys.Vals(ctx) {
			found[name] = true
		}
		if keys.Err() != nil || len(found) != 50 {
			t.Errorf("found %d keys, with error %v", len(found), keys.Err())
		}
	})
}

func TestRedsync(t *testing.T) {
	eachClient(t, func(t *testing.T, c redis.UniversalClient, key string) {
		locks := redsync.New(goredis.NewPool(c))
		first, second := locks.NewMutex(key), locks.NewMutex(key)
		must(t, first.Lock())
		if _, taken := errors.AsType[*redsync.ErrTaken](second.TryLock()); !taken {
			t.Fatal("a held lock was not reported as taken")
		}
		for _, step := range []func() (bool, error){first.Extend, first.Unlock} {
			if ok, err := step(); !ok {
				t.Fatal("the holder was refused:", err)
			}
		}
		must(t, second.TryLock())
	})
}

func TestRedislockOnSeveralKeys(t *testing.T) {
	eachClient(t, func(t *testing.T, c redis.UniversalClient, key string) {
		ctx, keys := t.Context(), []string{key, "{" + key + "}b", "{" + key + "}c"}
		lock, err := redislock.ObtainMulti(ctx, c, keys[:2], time.Hour, nil)
		must(t, err)
		if _, err := redislock.ObtainMulti(ctx, c, keys[1:], time.Hour, nil); !errors.Is(err, redislock.ErrNotObtained) {
			t.Fatal("with one of its keys taken:", err)
		}
		must(t, lock.Refresh(ctx, 2*time.Hour, nil))
		expect(t, c.Exists(ctx, keys...), "2")
		must(t, lock.Release(ctx))
		expect(t, c.Exists(ctx, keys...), "0")
	})
}

func TestRedisRate(t *testing.T) {
	eachClient(t, func(t *testing.T, c redis.UniversalClient, key string) {
		limiter := redis_rate.NewLimiter(c)
		var allowed atomic.Int64
		var callers sync.WaitGroup
		for range 50 {
			callers.Go(func() {
				if result, err := limiter.Allow(t.Context(), key, redis_rate.PerHour(10)); err != nil {
					t.Error(err)
				} else {
					allowed.Add(int64(result.Allowed))
				}
			})
		}
		callers.Wait()
		if allowed.Load() != 10 {
			t.Errorf("%d calls were allowed, want 10", allowed.Load())
		}
		must(t, limiter.Reset(t.Context(), key))
	})
}
