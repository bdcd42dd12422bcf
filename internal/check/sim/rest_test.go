package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/server/engine/timing"
)

// These stories are of clusters in which most nodes have little to do, or little CPU to do it with.

// tellOfFiveAmongMany is tellOfOwners for nodes that take their cluster for a large one.
func tellOfFiveAmongMany(t *testing.T, story func(w *world, n []*process)) {
	tellOfOwners(t, 5, story, func(p *profile) { p.limits.Mesh = 4 })
}

func TestAnIdleNodeWakesAndSendsOnlyFiveTimesASecond(t *testing.T) {
	const nodes, beats = 5, 20
	tellOfFiveAmongMany(t, func(w *world, _ []*process) {
		w.runFor(3 * time.Second)
		before := w.totals
		w.runFor(beats * timing.RestTick)
		frames, steps := w.totals.Frames-before.Frames, w.totals.Steps-before.Steps
		if frames > (beats+1)*nodes*(nodes-1) || steps > frames+(beats+1)*nodes {
			t.Errorf("%d beats took %d frames and %d steps", beats, frames, steps)
		}
	})
}

func TestARequestSoonFindsThatAnIdleOwnerHasFrozen(t *testing.T) {
	for through := 1; through < 5; through++ {
		tellOfFiveAmongMany(t, func(w *world, n []*process) {
			w.runFor(3*time.Second + time.Duration(through)*timing.IdleTick)
			n[0].paused = true
			w.expectWithin(110*time.Millisecond, history.OK, w.askOfEach(n[through], w.keys, increment)...)
			n[0].resume()
		})
	}
}

func TestAnIdleOwnerThatFreezesIsReplacedWithoutARequest(t *testing.T) {
	for phase := range time.Duration(4) {
		tellOfFiveAmongMany(t, func(w *world, n []*process) {
			w.runFor(3*time.Second + phase*timing.IdleTick)
			n[0].paused = true
			if w.runFor(timing.CutOffAfter); !n[1].seen[0].serving {
				t.Error("its heir does not serve")
			}
			n[0].resume()
		})
	}
}

func TestLinksThatKeepFallingIdleAndWakingCostNoTakeover(t *testing.T) {
	tellOfFiveAmongMany(t, func(w *world, n []*process) {
		for gap := 400 * time.Millisecond; gap < time.Second; gap += 13 * time.Millisecond {
			w.expectWithin(10*time.Millisecond, history.OK, w.askOfEach(n[1], w.keys, increment)...)
			w.expectNoTakeover(gap)
		}
	})
}

func TestAPauseOfAllNodesAtRestCostsNoTakeover(t *testing.T) {
	tellOfFiveAmongMany(t, func(w *world, n []*process) {
		for phase := range time.Duration(8) {
			w.expectNoTakeover(4*time.Second + phase*25*time.Millisecond)
			for i, p := range n {
				p.paused = true
				w.after(time.Second+time.Duration(i)*10*time.Millisecond, p.resume)
			}
		}
		w.expectNoTakeover(2 * time.Second)
	})
}

func TestALateOwnerIsBenchedThoughItsLinksWereAtRest(t *testing.T) {
	tellOfFiveAmongMany(t, func(w *world, n []*process) {
		w.runFor(3 * time.Second)
		for _, r := range w.routesWhere(func(r route) bool { return r.to == n[0].machine }) {
			w.net.lag[r] = 450 * time.Millisecond
		}
		w.awaitOwning(n[0], 0, 4*time.Second)
		w.runFor(4 * time.Second)
		w.expectNoTakeover(20 * time.Second)
		w.expectWithin(10*time.Millisecond, history.OK, w.askOfEach(n[1], w.keys, increment)...)
		w.setRoundTrip(time.Millisecond)
	})
}

func TestManyIdleNewcomersBenchNoBusyFounder(t *testing.T) {
	const slots = 30
	tellWith(t, 9, 0, func(p *profile) { p.replicas, p.slots = 3, slots }, func(w *world) {
		n := w.running()
		w.setRoundTrip(time.Millisecond)
		places := slices.Repeat(placement{{n[0].id, n[1].id, n[2].id}}, slots-3)
		w.placeAtOnce(append(places, placement{{n[0].id, n[3].id, n[4].id}, {n[0].id, n[5].id, n[6].id}, {n[0].id, n[7].id, n[8].id}}...))
		w.runFor(5 * time.Second)
		for i := range 3 {
			w.hum(n[3+2*i], uint16(slots-3+i))
			w.hum(n[4+2*i], uint16(slots-3+i))
			w.repairs = append(w.repairs, quarterOfACPU(w, n[i]))
		}
		if w.runUntil(10*time.Second, timing.IdleTick, func() bool { return n[0].core.Stats().Benched }) {
			t.Error("it is benched, though those that would get its slots are as busy")
		}
	})
}

// Their round trips are as long as those of a narrow link.
func TestNodesThatAreShortOfCPUMoveSlotsInLargeBatches(t *testing.T) {
	const slots = 600
	tellWith(t, 4, 0, func(p *profile) { p.replicas, p.slots = 3, slots }, func(w *world) {
		n := w.running()
		w.setRoundTrip(time.Millisecond)
		w.placeAtOnce(slices.Repeat(placement{{n[0].id, n[1].id, n[2].id}}, slots))
		w.runFor(5 * time.Second)
		for i, p := range n {
			w.repairs = append(w.repairs, p.throttle(time.Millisecond/2, time.Duration(90+7*i)*time.Millisecond))
		}
		w.runFor(2 * time.Second)
		w.placeAtOnce(slices.Repeat(placement{{n[0].id, n[1].id, n[3].id}}, slots))
		if !w.runUntil(30*time.Second, timing.IdleTick, func() bool { return heldBy(n[2]) == 0 }) {
			t.Errorf("%d slots have yet to move", heldBy(n[2]))
		}
	})
}

func TestWaitsForACPUAreNotTakenForDistance(t *testing.T) {
	tellOfOwners(t, 3, func(w *world, n []*process) {
		for i, p := range n {
			w.repairs = append(w.repairs, p.throttle(time.Millisecond/2, time.Duration(150+7*i)*time.Millisecond))
		}
		far := func() bool { return n[0].core.RoundTrip(n[1].id) > 10*time.Millisecond }
		if w.runUntil(10*time.Second, timing.IdleTick, far) {
			t.Errorf("a round trip of 1 ms is given as %v", n[0].core.RoundTrip(n[1].id))
		}
	})
}
