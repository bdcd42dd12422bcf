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
	tellSeeded(t, seed, 5, 0, func(p *profile) { p.slots, p.limits.Campaigns = slots, 2 }, func(w *world) {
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
