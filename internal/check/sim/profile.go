package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
)

const (
	// maxDrift is how far a clock's rate may be from true time.
	maxDrift = 0.004
	// manySlots is for the few runs in which campaigns, catch-ups and moves must take turns.
	manySlots = 200
	maxNodes  = 7
	// One seed in raidEvery plays raids.
	raidEvery = 7
)

// profile is the character of one run. Each seed leaves most kinds of fault out
// and draws the rest far more often, which reaches rare orders of events sooner
// than an even mix would.
type profile struct {
	nodes, replicas, slots int
	limits                 engine.Limits
	window                 time.Duration
	sharding               sharding

	// latency, syncTime and batching are typical times for a frame, a commit, and
	// from an input to the step that takes it.
	latency, syncTime, batching time.Duration
	// hiccups and unruly are the chances that a frame is slow, and mishandled.
	hiccups, unruly float64
	// jams is the chance that a step is told that a link is jammed.
	jams float64
	// busy is machine.busy, for those that have none of their own.
	busy float64
	// timeouts is the chance that a link does not outlast a partition.
	timeouts float64

	clients, keys int
	uses          []use
	// think is a client's typical pause, and patience its wait for a reply before
	// it tries another node.
	think, patience time.Duration
	// These are shares of the commands.
	reads, deletes, withoutID, singleUse float64
	skewedClients, wrongClocks           bool
	// chains has clients chain some ids.
	chains bool
	// manyWrong lets the wall clock of more than one machine be wrong in a run.
	manyWrong bool

	length, faultGap time.Duration
	// outage is the longest that a fault lasts.
	outage time.Duration
	// ambush is the chance of a fault just as a node's standing in a slot changes.
	ambush float64
	// audits is the chance that a new owner is at once asked for every key.
	audits float64

	// scenes, unless zero, is how many are played in place of a storm, and cuts the
	// chance that anything in them is cut short.
	scenes int
	cuts   float64
	// chapters, unless zero, is the length of a saga that is played in place of a storm.
	chapters int
	// raids, flips and tears, unless zero, are how many are played in place of a storm.
	raids, flips, tears int
	// configures has the operator change the replicas and the window. The first then follows what is assured, and the second is the shortest.
	configures bool
	// extentSize, unless zero, takes the place of the small one.
	extentSize int

	// hiddenHarms is how many old disks that nothing reveals the cluster should survive
	// at a time. It follows from the setting.
	hiddenHarms int
	automatic   engine.Automatic
	// notes lets peers reveal old disks. Without them, only the assumption protects.
	notes bool
}

// timely reports whether monotonic clocks keep time.
func (p *profile) timely() bool { return p.scenes == 0 }

// outvoted reports whether a wrong wall clock may be all that a slot has to go by.
func (p *profile) outvoted() bool { return p.manyWrong || p.wrongClocks && p.replicas == 1 }

