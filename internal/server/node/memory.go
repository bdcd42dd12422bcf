package node

import (
	"context"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"

	"github.com/regrid/regrid/internal/pool"
	"github.com/regrid/regrid/internal/server/cluster/status"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/memory"
	"github.com/regrid/regrid/internal/server/scratch"
	"github.com/regrid/regrid/internal/server/shard"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/server/table/arena"
	"github.com/regrid/regrid/internal/wait"
)

const (
	watchMemoryEvery, glanceEvery = time.Second, 20 * time.Millisecond
	// connectionStep is by how much connections may grow before the limits are set anew.
	connectionStep = 1 << 20
	// warnFullEvery keeps a node that hovers at its limit from flooding the log.
	warnFullEvery = time.Minute
	// A node is idle if it did fewer than littleWork things in lookEvery.
	lookEvery, littleWork = 10 * time.Second, 1000
	// leastTrim is the least that a forced collection must stand to give back.
	leastTrim = 16 << 20
)

// betweenTurns is the memory's work for a worker that holds no lock.
func (n *Node) betweenTurns(now time.Time) {
	n.collector.await(now)
	arena.MakeReady(now)
}

// watchMemory keeps Go's heap and the connections within what the table leaves of the budget.
func (n *Node) watchMemory(ctx context.Context) {
	w := memoryWatch{Node: n}
	for w.glance(); wait.For(ctx, glanceEvery); w.glance() {
		select {
		case <-ctx.Done():
			return
		case <-n.collector.stirred:
		case <-time.After(watchMemoryEvery - time.Since(w.tendedAt)):
		}
	}
}

// memoryWatch has the last measurements, and the limits that were set from them.
type memoryWatch struct {
	*Node
	table    table.Memory
	warnedAt time.Time
	// connections is what they took when the table was measured, and live what the heap held at tendedAt.
	connections, live int64
	tendedAt          time.Time
	// least is the least that the heap has held since then, and leastBefore that of the second before.
	least, leastBefore int64
	trimmer            trimmer
	pacer              pacer

	heap    memory.Heap
	goLimit int64
	core    engine.Memory
}

// glance is cheap. It asks the core, which stops that, only once a second or when connections have
// grown: they must not take the room that data has taken since.
func (w *memoryWatch) glance() {
	connections := w.front.ConnectionBytes()
	if due := time.Since(w.tendedAt) >= watchMemoryEvery; due || connections >= w.connections+connectionStep {
		stats := w.coreStats()
		w.table, w.connections = stats.Memory, connections
		if due {
			w.tend(stats)
		}
	}
	live, budget := liveHeap(), memory.Budget{Size: memory.Size(w.budget.Load())}
	w.least = min(w.least, live)
	budget.Connections = w.connections
	w.heap = budget.Heap(memory.Use{
		Live: live, Lasting: min(w.least, w.leastBefore), Table: w.table.Held - w.table.Mapped, Mapped: arena.AllMapped(),
	})
	budget.Excess = w.heap.Excess
	w.share(budget)
	w.pacer.follow(budget, live)
}

// share tells each part what the others leave.
func (w *memoryWatch) share(budget memory.Budget) {
	w.front.SetConnectionLimit(budget.ConnectionLimit(w.table.Used))
	w.front.LimitRequests(w.heap.Requests())
	w.peers.LimitBacklogs(w.heap.Spare)
	w.driver.links.core.Links.LimitBacklogs(w.heap.Spare)
	w.collector.most.Store(w.heap.Most)
	// Setting the limit stops the world, so small changes wait.
	if want := w.heap.Limit; want < w.goLimit-w.goLimit/32 || want > w.goLimit+w.goLimit/32 {
		w.goLimit = want
		debug.SetMemoryLimit(want)
	}
	core := coreMemory(budget.Shares())
	if core.Window = w.heap.Window(); core != w.core {
		w.core = core
		w.dataLimit.Store(core.Full)
		w.driver.post(func(set *shard.Set) { set.SetMemory(core) })
	}
}

// tend is for each second.
func (w *memoryWatch) tend(stats engine.Stats) {
	if w.heap.Spare == memory.LeastSpare && liveHeap() == w.live {
		runtime.GC() // Only a collection shows that there is room again, and a node that refuses may make none.
	}
	w.tendedAt, w.live = time.Now(), liveHeap()
	w.leastBefore, w.least = w.least, w.live
	if m := w.memoryReport(stats); m.Full() && time.Since(w.warnedAt) > warnFullEvery {
		w.warnedAt = time.Now()
		w.config.Cluster.Log.Warn("the memory is full: writes that add data are refused",
			"used", memory.Size(m.UsedBytes), "limit", memory.Size(m.LimitBytes), "max_memory", memory.Size(m.BudgetBytes))
	}
	pool.Trim()
	w.trimmer.look(stats)
	w.followBudget()
}

func (w *memoryWatch) followBudget() {
	if w.config.Budget == nil {
		return
	}
	if now := w.config.Budget(); int64(now.Size) != w.budget.Load() {
		w.config.Cluster.Log.Info("the memory budget has changed", "max_memory", now.Size, "set_by", now.Source)
		w.setBudget(now)
	}
}

// setBudget sets the shares that go by the budget alone. Each glance sets the others.
func (n *Node) setBudget(budget memory.Budget) {
	n.budget.Store(int64(budget.Size))
	n.front.SetBufferLimit(budget.Shares().Clients)
	pool.SetLimit(budget.Shares().Pool)
	scratch.SetLimit(budget.Shares().Scratch)
}

func liveHeap() int64 { return runtimeGauge("/gc/heap/live:bytes") }

func coreMemory(s memory.Shares) engine.Memory {
	return engine.Memory{Full: s.Full, Brim: s.Brim, Cache: s.Cache, Queue: s.Queue}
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
	return status.Memory{
		BudgetBytes: n.budget.Load(), LimitBytes: n.dataLimit.Load(), UsedBytes: s.Memory.Used, ReceiptBytes: s.ReceiptBytes,
	}
}

func (n *Node) collectMemory(out metrics) {
	s := n.coreStats()
	m := n.memoryReport(s)
	gauge(out, "memory_budget_bytes", m.BudgetBytes, "What the whole process may take: --max-memory, or what the cgroup allows.")
	gauge(out, "memory_held_bytes", s.Memory.Mapped+runtimeBytes(), "What the whole process takes.")
	gauge(out, "memory_limit_bytes", m.LimitBytes, "What values and receipts may take before growth is refused.")
	gauge(out, "memory_used_bytes", m.UsedBytes, "What values and receipts take, with their index.")
	gauge(out, "memory_connection_bytes", n.front.ConnectionBytes(), "What clients' connections take by being open.")
	gauge(out, "memory_full", oneIf(m.Full()), "1 while growth is refused for lack of memory here.")
}
