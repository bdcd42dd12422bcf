package client

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/routing"
)

// These benchmarks need a cluster, whose keys under "bench:" they write:
//
//	REGRID_ADDR=127.0.0.1:7400 go test ./client -run '^$' -bench .
func dialCluster(b *testing.B) *Client {
	addr := os.Getenv("REGRID_ADDR")
	if addr == "" {
		b.Skip("REGRID_ADDR names no cluster")
	}
	c, err := Dial(b.Context(), Config{Addrs: []string{addr}})
	must(b, err)
	b.Cleanup(c.Close)
	return c
}

type operationFunc func(ctx context.Context, c *Client, key string) error

func add(ctx context.Context, c *Client, key string) error {
	_, err := c.Add(ctx, key, 1)
	return err
}

func get(ctx context.Context, c *Client, key string) error {
	_, err := c.Get(ctx, key)
	return err
}

func script(ctx context.Context, c *Client, key string) error {
	_, err := c.Eval(ctx, "return redis.call('SET', KEYS[1], (redis.call('GET', KEYS[1]) or 0) + 1)", key, nil)
	return err
}

func folded(ctx context.Context, c *Client, key string) error {
	_, err := c.Update(ctx, key, increment)
	return err
}

// swapLoop is the loop that users write for themselves.
func swapLoop(firstPause time.Duration) operationFunc {
	return func(ctx context.Context, c *Client, key string) error {
		for losses := 0; ; losses++ {
			value, err := c.Get(ctx, key)
			if err != nil {
				return err
			}
			next, _ := increment(value.Data)
			if result, err := c.CompareAndSwap(ctx, key, value.Version, next); err != nil || result.Applied {
				return err
			}
			time.Sleep(mathrand.N(routing.Doubled(firstPause, losses, 128*time.Millisecond) + 1))
		}
	}
}

func BenchmarkCalls(b *testing.B) {
	keys := make([]string, 10_000)
	for i := range keys {
		keys[i] = "bench:" + strconv.Itoa(i)
	}
	for _, test := range []struct {
		name string
		call operationFunc
		keys int
	}{{"add/spread", add, len(keys)}, {"get/spread", get, len(keys)}, {"add/hot", add, 1}, {"eval/hot", script, 1}} {
		b.Run(test.name, func(b *testing.B) {
			c := dialCluster(b)
			var next atomic.Int64
			b.ReportAllocs()
			b.ResetTimer()
			parallel(2048, func(int) {
				for i := next.Add(1); i <= int64(b.N); i = next.Add(1) {
					if err := test.call(b.Context(), c, keys[int(i)%test.keys]); err != nil {
						b.Error(err)
						return
					}
				}
			})
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
		})
	}
}

// BenchmarkContention has callers in several clients, which stand for
// processes, increment one key. Each waits a while between its calls.
func BenchmarkContention(b *testing.B) {
	ways := []struct {
		name string
		call operationFunc
	}{{"loop", swapLoop(0)}, {"backoff", swapLoop(time.Millisecond)}, {"update", folded}, {"eval", script}}
	for _, load := range []contention{{1, 1, 0}, {1, 256, 0}, {4, 1, 0}, {4, 64, 0}, {32, 8, 0}, {32, 64, 32 * time.Millisecond}, {256, 1, 0}} {
		for _, way := range ways {
			b.Run(fmt.Sprintf("%dx%d+%v/%s", load.clients, load.callers, load.rest, way.name), func(b *testing.B) {
				load.measure(b, way.call)
			})
		}
	}
}

type contention struct {
	clients, callers int
	rest             time.Duration
}

// measure starts calls for two seconds and lets all finish, so that starved
// callers show in the percentiles. It checks the sum.
func (load contention) measure(b *testing.B, call operationFunc) {
	key, clients := "bench:"+rand.Text(), make([]*Client, load.clients)
	for i := range clients {
		clients[i] = dialCluster(b)
		must(b, get(b.Context(), clients[i], key))
	}
	var mu sync.Mutex
	var waits []time.Duration
	start := time.Now()
	parallel(load.clients*load.callers, func(i int) {
		for ; time.Since(start) < 2*time.Second; time.Sleep(routing.Jitter(load.rest)) {
			began := time.Now()
			if err := call(b.Context(), clients[i%load.clients], key); err != nil {
				b.Error(err)
				return
			}
			mu.Lock()
			waits = append(waits, time.Since(began))
			mu.Unlock()
		}
	})
	b.ReportMetric(float64(len(waits))/time.Since(start).Seconds(), "updates/s")
	if sum, err := clients[0].Number(b.Context(), key); err != nil || sum != int64(len(waits)) {
		b.Fatalf("the sum is %d after %d updates (%v)", sum, len(waits), err)
	}
	slices.Sort(waits)
	for unit, share := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
		b.ReportMetric(waits[int(share*float64(len(waits)-1))].Seconds()*1000, unit)
	}
}

// BenchmarkBatches has goroutines add to a million keys through one client, a batch at a time, and checks the sum.
func BenchmarkBatches(b *testing.B) {
	const registers = 1 << 20
	for _, load := range []struct{ callers, size int }{{4096, 0}, {32768, 0}, {1, 1}, {1, 4096}, {256, 16}, {16, 256}, {16, 1024}, {32, 1024}} {
		b.Run(fmt.Sprintf("%dx%d", load.callers, load.size), func(b *testing.B) {
			c, prefix, keys := dialCluster(b), "bench:"+rand.Text()[:8], make([]string, registers)
			for i := range keys {
				keys[i] = prefix + strconv.Itoa(i)
			}
			var begun, added atomic.Int64
			b.ReportAllocs()
			b.ResetTimer()
			used := cpuTime(b)
			parallel(load.callers, func(int) {
				var batch Batch
				for size := max(load.size, 1); begun.Add(int64(size)) <= int64(b.N); added.Add(int64(size)) {
					if err := addToRandomKeys(b.Context(), c, &batch, keys, load.size); err != nil {
						b.Error(err)
						return
					}
				}
			})
			b.StopTimer()
			b.ReportMetric(float64(added.Load())/b.Elapsed().Seconds(), "calls/s")
			b.ReportMetric(float64(cpuTime(b)-used)/float64(b.N), "cpu-ns/op")
			if added.Load() > registers/64 {
				checkAndDelete(b, c, keys, added.Load())
			}
		})
	}
}

// addToRandomKeys makes one call with no batch if size is 0.
func addToRandomKeys(ctx context.Context, c *Client, batch *Batch, keys []string, size int) error {
	if size == 0 {
		return add(ctx, c, keys[mathrand.N(len(keys))])
	}
	for range size {
		batch.Add(keys[mathrand.N(len(keys))], 1)
	}
	_, err := c.Run(ctx, batch)
	return err
}

func checkAndDelete(b *testing.B, c *Client, keys []string, sum int64) {
	var batch Batch
	for _, key := range keys {
		batch.Exec("GETDEL", key, nil)
	}
	replies, err := c.Run(b.Context(), &batch)
	must(b, err)
	for _, r := range replies {
		text, _ := r.Other.(string) // an absent key counts as 0
		count, _ := strconv.ParseInt(text, 10, 64)
		sum -= count
	}
	if sum != 0 {
		b.Fatalf("the counts lack %d", sum)
	}
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