func drawProfile(t *timeline, faults []fault, opts Options) profile {
	rng := t.rng
	p := profile{
		replicas: pick(rng, 3, 3, 3, 3, 3, 3, 5, 5, 5, 1),
		slots:    pick(rng, 1, 1, 1, 2, 3),
		limits:   drawLimits(t),
		window:   pick(rng, 200*time.Millisecond, 400*time.Millisecond, time.Second, 2*time.Minute),

		latency:  t.between(50*time.Microsecond, 8*time.Millisecond),
		syncTime: t.between(100*time.Microsecond, 15*time.Millisecond),
		batching: t.between(5*time.Microsecond, 500*time.Microsecond),
		jams:     pick(rng, 0, 0, 0.3, 0.9),
		hiccups:  pick(rng, 0, 0, 0.003, 0.03),
		unruly:   pick(rng, 0, 0, 0, 0.003, 0.03),
		timeouts: pick(rng, 0.1, 0.5),

		clients:   2 + rng.IntN(3),
		keys:      pick(rng, 2, 4, 8, 16),
		uses:      []use{counter, setting, use(rng.IntN(int(rush))), use(rng.IntN(int(rush)))}[rng.IntN(3):],
		think:     t.between(20*time.Millisecond, 150*time.Millisecond),
		patience:  t.between(20*time.Millisecond, time.Second),
		reads:     pick(rng, 0.2, 0.5, 0.8),
		deletes:   pick(rng, 0, 0.1, 0.4),
		withoutID: pick(rng, 0, 0.1, 0.5),
		singleUse: pick(rng, 0, 0.5, 1),

		skewedClients: t.chance(0.1),
		wrongClocks:   t.chance(0.25),

		length:   t.between(time.Second, 5*time.Second),
		faultGap: t.between(40*time.Millisecond, 600*time.Millisecond),
		outage:   t.between(50*time.Millisecond, 3*time.Second),
		ambush:   pick(rng, 0, 0.03, 0.1, 0.3),
		audits:   pick(rng, 0, 0.3, 1),
	}
	p.nodes = max(3, p.replicas)
	if slices.ContainsFunc(faults, func(f fault) bool { return f.name == "move" }) {
		p.nodes = min(p.nodes+pick(rng, 0, 1, 2, 2, 3), maxNodes)
	}
	p.manyWrong = p.wrongClocks && p.clients == 2
	p.notes = p.replicas > 1 && p.keys > 4
	p.drawAssumption(t)
	switch {
	case opts.Tears:
		p.tear(t)
	case opts.Raids:
		p.arm(t)
	case opts.Flips:
		p.flip(t)
	case opts.Sagas || !opts.Scenes && t.chance(0.1):
		p.lengthen(t)
	case opts.Scenes || t.chance(0.5):
		p.stage(t)
	case t.chance(0.02):
		p.widen(t)
	case t.chance(0.06):
		p.keys, p.uses, p.withoutID = 1, []use{rush}, 0
		// Small limits would refuse the flood.
		roomy := engine.DefaultLimits()
		p.limits.Pending, p.limits.Waiting = roomy.Pending, roomy.Waiting
		p.limits.StepWork, p.limits.DeferredBytes = roomy.StepWork, roomy.DeferredBytes
	}
	return p
}

// drawAssumption decides what the cluster takes for granted once the grace has passed. No rule
// depends on the grace's length, so it may be far shorter than the real one.
func (p *profile) drawAssumption(t *timeline) {
	p.limits.Grace, p.automatic, p.hiddenHarms = t.between(time.Millisecond, time.Second), engine.FourOfFive, 1
	switch t.rng.IntN(8) {
	case 0:
		p.automatic, p.hiddenHarms = engine.BareMajority, 0
	case 1, 2, 3:
		p.automatic, p.hiddenHarms = engine.Strict, p.replicas/2
	}
}

// lengthen makes the run a saga, on a network that lets the cluster settle quickly.
func (p *profile) lengthen(t *timeline) {
	p.chapters, p.replicas = 6+t.rng.IntN(12), max(p.replicas, 3)
	p.nodes, p.keys = p.replicas+t.rng.IntN(3), 2+t.rng.IntN(5)
	p.latency, p.syncTime, p.ambush = p.latency/4, p.syncTime/4, p.ambush/4
	if t.chance(0.02) {
		p.widen(t)
		p.chapters /= 2
	}
}

// arm makes the run one of raids on one slot. Their faults last until each raid ends.
func (p *profile) arm(t *timeline) {
	p.raids, p.replicas, p.slots, p.keys = 3+t.rng.IntN(5), max(p.replicas, 3), 1, 1+t.rng.IntN(3)
	p.nodes = p.replicas + pick(t.rng, 0, 0, 1, 2)
	p.latency, p.syncTime, p.ambush, p.outage = p.latency/4, p.syncTime/4, 0, time.Hour
}

