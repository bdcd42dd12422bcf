package sim

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/server/engine"
)

const oneWay = 10 * time.Millisecond

var (
	increment = history.Command{Kind: history.Add, Value: 1}
	read      = history.Command{Kind: history.Get}
)

// tell plays a story on nodes that share one slot, with 20 ms round trips
// and a disk that takes next to no time. The history is checked afterwards.
func tell(t *testing.T, nodes, keys int, story func(w *world)) {
	tellWith(t, nodes, keys, func(*profile) {}, story)
}

func replicas(count int) func(*profile) { return func(p *profile) { p.replicas = count } }

// unpaced is for stories that freeze clocks, which would hold a paced frame for good. A node
// with a frozen clock sends no heartbeats either, so it is given as long as one at rest.
func unpaced(p *profile) { p.limits.Delay, p.limits.Suspicion = 0, time.Second }

func tellWith(t *testing.T, nodes, keys int, adjust func(*profile), story func(w *world)) {
	tellSeeded(t, 1, nodes, keys, adjust, story)
}

// expectWaits is for stories whose longest wait depends on the luck of the draw. It plays one
// with several seeds. The luckiest must meet the target, and all must keep within the limit.
// It returns their mean.
func expectWaits(t *testing.T, seeds uint64, target, limit time.Duration, play func(seed uint64) (longest time.Duration)) (mean time.Duration) {
	var waits []time.Duration
	for seed := range seeds {
		waits = append(waits, play(seed+1))
		mean += waits[seed] / time.Duration(seeds)
	}
	t.Logf("the longest waits were %v, with a mean of %v", waits, mean)
	if slices.Min(waits) > target || slices.Max(waits) > limit {
		t.Errorf("the longest waits were %v; the target is %v, and the limit %v", waits, target, limit)
	}
	return mean
}

func tellSeeded(t *testing.T, seed uint64, nodes, keys int, adjust func(*profile), story func(w *world)) {
	tellIn(t, newWorld(seed, nil), nodes, keys, adjust, story)
}

func tellIn(t *testing.T, w *world, nodes, keys int, adjust func(*profile), story func(w *world)) {
	w.profile = profile{
		nodes: nodes, replicas: nodes, slots: 1, limits: engine.DefaultLimits(), window: time.Minute,
		latency: 20 * time.Microsecond, syncTime: 100 * time.Microsecond, batching: 10 * time.Microsecond,
		outage: time.Hour,
	}
	w.profile.limits.TidyRecords = 1
	adjust(&w.profile)
	for i := range keys {
		w.keys = append(w.keys, &key{name: fmt.Sprint("k", i), use: counter})
	}
	err := w.guard(func() {
		w.found()
		for _, r := range w.routesWhere(func(route) bool { return true }) {
			w.net.lag[r] = oneWay
		}
		w.runFor(time.Second)
		story(w)
		w.heal()
		w.awaitHealth()
		w.settle()
		w.readAll()
		w.checkHistories()
	})
	if err != nil {
		t.Fatal(err)
	}
}

func (w *world) owner() *process { return w.find(func(p *process) bool { return p.seen[0].serving }) }

func (w *world) follower() *process {
	return w.find(func(p *process) bool { return !p.seen[0].serving })
}

func (w *world) find(matches func(*process) bool) *process {
	return w.running()[slices.IndexFunc(w.running(), matches)]
}

// ask sends a command on a connection of its own.
func (w *world) ask(to *process, k *key, command history.Command) *attempt {
	c := &client{world: w}
	w.clients = append(w.clients, c)
	c.connect(to)
	return c.send(c.newOperation(k, command), false)
}

func (w *world) askOfEach(to *process, keys []*key, command history.Command) (attempts []*attempt) {
	for _, k := range keys {
		attempts = append(attempts, w.ask(to, k, command))
	}
	return attempts
}

