package node

import (
	"context"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/status"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/memory"
	"github.com/regrid/regrid/internal/server/shard"
)

const (
	watchMemoryEvery = time.Second
	// warnFullEvery keeps a node that hovers at its limit from flooding the log.
	warnFullEvery = time.Minute
	// A node is idle if it did fewer than littleWork things in lookEvery.
	lookEvery, littleWork = 10 * time.Second, 1000
	// leastTrim is the least that a forced collection must stand to give back.
	leastTrim = 16 << 20
)

// watchMemory keeps Go's heap and the connections within what the table leaves of the budget.
func (n *Node) watchMemory(ctx context.Context) {
	budget, limit := n.data.budget, int64(0)
	var warnedAt time.Time
	var trimmer trimmer
	for ticks := time.Tick(watchMemoryEvery); ; {
		stats := n.coreStats()
		n.shareWithConnections(stats.Memory.Used)
		// Setting the limit stops the world, so small changes wait.
		want := budget.Heap(stats.Memory.Mapped, runtimeGauge("/gc/heap/live:bytes"))
		if want < limit-limit/32 || want > limit+limit/32 {
			limit = want
			debug.SetMemoryLimit(limit)
		}
		if m := n.memoryReport(stats); m.Full() && time.Since(warnedAt) > warnFullEvery {
			warnedAt = time.Now()
			n.config.Cluster.Log.Warn("the memory is full: writes that add data are refused",
				"used", memory.Size(m.UsedBytes), "limit", memory.Size(m.LimitBytes), "max_memory", budget.Size)
		}
		trimmer.look(stats)
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

// shareWithConnections tells connections and data what the other leaves.
func (n *Node) shareWithConnections(used int64) {
	n.front.SetConnectionLimit(n.data.budget.ConnectionLimit(used))
	before := n.budget().Shares()
	n.connectionBytes.Store(n.front.ConnectionBytes())
	if shares := n.budget().Shares(); shares != before {
		n.driver.Do(func(core *shard.Set) { core.SetMemory(coreMemory(shares)) })
	}
}

func (n *Node) budget() memory.Budget {
	b := n.data.budget
	b.Connections = n.connectionBytes.Load()
	return b
}

func coreMemory(s memory.Shares) engine.Memory {
	return engine.Memory{Full: s.Full, Brim: s.Brim, Cache: s.Cache}
}

// trimmer gives back what a burst or deletions have left in Go's heap. An idle node
// makes no garbage, so Go would keep that for minutes.
type trimmer struct {
	lookedAt time.Time
	work     uint64
	// needed is what the heap held beside the table after the last trim.
	needed int64
}

func (t *trimmer) look(s engine.Stats) {
	if time.Since(t.lookedAt) < lookEvery {
		return
	}
	work, ofTable := s.Operations+s.Accepts+s.Forwards+s.Relayed, s.Memory.Held-s.Memory.Mapped
	if work-t.work < littleWork && runtimeBytes()-ofTable > t.needed+leastTrim && !t.lookedAt.IsZero() {
		debug.FreeOSMemory()
		t.needed = runtimeBytes() - ofTable
	}
	t.lookedAt, t.work = time.Now(), work
}

// runtimeBytes is what Go's runtime holds, as its memory limit counts it.
func runtimeBytes() int64 {
	return runtimeGauge("/memory/classes/total:bytes") - runtimeGauge("/memory/classes/heap/released:bytes")
}

func runtimeGauge(name string) int64 {
	sample := []runtimemetrics.Sample{{Name: name}}
	runtimemetrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}

func (n *Node) memoryReport(s engine.Stats) status.Memory {
	budget := n.budget()
	return status.Memory{
		BudgetBytes: int64(budget.Size), LimitBytes: budget.Shares().Full, UsedBytes: s.Memory.Used, ReceiptBytes: s.ReceiptBytes,
	}
}

func (n *Node) collectMemory(out metrics) {
	s := n.coreStats()
	m := n.memoryReport(s)
	gauge(out, "memory_budget_bytes", m.BudgetBytes, "What the whole process may take: --max-memory.")
	gauge(out, "memory_held_bytes", s.Memory.Mapped+runtimeBytes(), "What the whole process takes.")
	gauge(out, "memory_limit_bytes", m.LimitBytes, "What values and receipts may take before growth is refused.")
	gauge(out, "memory_used_bytes", m.UsedBytes, "What values and receipts take, with their index.")
	gauge(out, "memory_connection_bytes", n.front.ConnectionBytes(), "What clients' connections take by being open.")
	gauge(out, "memory_full", oneIf(m.Full()), "1 while growth is refused for lack of memory here.")
}