// widen gives the run hundreds of slots.
func (p *profile) widen(t *timeline) {
	p.slots, p.keys, p.ambush, p.audits = manySlots, 32, p.ambush/manySlots, p.audits/manySlots
	roomy := engine.DefaultLimits()
	p.limits.CatchUps = pick(t.rng, roomy.CatchUps, 16)
	p.limits.Moves, p.limits.CatchUpBytes = roomy.Moves, roomy.CatchUpBytes
	p.limits.UnstoredBytes, p.limits.PageBytes = roomy.UnstoredBytes, max(p.limits.PageBytes, 3000)
}

// stage makes the run one of scenes, in which little happens by itself.
func (p *profile) stage(t *timeline) {
	p.scenes, p.cuts = 8+t.rng.IntN(16), pick(t.rng, 0.2, 0.4, 0.7)
	p.slots, p.keys = pick(t.rng, 1, 1, 1, 2), 1+t.rng.IntN(4)
	p.latency, p.syncTime = p.latency/8, p.syncTime/8
	p.window = pick(t.rng, time.Millisecond, 100*time.Millisecond, 2*time.Minute)
	p.hiccups, p.ambush, p.outage = 0, p.ambush/4, t.between(time.Millisecond, 200*time.Millisecond)
	p.skewedClients, p.wrongClocks = false, false
	p.limits.Delay = 0 // A frozen clock would hold a paced frame for good.
}

func chooseFaults(rng *rand.Rand, names []string) (chosen []fault, err error) {
	for _, name := range names {
		i := slices.IndexFunc(faults, func(f fault) bool { return f.name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no fault %q; there are %v", name, faults)
		}
		chosen = append(chosen, faults[i])
	}
	for count := 2 + rng.IntN(5); len(names) == 0 && len(chosen) < count; {
		chosen = append(chosen, pick(rng, faults...))
	}
	return chosen, nil
}

// drawLimits makes limits small enough for a few keys to reach them.
func drawLimits(t *timeline) engine.Limits {
	l, rng := engine.DefaultLimits(), t.rng
	l.Pending = pick(rng, l.Pending, l.Pending, 4)
	l.Waiting = pick(rng, l.Waiting, l.Waiting, 3)
	l.Watches = pick(rng, l.Watches, 1)
	l.UnstoredBytes = pick(rng, l.UnstoredBytes, l.UnstoredBytes, 6000)
	l.LargeChange = pick(rng, l.LargeChange, 2000)
	l.PageRecords = pick(rng, l.PageRecords, 1, 3)
	l.PageBytes = pick(rng, l.PageBytes, 3000, 300, 1)
	l.PageParts = pick(rng, l.PageParts, 2, 5)
	l.FetchPages = pick(rng, l.FetchPages, 2)
	l.Calm = 1
	l.CatchUps = pick(rng, l.CatchUps, 1)
	l.CatchUpBytes = pick(rng, l.CatchUpBytes, 1)
	l.Suspicion = pick(rng, l.Suspicion, l.Suspicion, 5*time.Millisecond, 200*time.Millisecond)
	l.Moves = pick(rng, l.Moves, 1)
	l.Mesh = pick(rng, l.Mesh, 1)
	if l.TidyRecords = pick(rng, l.TidyRecords, 1, 1); l.TidyRecords == 1 {
		l.RestingKeys = 0
	}
	l.BucketRecords = pick(rng, l.BucketRecords, 2, 4)
	l.KeptBytes = pick[int64](rng, 0, 16<<10, 64<<10)
	l.StepWork = pick(rng, l.StepWork, 1, time.Microsecond)
	l.DeferredBytes = pick(rng, l.DeferredBytes, l.DeferredBytes, 1<<10)
	l.CostlyWindow = pick(rng, l.CostlyWindow, 1)
	l.CarryBytes = pick(rng, l.CarryBytes, 1, 300)
	l.ParcelBytes = pick(rng, l.ParcelBytes, 2000, 100)
	l.BurstBytes = pick(rng, l.BurstBytes, 1500)
	l.BusyRate = pick(rng, l.BusyRate, 0, 0, 5)
	return l
}
