package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/server/engine"
)

func relayed(s engine.Stats) uint64   { return s.Relayed }
func takeovers(s engine.Stats) uint64 { return s.Takeovers }

func TestAMemberThatCannotReachItsOwnerGoesRound(t *testing.T) {
	tell(t, 5, 1, func(w *world) {
		owner, shunned := w.owner(), w.follower()
		routes := []route{{owner.machine, shunned.machine}, {shunned.machine, owner.machine}}
		heal := w.net.cut(routes)
		w.net.timeOut(routes)
		before := w.sum(takeovers)
		w.runFor(1500 * time.Millisecond)
		w.expect(history.OK, w.ask(shunned, w.keys[0], increment), w.ask(shunned, w.keys[0], read))
		w.runFor(time.Second)
		if w.ailment() != nil || w.sum(takeovers) != before {
			t.Errorf("%d takeovers, and then: %v", w.sum(takeovers)-before, w.ailment())
		}

		heal()
		w.runFor(time.Second)
		before = w.sum(relayed)
		w.runFor(time.Second)
		if w.sum(relayed) != before {
			t.Error("the relay is still used after the healing")
		}
	})
}

// askThroughAll reads or writes the first key once through every node, a few at a time.
func (w *world) askThroughAll(command history.Command) {
	for some := range slices.Chunk(w.running(), 5) {
		var attempts []*attempt
		for _, p := range some {
			attempts = append(attempts, w.ask(p, w.keys[0], command))
		}
		w.expect(history.OK, attempts...)
	}
}

func TestAnOwnerInALargeClusterHasFewLinks(t *testing.T) {
	const nodes, width, members = 400, 20, 5
	tellWith(t, nodes, 1, replicas(members), func(w *world) {
		w.askThroughAll(increment)
		for _, p := range w.running() {
			if len(p.links) > 2*width+members {
				t.Errorf("%v has %d links", p, len(p.links))
			}
		}
	})
}

func TestForwardsOutlastTheirRelay(t *testing.T) {
	tellWith(t, 100, 1, replicas(5), func(w *world) {
		w.askThroughAll(increment)
		for _, fail := range []func(*machine){(*machine).crash, (*machine).losePower} {
			relay := w.find(func(p *process) bool { return !p.seen[0].held && p.core.Stats().Relayed > 10 })
			fail(relay.machine)
			w.askThroughAll(increment)
		}
	})
}

func TestARelayReportsAKilledOwnerAtOnce(t *testing.T) {
	tellWith(t, 100, 1, replicas(5), func(w *world) {
		w.askThroughAll(increment)
		owner := w.owner()
		far := w.find(func(p *process) bool { return !p.seen[0].held && p != owner && p.links[owner.id] == nil })
		a := w.ask(far, w.keys[0], increment)
		w.runFor(5 * oneWay / 2)
		owner.crash()
		w.runFor(3 * oneWay)
		if far.core.Hears(owner.id) {
			t.Error("the forwarder still waits for the owner")
		}
		w.expect(history.OK, a)
	})
}

// Two pairs lose sight of each other, in silence, while one node reaches all.
func TestABridgeCarriesRequestsWithoutAnError(t *testing.T) {
	tell(t, 5, 1, func(w *world) {
		owner := w.owner()
		others := slices.DeleteFunc(w.running(), func(p *process) bool { return p == owner })
		near, far := []*machine{owner.machine, others[0].machine}, []*machine{others[1].machine, others[2].machine}
		for i := range near {
			w.block(near[i], far...)
			w.block(far[i], near...)
		}
		before := w.sum(takeovers)
		w.expect(history.OK, w.readEvery(10*time.Millisecond, 2*time.Second, others[1], others[2])...)
		if w.sum(takeovers) != before {
			t.Errorf("%d takeovers", w.sum(takeovers)-before)
		}
	})
}

// In a grid of seven, the first row holds the slot, and the last node's own column leads to it only through the first node.
func TestAForwarderInAShortRowOutlastsItsOnlyCorner(t *testing.T) {
	tellWith(t, 7, 0, func(p *profile) { p.replicas, p.slots, p.limits.Mesh = 3, 1, 1 }, func(w *world) {
		w.addKeys(1)
		n := w.running()
		w.placeAtOnce(placement{{n[0].id, n[1].id, n[2].id}})
		w.runFor(5 * time.Second)
		n[0].kill(false)
		w.runFor(2 * time.Second)
		w.expect(history.OK, w.ask(n[6], w.keys[0], increment))
	})
}

// In a grid of seven, the last node loses the first, the fifth and the sixth, which lead to the second and the third. The way to
// one of those owners is then nested. It is the slowest to name the other, and cannot relay to it.
func TestAForwarderWithoutACornerReachesASecondOwner(t *testing.T) {
	tellWith(t, 7, 0, func(p *profile) { p.replicas, p.slots, p.limits.Mesh = 5, 2, 1 }, func(w *world) {
		w.addKeys(2)
		w.setRoundTrip(100 * time.Microsecond)
		n := w.running()
		w.placeAtOnce(placement{{n[1].id, n[2].id, n[3].id, n[4].id, n[5].id}, {n[2].id, n[1].id, n[3].id, n[4].id, n[5].id}})
		w.runFor(5 * time.Second)
		n[0].kill(false)
		n[6].kill(false) // It forgets all owners and ways.
		n[6].boot()
		w.block(n[6].machine, n[4].machine, n[5].machine)
		w.runFor(2 * time.Second)
		for _, k := range w.keys {
			w.expect(history.OK, w.ask(n[6].process, k, increment))
		}
	})
}
