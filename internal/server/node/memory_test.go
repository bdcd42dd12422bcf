package node

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/cluster"
	"github.com/regrid/regrid/internal/server/front"
	"github.com/regrid/regrid/internal/server/memory"
	"github.com/regrid/regrid/internal/server/scratch"
)

// runNode runs a whole node that has no cluster.
func runNode(t *testing.T, budget memory.Size, change func(*Config)) *Node {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	log, goLimit := slog.New(slog.DiscardHandler), debug.SetMemoryLimit(-1)
	data, err := Load(t.TempDir(), t.TempDir(), nil, 2, memory.Budget{Size: budget}, log)
	must(err)
	config := Config{Front: front.Config{Log: log, MaxClients: 100}, Workers: 1}
	config.Cluster = cluster.Config{Name: "n", Host: "n", ClientAddr: "127.0.0.1:1", PeerAddr: "127.0.0.1:2", Log: log}
	for _, listener := range []*net.Listener{&config.Clients, &config.Peers} {
		*listener, err = net.Listen("tcp", "127.0.0.1:0")
		must(err)
	}
	change(&config)
	n, err := New(config, data)
	must(err)
	ctx, stop := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- n.Run(ctx) }()
	t.Cleanup(func() {
		stop()
		must(<-ended)
		must(data.Close())
		debug.SetMemoryLimit(goLimit)
		scratch.SetLimit(scratch.Most)
	})
	return n
}

// A buffer of the test stands for one that the node has and does not count.
func TestMemoryThatNothingCountsStopsGrowthUntilItIsFree(t *testing.T) {
	const budget = 1 << 30
	n := runNode(t, budget, func(*Config) {})
	await := func(what string, holds func(limit int64) bool) {
		for end := time.Now().Add(time.Minute); !holds(n.memoryReport(n.coreStats()).LimitBytes); time.Sleep(glanceEvery) {
			if time.Now().After(end) {
				t.Fatalf("it never happens that %s", what)
			}
		}
	}
	uncounted := make([]byte, budget/2) // Its pages are never touched.
	await("data leaves it room", func(limit int64) bool { return limit+int64(len(uncounted)) < budget*7/8 })
	runtime.KeepAlive(uncounted)
	await("data has its room again", func(limit int64) bool { return limit == n.data.budget.Shares().Full })
}

// Both limits are set from the same free room. So that for data must follow a flood of connections before the next second's.
func TestDataLosesTheRoomThatConnectionsTakeAtOnce(t *testing.T) {
	n := runNode(t, 1<<30, func(c *Config) { c.Front.TLS, c.Front.MaxClients = new(tls.Config), 2000 })
	w := memoryWatch{Node: n, tendedAt: time.Now().Add(time.Hour)}
	for range 800 {
		conn, err := net.Dial("tcp", n.config.Clients.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
	}
	for end := time.Now().Add(time.Minute); w.core.Full == 0 || w.core.Full == n.data.budget.Shares().Full; w.glance() {
		if time.Sleep(glanceEvery); time.Now().After(end) {
			t.Fatalf("data keeps its limit beside %d bytes of connections", n.front.ConnectionBytes())
		}
	}
}
