package cluster

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/placement"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/shard"
	"github.com/regrid/regrid/internal/wait"
)

const (
	// glanceEvery is how soon a change in the number of owned slots is noticed.
	glanceEvery = 500 * time.Millisecond
	// scanEvery is how often rates are measured, and the steward reminded.
	scanEvery = time.Second
	// idleScanEvery is how often a node with nothing to report looks for silent
	// neighbours.
	idleScanEvery = 10 * time.Second

	// A slot is hot at hotRate operations a second, if that is also hotFactor
	// times the rate of its owner's median slot.
	hotRate, hotFactor = 200, 4
	// maxHot bounds the hot slots that one node reports.
	maxHot = 32
)

// pulse is what a node tells the steward. At rest it is empty, and is not sent.
type pulse struct {
	From engine.NodeID `json:"from"`
	// StandIn holds the slots that the node owns though the map prefers another.
	StandIn slotset.Set         `json:"standIn,omitzero"`
	Hot     []placement.HotSlot `json:"hot,omitempty"`
	// Load comes with Hot. So does Usual, the mean operations a second of the node's other slots.
	Load  *placement.Load `json:"load,omitempty"`
	Usual float64         `json:"usual,omitempty"`
	// Dead lists the neighbours that have been silent, or whose disks have been, for Config.RepairAfter. Stuck lists those
	// that have not caught up for as long. Abandoned has those of either that have been so for outageFactor times as long.
	Dead      []engine.NodeID `json:"dead,omitempty"`
	Stuck     []engine.NodeID `json:"stuck,omitempty"`
	Abandoned []engine.NodeID `json:"abandoned,omitempty"`
	// Distance is the node's own, if the map's is wrong.
	Distance *placement.Distance `json:"distance,omitempty"`
	// Gap is how much later than usual the next pulse may come.
	Gap time.Duration `json:"gap,omitempty"`
}

func (p pulse) empty() bool {
	return p.StandIn.IsZero() && len(p.Hot) == 0 && len(p.Dead)+len(p.Stuck) == 0 && p.Distance == nil
}

// urgent reports whether the steward compares the pulse with those of the same second.
func (p pulse) urgent() bool { return len(p.Hot) > 0 || p.Distance != nil }

// watcher is what the scans of one node remember.
type watcher struct {
	scanned time.Time
	// quiet is the last time at which hardly anything had run since the scan, and before what
	// had. Rates count from then, so that a sudden load shows at once.
	quiet       time.Time
	before      uint64
	stats       engine.Stats
	eventful    bool // the last scan found something to keep an eye on
	counts      map[uint16]slotCount
	silentSince map[engine.NodeID]time.Time
	arrears     arrears
	rates       []float64
	gauge       gauge
}

// slotCount is how many operations a slot had run in an epoch, as of the last scan.
type slotCount struct {
	epoch      uint32
	operations uint64
}

// watch looks at the slots that this node owns, and reports what is unusual.
func (a *Agent) watch(ctx context.Context) {
	w := &watcher{counts: map[uint16]slotCount{}}
	told := false
	var turns turns
	for wait.For(ctx, untilBeat(glanceEvery, 0)) {
		var p pulse
		stats, distance := w.glance(a)
		if a.Founded() && (w.due(stats) || distance != nil && !w.eventful) {
			w.stats, p = stats, w.scan(a)
			p.Distance = distance
			if len(p.Hot) > 0 {
				p.Load = new(a.meter.latest())
			}
			w.eventful = told || !p.empty() || len(w.silentSince)+len(w.arrears.members) > 0
		}
		if p.From == 0 || !told && p.empty() {
			continue
		}
		if !p.urgent() {
			p.Gap = lap(a.currentMap())
		}
		if p.urgent() || turns.take(time.Now(), p.Gap) {
			_, _ = callSteward(ctx, a, pulseCall, scanEvery/2, p) // a later scan repeats it
			told = !p.empty()
		}
	}
}

// glance returns the core's counters, and this node's distance if the map's is wrong.
func (w *watcher) glance(a *Agent) (stats engine.Stats, distance *placement.Distance) {
	m := a.currentMap()
	if m == nil {
		return stats, nil
	}
	group := m.Layout.Group(a.self.ID)
	var hot []engine.HotKey
	a.node.Do(func(core *shard.Set) {
		stats, hot = core.Stats(), core.HotKeys()
		if measured, known := measureDistance(core, group); known {
			distance = w.gauge.observe(time.Now(), m.Distances[a.self.ID], measured)
		}
	})
	a.peaks.Note(time.Now(), a.self.Name, hot)
	a.meter.read(time.Now(), a.node.Effort(), stats.Operations)
	return stats, distance
}

