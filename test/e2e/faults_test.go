package e2e

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/store"
)

const (
	callers  = 8
	counters = 16
)

// load is a set of callers that add one to counters, and keep the replies.
type load struct {
	t       *testing.T
	cancel  context.CancelFunc
	callers sync.WaitGroup
	done    atomic.Int64

	mu      sync.Mutex
	results [counters][]int64
}

func counterKey(i int) string { return fmt.Sprintf("counter:%d", i) }

// startLoad runs a caller for each function that newCaller returns. A caller adds
// one to a key and returns the sum, or false to give up.
func startLoad(t *testing.T, newCaller func(lane int) func(key string) (int64, bool)) *load {
	ctx, cancel := context.WithCancel(t.Context())
	l := &load{t: t, cancel: cancel}
	for lane := range callers {
		add := newCaller(lane)
		l.callers.Go(func() {
			for i := lane; ctx.Err() == nil; i++ {
				sum, ok := add(counterKey(i % counters))
				if !ok {
					return
				}
				l.mu.Lock()
				l.results[i%counters] = append(l.results[i%counters], sum)
				l.mu.Unlock()
				l.done.Add(1)
			}
		})
	}
	t.Cleanup(l.stop)
	return l
}

func (l *load) stop() {
	l.cancel()
	l.callers.Wait()
}

func (l *load) awaitProgress() {
	l.t.Helper()
	goal := l.done.Load() + 20*counters
	eventually(l.t, "the load makes progress", func() bool { return l.done.Load() >= goal || l.t.Failed() })
}

// verify checks that each counter's replies were 1, 2, 3 and so on up to its
// value, which rules out both a lost and a doubled addition.
func (l *load) verify(addr string) {
	l.t.Helper()
	l.stop()
	for i, sums := range l.results {
		slices.Sort(sums)
		for n, sum := range sums {
			if sum != int64(n+1) {
				l.t.Fatalf("%s: reply number %d was %d", counterKey(i), n+1, sum)
			}
		}
		if got := say(l.t, plain, addr, "GET "+counterKey(i)); got != fmt.Sprint(len(sums)) {
			l.t.Errorf("%s is %s after %d additions", counterKey(i), got, len(sums))
		}
	}
}

// retryingCaller repeats an id, on one node after another, until it has a result.
func retryingCaller(t *testing.T, addrs []string, lane int) func(string) (int64, bool) {
	s, next := &session{addr: addrs[lane%len(addrs)]}, lane
	t.Cleanup(s.close)
	return func(key string) (int64, bool) {
		id := fmt.Sprintf("lane%d:%d", lane, time.Now().UnixMicro())
		for t.Context().Err() == nil {
			reply, err := s.do("ONCE", id, "INCRBY", key, "1")
			if err == nil {
				return reply.Int, true
			}
			if text := string(resp.Unmask([]byte(err.Error()))); strings.HasPrefix(text, "ID") || strings.HasPrefix(text, "ERR") {
				t.Errorf("%s: %v", id, err)
				break
			}
			s.close()
			next++
			s.addr = addrs[next%len(addrs)]
			time.Sleep(5 * time.Millisecond)
		}
		return 0, false
	}
}

func TestAnyNodeServesAnyKey(t *testing.T) {
	addrs := found(t, local.Options{Nodes: 5}).Addrs()
	for i := range 100 {
		expect(t, plain, addrs[i%5], fmt.Sprintf("SET key:%d value:%d", i/5, i), "OK")
		for _, addr := range addrs {
			expect(t, plain, addr, fmt.Sprintf("GET key:%d", i/5), fmt.Sprintf("value:%d", i))
		}
	}
}

func TestKillingTwoAndThenAllLosesNothing(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 5})
	load := startLoad(t, func(lane int) func(string) (int64, bool) { return retryingCaller(t, grid.Addrs(), lane) })
	load.awaitProgress()
	grid.Nodes[0].Kill()
	grid.Nodes[3].Kill()
	load.awaitProgress()
	heal(t, grid)
	load.awaitProgress()

	grid.Kill()
	heal(t, grid)
	load.awaitProgress()

	// Without their markers, the nodes take it that their machines restarted.
	grid.Kill()
	for _, node := range grid.Nodes {
		node.Flags = append(node.Flags, "--marker-dir", markerDir(t))
	}
	heal(t, grid)
	load.awaitProgress()
	load.verify(grid.Nodes[0].Addr)
}