func (w *world) expect(outcome history.Outcome, attempts ...*attempt) {
	w.awaitAnswers()
	for _, a := range attempts {
		if a.record.Outcome != outcome {
			w.failf("expected %v: %v", outcome, a.record)
		}
	}
}

func (w *world) sum(of func(engine.Stats) uint64) (sum uint64) {
	for _, p := range w.running() {
		sum += of(p.core.Stats())
	}
	return sum
}

func TestAWriteAndAReadTakeOneRoundTrip(t *testing.T) {
	tell(t, 5, 1, func(w *world) {
		for _, command := range []history.Command{increment, increment, read, increment, read} {
			for i, to := range []*process{w.owner(), w.follower()} {
				a := w.ask(to, w.keys[0], command)
				w.expect(history.OK, a)
				// Forwarding is a round trip of its own.
				if took := a.record.Return - a.record.Call; took.Round(oneWay/2) != time.Duration(i+1)*2*oneWay {
					t.Errorf("%s through %v took %v", command.Kind, to, took)
				}
			}
		}
	})
}

func TestWaitingWritesShareAnAccept(t *testing.T) {
	tell(t, 5, 1, func(w *world) {
		owner := w.owner()
		before := owner.core.Stats().Accepts
		w.expect(history.OK, w.askOfEach(owner, slices.Repeat(w.keys, 8), increment)...)
		if accepts := owner.core.Stats().Accepts - before; accepts != 1 {
			t.Errorf("8 writes took %d accepts", accepts)
		}
	})
}

// An acceptor dies with accepts on their way, and then the owner dies after
// reaching only one other. Those registers are split.
func TestAReadStormRepairsEachSplitRegisterOnce(t *testing.T) {
	const keys, split = 50, 10
	tell(t, 5, keys, func(w *world) {
		owner := w.owner()
		w.expect(history.OK, w.askOfEach(owner, w.keys, increment)...)
		writes := w.askOfEach(owner, w.keys[:split], increment)
		w.runFor(oneWay / 2)
		w.follower().crash()
		lucky := w.follower()
		w.cut(w.routesWhere(func(r route) bool { return r.from == owner.machine && r.to != lucky.machine }))
		w.runFor(2 * oneWay)
		owner.crash()
		w.expect(history.Lost, writes...)

		storm := func() {
			for range 20 {
				w.expect(history.OK, w.askOfEach(pick(w.rng, w.running()...), w.keys, read)...)
			}
		}
		storm()
		if repairs := w.sum(func(s engine.Stats) uint64 { return s.RepairWrites }); repairs == 0 || repairs > split {
			t.Errorf("%d repair writes for %d split registers", repairs, split)
		}
		commits := w.totals.Commits
		storm()
		if w.totals.Commits != commits {
			t.Errorf("reads led to %d commits", w.totals.Commits-commits)
		}
	})
}

func TestAnOwnerThatIsCutOffRefuses(t *testing.T) {
	tell(t, 5, 1, func(w *world) {
		old := w.owner()
		w.expect(history.OK, w.ask(old, w.keys[0], increment))
		w.cut(w.routesWhere(func(r route) bool { return r.from == old.machine || r.to == old.machine }))
		w.expect(history.Refused, w.ask(old, w.keys[0], read))
		w.expect(history.Refused, w.ask(old, w.keys[0], increment))
		w.expect(history.OK, w.ask(w.owner(), w.keys[0], increment))
	})
}

// block cuts the routes from one machine to others.
func (w *world) block(from *machine, to ...*machine) (heal func()) {
	heal = sync.OnceFunc(w.net.cut(w.routesWhere(func(r route) bool { return r.from == from && slices.Contains(to, r.to) })))
	w.repairs = append(w.repairs, heal)
	return heal
}

