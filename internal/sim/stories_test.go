package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/history"
	"github.com/regrid/regrid/internal/paxos"
	"github.com/regrid/regrid/internal/store/fakedisk"
)

const oneWay = 10 * time.Millisecond

var (
	increment = history.Command{Kind: history.Add, Value: 1}
	read      = history.Command{Kind: history.Get}
)

// tell plays a story on five nodes that share one slot, with 20 ms round trips
// and a disk that takes next to no time. The history is checked afterwards.
func tell(t *testing.T, keys int, story func(w *world)) {
	w := newWorld(1, nil)
	w.profile = profile{
		nodes: 5, replicas: 5, slots: 1, limits: paxos.DefaultLimits(), window: time.Minute,
		latency: 20 * time.Microsecond, syncTime: 100 * time.Microsecond, batching: 10 * time.Microsecond,
		outage: time.Hour,
	}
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

func (w *world) follower() *process { return w.find(func(p *process) bool { return !p.seen[0].serving }) }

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

func (w *world) sum(of func(paxos.Stats) uint64) (sum uint64) {
	for _, p := range w.running() {
		sum += of(p.core.Stats())
	}
	return sum
}

func TestAWriteAndAReadTakeOneRoundTrip(t *testing.T) {
	tell(t, 1, func(w *world) {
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
	tell(t, 1, func(w *world) {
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
	tell(t, keys, func(w *world) {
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
		if repairs := w.sum(func(s paxos.Stats) uint64 { return s.RepairWrites }); repairs == 0 || repairs > split {
			t.Errorf("%d repair writes for %d split registers", repairs, split)
		}
		commits := w.totals.Commits
		if storm(); w.totals.Commits != commits {
			t.Errorf("reads led to %d commits", w.totals.Commits-commits)
		}
	})
}

func TestAnOwnerThatIsCutOffRefuses(t *testing.T) {
	tell(t, 1, func(w *world) {
		old := w.owner()
		w.expect(history.OK, w.ask(old, w.keys[0], increment))
		w.cut(w.routesWhere(func(r route) bool { return r.from == old.machine || r.to == old.machine }))
		w.expect(history.Refused, w.ask(old, w.keys[0], read))
		w.expect(history.Refused, w.ask(old, w.keys[0], increment))
		w.expect(history.OK, w.ask(w.owner(), w.keys[0], increment))
	})
}

func TestARebootedMajorityWaitsForEveryMember(t *testing.T) {
	tell(t, 1, func(w *world) {
		w.expect(history.OK, w.ask(w.owner(), w.keys[0], increment))
		for _, m := range w.machines {
			m.powerOff()
		}
		for _, m := range w.machines[1:] {
			m.boot()
		}
		w.runFor(3 * time.Second)
		w.expect(history.Refused, w.ask(w.follower(), w.keys[0], read))

		w.gone, w.machines[0].scrapped = append(w.gone, w.machines[0].id), true
		w.declareLosses()
		if answer := w.insist(&operation{Command: read, key: w.keys[0]}, false); answer.Seen != 1 {
			t.Errorf("after the loss was declared: %+v", answer)
		}
		w.ids = w.ids[1:]
		w.addMachine(w.newID(), &fakedisk.File{})
		w.replace(w.isGone)
	})
}