// The callers use no ids and never retry, so any lost forward would show. Like
// clients behind a load balancer, they leave a node before it is stopped.
func TestRollingRestartShowsNoErrors(t *testing.T) {
	grid := found(t, local.Options{Nodes: 5})
	var entry atomic.Pointer[local.Node]
	entry.Store(grid.Nodes[1])
	load := startLoad(t, func(int) func(string) (int64, bool) {
		s := &session{}
		t.Cleanup(s.close)
		return func(key string) (int64, bool) {
			if addr := entry.Load().Addr; addr != s.addr {
				s.close()
				s.addr = addr
			}
			reply, err := s.do("INCRBY", key, "1")
			if err != nil {
				t.Errorf("INCRBY %s through %s: %v", key, s.addr, err)
			}
			return reply.Int, err == nil
		}
	})
	for i, node := range grid.Nodes {
		entry.Store(grid.Nodes[(i+1)%5])
		load.awaitProgress()
		must(t, node.Stop())
		load.awaitProgress()
		heal(t, grid)
	}
	load.verify(grid.Nodes[0].Addr)
}

func TestForwardedWritesWithoutIDsRideOutAKillAndAPause(t *testing.T) {
	grid := found(t, local.Options{Nodes: 5})
	heal(t, grid)
	load := startLoad(t, func(int) func(string) (int64, bool) {
		s := &session{addr: grid.Nodes[0].Addr}
		t.Cleanup(s.close)
		return func(key string) (int64, bool) {
			reply, err := s.do("INCR", key)
			if err != nil {
				t.Errorf("INCR %s: %v", key, err)
			}
			return reply.Int, err == nil
		}
	})
	load.awaitProgress()
	grid.Nodes[1].Kill()
	load.awaitProgress()
	grid.Nodes[2].Pause()
	load.awaitProgress()
	grid.Nodes[2].Resume()
	load.awaitProgress()
	load.verify(grid.Nodes[0].Addr)
}

func TestNodeWithoutAMajorityRefusesAndIsNotReady(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	alone := grid.Nodes[0]
	expect(t, plain, alone.Addr, "SET k v", "OK")
	grid.Nodes[1].Pause()
	grid.Nodes[2].Pause()
	eventually(t, "the node is not ready", func() bool {
		status, _ := get(t, alone, "/readyz")
		return status == http.StatusServiceUnavailable
	})
	expect(t, plain, alone.Addr, "GET k", "ERR CLUSTERDOWN")
	if status, body := get(t, alone, "/healthz"); status != http.StatusOK {
		t.Errorf("/healthz: %d %s", status, body)
	}
	grid.Nodes[1].Resume()
	eventually(t, "the node serves again", func() bool { return say(t, plain, alone.Addr, "GET k") == "v" })
}

// damage overwrites a data file from some block on.
func damage(t *testing.T, node *local.Node, firstBlock int) {
	path := filepath.Join(node.Dir, store.DataFile)
	data, err := os.ReadFile(path)
	must(t, err)
	for i := firstBlock * store.BlockSize; i < len(data); i += 97 {
		data[i] ^= 0x55
	}
	must(t, os.WriteFile(path, data, 0o600))
}

func TestDamagedFileIsSetAsideAndRefilled(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	victim := grid.Nodes[0]
	expect(t, plain, victim.Addr, "SET k v", "OK")
	victim.Kill()
	damage(t, victim, 0)
	heal(t, grid)
	if _, err := os.Stat(filepath.Join(victim.Dir, store.DamagedFile)); err != nil {
		t.Errorf("the damaged file was not kept: %v", err)
	}
	awaitLog(t, victim, "damaged")
	grid.Nodes[1].Kill()
	eventually(t, "the refilled node makes a majority", func() bool { return say(t, plain, victim.Addr, "GET k") == "v" })
}

// With its label spared, a file that has lost every commit looks like a new one.
func TestOnlyReplicaRefusesToStartOnADamagedFile(t *testing.T) {
	t.Parallel()
	for _, firstBlock := range []int{0, 4} {
		grid := found(t, local.Options{Nodes: 1})
		node := grid.Nodes[0]
		expect(t, plain, node.Addr, "SET k v", "OK")
		node.Kill()
		damage(t, node, firstBlock)
		for range 2 { // a supervisor's second try must not find an empty file
			if err := grid.Start(t.Context()); err == nil || !strings.Contains(err.Error(), "one replica") {
				t.Fatalf("damage from block %d: got %v", firstBlock, err)
			}
		}
	}
}
