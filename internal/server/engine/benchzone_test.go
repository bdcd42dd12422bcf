package engine

import (
	"context"
	"runtime"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/regrid/regrid/internal/op"
)

// The peak has zoneRegisters, and writes zoneWrites of them in a millisecond beside its few hot ones.
const zoneRegisters, zoneWrites = 6_000_000, 150

// silentNodes are the first of the rig's.
const silentNodes = 2

// stopwatch adds up the CPU time of each node, which other programs hardly change. A nil one does nothing.
type stopwatch struct {
	// node is the one that has run since that time on the thread's clock, or -1.
	node  int
	since time.Duration
	// Each node has taken step in the present one, all in all, and longest in any one.
	step, all, longest [5]time.Duration
}

func (w *stopwatch) turnTo(node int) {
	if w == nil {
		return
	}
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // It fails only for an unknown clock.
	if w.node >= 0 {
		w.step[w.node] += time.Duration(t.Nano()) - w.since
	}
	w.node, w.since = node, time.Duration(t.Nano())
}

func (w *stopwatch) endStep() {
	if w == nil {
		return
	}
	w.turnTo(-1)
	for i, took := range w.step {
		w.all[i] += took
		w.longest[i] = max(w.longest[i], took)
	}
	clear(w.step[:])
}

// ownerOf returns the node that serves a slot, or else one that runs.
func (g *rig) ownerOf(slot uint16) int {
	for i := len(g.nodes) - 1; i >= 0; i-- {
		if !g.frozen[i] && g.nodes[i].paxos.Slot(slot).Leader().Serves() {
			return i
		}
	}
	return silentNodes + int(slot)%(len(g.nodes)-silentNodes)
}

// phase runs the load after an event until something holds, and reports the work of the busiest survivor and of a silent node.
func (g *rig) phase(b *testing.B, name string, event func(), ended func() bool) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	g.work = &stopwatch{node: -1}
	pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("phase", name)))
	began := g.now
	for event(); !ended(); g.step(b) {
		for range zoneWrites {
			g.calls++
			id := op.ID{Lane: laneOf(g.calls % rigLanes), Time: rigEpoch.Add(g.now).UnixMicro(), Form: op.Acking}
			g.submit(g.random.IntN(zoneRegisters), op.Op{Code: op.Add, Number: 1, ID: id})
		}
	}
	runtime.ReadMemStats(&after)
	w, round := g.work, 10*time.Microsecond
	b.Logf("%-9s %6v: a survivor's CPU %9v, longest step %7v; a silent node's %9v, %7v; all allocate %6.1f MB in %d objects", name, g.now-began,
		slices.Max(w.all[silentNodes:]).Round(round), slices.Max(w.longest[silentNodes:]).Round(round), w.all[0].Round(round), w.longest[0].Round(round),
		float64(after.TotalAlloc-before.TotalAlloc)/1e6, after.Mallocs-before.Mallocs)
}

func (g *rig) lasts(period time.Duration) func() bool {
	end := g.now + period
	return func() bool { return g.now >= end }
}

func (g *rig) ownedBy(nodes mesh) (slots int) {
	for _, n := range nodes {
		slots += n.paxos.Stats.OwnedSlots
	}
	return slots
}

// relink ends or opens the links of the silent nodes, as some of the nodes see it.
func (g *rig) relink(first, end int, change func(n, other *host)) {
	for i := first; i < end; i++ {
		g.work.turnTo(i)
		for k, other := range g.nodes {
			if k != i && min(i, k) < silentNodes {
				change(g.nodes[i], other)
			}
		}
	}
	g.work.turnTo(-1)
}

// BenchmarkSilentZone freezes two nodes for 10 s, and logs what each phase of that costs. It takes 6 GB.
func BenchmarkSilentZone(b *testing.B) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	g := newRig(b, false, Slots)
	for i := rigRegisters; i < zoneRegisters; i++ {
		if g.submit(i, op.Op{Code: op.Add, Number: 1}); i%2000 == 0 {
			g.step(b)
		}
	}
	g.settle(b)
	nothing, share := func() {}, g.ownedBy(g.nodes[:silentNodes])
	down := func(n, other *host) { n.PeerDown(other.cfg.ID) }
	up := func(n, other *host) { n.PeerUp(other.cfg.ID, other.cfg.Incarnation, other.cfg.Run) }
	freeze := func() { g.frozen = [5]bool{true, true} }
	thaw := func() {
		clear(g.frozen[:])
		for _, n := range g.nodes[:silentNodes] {
			n.Advance(g.now, rigEpoch.Add(g.now))
		}
		g.relink(0, silentNodes, down)
		g.relink(0, len(g.nodes), up)
	}
	for b.Loop() {
		g.phase(b, "healthy", nothing, g.lasts(time.Second))
		g.phase(b, "takeover", freeze, func() bool { return g.ownedBy(g.nodes[silentNodes:]) == Slots })
		g.phase(b, "lost", nothing, g.lasts(time.Second))
		g.phase(b, "unlinked", func() { g.relink(silentNodes, len(g.nodes), down) }, g.lasts(time.Second))
		g.phase(b, "away", nothing, g.lasts(8*time.Second))
		g.phase(b, "thaw", thaw, g.lasts(100*time.Millisecond))
		g.phase(b, "catch-up", nothing, func() bool { return g.ownedBy(g.nodes[:silentNodes]) > 0 })
		g.phase(b, "hand-over", nothing, func() bool { return g.ownedBy(g.nodes[:silentNodes]) == share })
	}
}
