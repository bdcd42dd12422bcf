package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/server/engine"
)

const farTrip = 60 * time.Millisecond

// tellOfSites plays a story on two sites of two nodes each, and a far one with the fifth.
func tellOfSites(t *testing.T, seed uint64, slots int, story func(w *world, far *process)) {
	tellSeeded(t, seed, 5, 0, func(p *profile) { p.slots = slots }, func(w *world) {
		far := w.machines[4].process
		for r := range w.net.lag {
			w.net.lag[r] = 0
			if r.from == far.machine || r.to == far.machine {
				w.net.lag[r] = farTrip / 2
			}
		}
		w.addKeys(8)
		w.far, w.placement = []engine.NodeID{far.id}, slices.Clone(w.placement)
		for slot, members := range w.placement {
			near := slices.DeleteFunc(slices.Clone(members), func(id engine.NodeID) bool { return id == far.id })
			w.placement[slot] = append(near, far.id)
		}
		w.spread()
		w.runFor(3 * time.Second)
		story(w, far)
	})
}

// busy has every key written through some nodes for a while.
func (w *world) busy(through []*process, length time.Duration) {
	for end := w.now + length; w.now < end; w.runFor(20 * time.Millisecond) {
		w.askOfEach(pick(w.rng, through...), w.keys, increment)
	}
}

func owned(p *process) int { return p.core.Stats().OwnedSlots }

func TestNearNodesMeasureTheFarOneAndDoNotWaitForIt(t *testing.T) {
	tellOfSites(t, 1, 8, func(w *world, far *process) {
		near := w.machines[0].process
		if trip := near.core.RoundTrip(far.id); trip < farTrip || trip > farTrip+time.Millisecond {
			t.Errorf("the round trip is measured as %v", trip)
		}
		attempts := w.askOfEach(near, w.keys, increment)
		w.expect(history.OK, attempts...)
		for _, a := range attempts {
			if took := a.record.Return - a.record.Call; took > farTrip/10 {
				t.Errorf("a write took %v", took)
			}
		}
	})
}

// Pre-vote, prepare, survey and sweep each take a trip to the far node, and a request that came through
// that node one and a half more. One more step in every takeover would break all three bounds.
func TestTheLossOfANearSiteIsRiddenOut(t *testing.T) {
	mean := expectWaits(t, 8, 5*farTrip, 7*farTrip, func(seed uint64) time.Duration { return loseANearSite(t, seed) })
	if mean > 390*time.Millisecond {
		t.Errorf("the mean of the longest waits was %v", mean)
	}
}

func loseANearSite(t *testing.T, seed uint64) (longest time.Duration) {
	const slots = 150
	tellOfSites(t, seed, slots, func(w *world, far *process) {
		lost, left := w.machines[:2], []*process{w.machines[2].process, w.machines[3].process}
		w.expect(history.OK, w.askOfEach(left[0], w.keys, increment)...)
		w.busy(w.running(), 100*time.Millisecond)
		began := w.now
		for _, m := range lost {
			m.losePower()
		}
		attempts := w.askOfEach(left[1], w.keys, increment)
		w.expect(history.OK, attempts...)
		longest = w.now - began
		w.runFor(began + 2*time.Second - w.now)
		if near := owned(left[0]) + owned(left[1]); near != slots || far.core.Stats().OwnedSlots != 0 {
			t.Errorf("after 2 s the near nodes own %d slots, and the far one %d", near, owned(far))
		}
	})
	return longest
}

func TestAFarNodeOwnsOnlyWhileNoNearOneCan(t *testing.T) {
	const slots = 8
	tellOfSites(t, 1, slots, func(w *world, far *process) {
		near := w.running()[:4]
		for _, p := range near {
			p.input(p.core.Drain)
		}
		w.runFor(3 * time.Second)
		if owned(far) != slots {
			t.Fatalf("the far node owns %d slots while all others are leaving", owned(far))
		}
		// This node is the preferred owner of only some of the slots.
		back := near[0].machine
		back.crash()
		back.boot()
		w.runFor(4 * time.Second)
		if owned(back.process) != slots {
			t.Errorf("the one near node that is fit owns %d slots", owned(back.process))
		}
	})
}

// lengthen has the round trip of some routes grow to a second, in steps that no node takes for silence.
func (w *world) lengthen(matches func(route) bool) {
	for range 50 {
		for _, r := range w.routesWhere(matches) {
			w.net.lag[r] += 10 * time.Millisecond
		}
		w.runFor(100 * time.Millisecond)
	}
}

func touching(p *process) func(route) bool {
	return func(r route) bool { return r.from == p.machine || r.to == p.machine }
}

// expectOwnersToStay watches them for longer than it takes to find that a node is remote.
func (w *world) expectOwnersToStay() {
	owners := func() (counts []int) {
		for _, p := range w.running() {
			counts = append(counts, owned(p))
		}
		return counts
	}
	before := owners()
	if w.runUntil(20*time.Second, time.Millisecond, func() bool { return !slices.Equal(owners(), before) }) {
		w.failf("the nodes owned %v slots, and now %v", before, owners())
	}
}

// The map does not call the node far in this story, as no call to the steward would get through.
func TestANodeThatIsASecondAwayGivesUpItsSlotsUntilItIsNear(t *testing.T) {
	tellOfThreeOwners(t, func(w *world, n []*process) {
		w.lengthen(touching(n[0]))
		w.runFor(12 * time.Second)
		w.expect(history.OK, w.askOfEach(n[1], w.keys, increment)...)
		w.expectOwnersToStay()
		w.setRoundTrip(time.Millisecond)
		if !w.runUntil(10*time.Second, 10*time.Millisecond, func() bool { return owned(n[0]) == 1 }) {
			w.failf("it has not got its slot back")
		}
	})
}

func TestARemoteNodeBehindARelayGivesUpItsSlots(t *testing.T) {
	tellOfThreeOwners(t, func(w *world, n []*process) {
		w.cutBetween(n[0], n[2])
		w.runFor(3 * time.Second)
		w.lengthen(touching(n[0]))
		w.runFor(12 * time.Second)
		w.expect(history.OK, w.askOfEach(n[1], w.keys, increment)...)
		w.expectOwnersToStay()
		w.setRoundTrip(time.Millisecond)
	})
}

func TestNoSlotIsHandedToANodeThatIsASecondAway(t *testing.T) {
	tellOfThreeOwners(t, func(w *world, n []*process) {
		for _, r := range w.routesWhere(touching(n[0])) {
			w.net.lag[r] = 500 * time.Millisecond
		}
		w.runFor(12 * time.Second)
		w.expectOwnersToStay()
		w.setRoundTrip(time.Millisecond)
	})
}

func TestOwnersStayIfNoNearerMajorityCouldServe(t *testing.T) {
	for name, prepare := range map[string]func(n []*process) func(route) bool{
		"all are far apart": func([]*process) func(route) bool { return func(route) bool { return true } },
		"one link is long":  func(n []*process) func(route) bool { return between(n[0], n[1]) },
		"the majority needs the far node": func(n []*process) func(route) bool {
			n[2].kill(false)
			return touching(n[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfThreeOwners(t, func(w *world, n []*process) {
				long := prepare(n)
				w.runFor(time.Second)
				w.lengthen(long)
				w.expectOwnersToStay()
				w.setRoundTrip(time.Millisecond)
			})
		})
	}
}