// due spares a node at rest most scans, which hold up the core.
func (w *watcher) due(stats engine.Stats) bool {
	now := time.Now()
	since, busy := now.Sub(w.scanned), stats.Operations-w.stats.Operations >= hotRate
	onBeat := now.Round(glanceEvery).Equal(now.Round(glanceEvery).Truncate(scanEvery)) || since > scanEvery+glanceEvery/2
	due := stats.OwnedSlots != w.stats.OwnedSlots || since >= idleScanEvery || onBeat && (busy || w.eventful)
	if !due && !busy {
		w.quiet, w.before = now, stats.Operations-w.stats.Operations
	}
	return due
}

func (w *watcher) scan(a *Agent) pulse {
	now, m := time.Now(), a.currentMap()
	elapsed, before := now.Sub(w.quiet).Seconds(), float64(w.before)
	p, silent := pulse{From: a.self.ID}, map[engine.NodeID]time.Time{}
	suspects := map[engine.NodeID]bool{}
	w.scanned, w.quiet, w.before, w.rates = now, now, 0, w.rates[:0]
	a.node.Report(true, func(r *engine.SlotReport) {
		if m.Members(r.Slot)[0] != a.self.ID {
			p.StandIn.Add(r.Slot)
		}
		addSuspects(suspects, r, m.Members(r.Slot))
		w.arrears.note(r)
		rate := max(float64(w.operationsSinceScan(r))-before, 0) / elapsed
		w.rates = append(w.rates, rate)
		if rate >= hotRate {
			p.Hot = append(p.Hot, placement.HotSlot{Slot: r.Slot, Owner: a.self.ID, PerSecond: rate, Takers: takers(r, a.self.ID)})
		}
	})
	a.node.Do(func(core *shard.Set) {
		for id, stalled := range suspects {
			if stalled || !core.Hears(id) {
				silent[id] = cmp.Or(w.silentSince[id], now)
			}
		}
	})
	p.Hot, w.silentSince = hottest(p.Hot, w.rates), silent
	p.Usual = usualRate(w.rates, len(p.Hot))
	w.arrears.endScan(now)
	a.stuck.Store(new(w.arrears.stuck(0)))
	if wait := a.config.RepairAfter; wait > 0 {
		p.Dead, p.Stuck = w.overdue(now, wait)
		dead, stuck := w.overdue(now, outageFactor*wait)
		p.Abandoned = slices.Concat(dead, stuck)
	}
	return p
}

// overdue returns the members that have been of no use for so long.
func (w *watcher) overdue(now time.Time, wait time.Duration) (dead, stuck []engine.NodeID) {
	for id, since := range w.silentSince {
		if now.Sub(since) >= wait {
			dead = append(dead, id)
		}
	}
	return dead, w.arrears.stuck(wait)
}

// addSuspects notes for each whether its disk is stalled. It includes the nodes to which the slot should move.
// One that died as it joined is a member of no slot, yet holds up all that wait for it.
func addSuspects(suspects map[engine.NodeID]bool, r *engine.SlotReport, wanted []engine.NodeID) {
	for _, member := range r.Members {
		if !member.Reachable || member.Stalled {
			suspects[member.ID] = member.Stalled
		}
	}
	if r.Moving {
		for _, id := range wanted {
			if _, noted := suspects[id]; !noted {
				suspects[id] = false
			}
		}
	}
}

func (w *watcher) operationsSinceScan(r *engine.SlotReport) uint64 {
	if r.Operations == 0 {
		return 0
	}
	last := w.counts[r.Slot]
	w.counts[r.Slot] = slotCount{r.Epoch, r.Operations}
	if last.epoch != r.Epoch || last.operations > r.Operations {
		return r.Operations
	}
	return r.Operations - last.operations
}

func takers(r *engine.SlotReport, self engine.NodeID) []engine.NodeID {
	var ids []engine.NodeID
	for _, m := range r.Members {
		// Under load every member is a little behind, so CaughtUp is not asked for.
		if m.ID != self && m.Voter && m.Ready && m.Trusted {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// hottest keeps the busy slots that stand out from their owner's others.
func hottest(busy []placement.HotSlot, rates []float64) []placement.HotSlot {
	if len(busy) == 0 {
		return nil
	}
	slices.Sort(rates)
	bar := hotFactor * rates[(len(rates)-1)/2]
	busy = slices.DeleteFunc(busy, func(h placement.HotSlot) bool { return h.PerSecond < bar })
	slices.SortFunc(busy, busiestFirst)
	return busy[:min(len(busy), maxHot)]
}

func busiestFirst(a, b placement.HotSlot) int { return cmp.Compare(b.PerSecond, a.PerSecond) }

// usualRate takes the rates as hottest has sorted them.
func usualRate(rates []float64, hot int) (mean float64) {
	if hot == 0 {
		return 0
	}
	for _, rate := range rates[:len(rates)-hot] {
		mean += rate / float64(len(rates)-hot)
	}
	return mean
}