// A rebooted node x asks y and z for promises, and y's is delayed. Meanwhile y and
// z go on under a higher epoch, and z comes back with an old disk. When y's promise
// arrives, x has had one from every member, but must not found a tenure on them.
func TestStalePromisesFromEveryMemberAreNoQuorum(t *testing.T) {
	tellWith(t, 3, 1, unpaced, func(w *world) {
		x, k := w.owner().machine, w.keys[0]
		others := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == x })
		y, z := others[0], others[1]
		w.expect(history.OK, w.ask(x.process, k, increment))
		backup, epoch := z.file.Clone(), x.process.seen[0].epoch

		joinYZ, joinZY := w.block(y, z), w.block(z, y)
		y.clock.frozen, z.clock.frozen = true, true
		x.powerOff()
		x.boot()
		w.runFor(4 * oneWay)
		w.ask(y.process, k, read) // A wanted slot has x campaign before it finds the frozen nodes silent.
		w.runWhile(time.Second, func() bool { return x.process.seen[0].epoch <= epoch })
		x.clock.frozen = true
		deliverPromise := w.block(y, x)
		w.runFor(3 * oneWay)
		delayed := y.process.links[x.id]
		upToPromise := len(delayed.held)
		w.block(x, y)
		joinXZ, joinZX := w.block(x, z), w.block(z, x)
		w.net.abort(z.process.links[x.id])
		if y.process.seen[0].epoch != epoch+1 || z.process.seen[0].epoch != epoch+1 {
			w.failf("x did not get its promises")
		}

		joinYZ()
		joinZY()
		y.clock.frozen, z.clock.frozen = false, false
		w.runFor(time.Second)
		w.expect(history.OK, w.ask(y.process, k, increment))

		w.block(y, z)
		w.block(z, y)
		z.kill(false)
		z.file = backup
		z.boot()
		joinXZ()
		joinZX()
		w.runFor(10 * oneWay)
		delayed.held = delayed.held[:upToPromise]
		deliverPromise()
		w.net.abort(delayed)
		w.block(y, x)
		w.runFor(10 * oneWay)
		x.clock.frozen = false
		w.ask(x.process, k, read)
		w.awaitAnswers()
	})
}

// The owner dies after it has removed a deleted register and before the sweep, so
// only a tombstone tells the member that missed the deletion about it.
func TestADeletionOutlastsItsOwner(t *testing.T) {
	tell(t, 3, 8, func(w *world) {
		w.profile.withoutID = 1 // Receipts would keep the registers.
		owner, absent := w.owner(), w.follower().machine
		w.expect(history.OK, w.askOfEach(owner, w.keys, history.Command{Kind: history.Set, Value: 1})...)
		w.block(absent, w.machines...)
		w.block(owner.machine, absent)
		w.net.abort(owner.links[absent.id])
		w.expect(history.OK, w.askOfEach(owner, w.keys, history.Command{Kind: history.Del})...)
		kept := owner.core.Stats().LiveBytes
		w.runWhile(10*time.Second, func() bool { return owner.core.Stats().LiveBytes >= kept })
		if owner.core.Stats().LiveBytes >= kept {
			w.failf("nothing was collected")
		}
		owner.kill(false)
		for _, repair := range w.repairs {
			repair()
		}
		w.readAll()
	})
}

func TestDeletionGivesTheDiskBack(t *testing.T) {
	const kept = 20
	tell(t, 3, 1500, func(w *world) {
		for _, k := range w.keys {
			k.use = document
		}
		w.profile.withoutID = 1
		w.expect(history.OK, w.askOfEach(w.owner(), w.keys, history.Command{Kind: history.Set, Value: 0x01020304050607})...)
		w.expect(history.OK, w.askOfEach(w.owner(), w.keys[kept:], history.Command{Kind: history.Del})...)
		full := w.owner().file.Allocated()
		w.runFor(30 * time.Second)
		for _, p := range w.running() {
			if now, records := p.file.Allocated(), p.core.Stats().Records; now > full/4 || records != kept+1 {
				t.Errorf("%v went from %d bytes to %d, and holds %d records", p, full, now, records)
			}
			p.powerOff()
		}
	})
}
