package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/server/engine/timing"
)

// These stories are of clusters in which most nodes have little to do, or little CPU to do it with.

func TestAnIdleNodeWakesAndSendsOnlyFiveTimesASecond(t *testing.T) {
	const nodes, beats = 5, 20
	tellOfOwners(t, nodes, func(w *world, _ []*process) {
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
		tellOfOwners(t, 5, func(w *world, n []*process) {
			w.runFor(3*time.Second + time.Duration(through)*timing.IdleTick)
			n[0].paused = true
			w.expectWithin(110*time.Millisecond, history.OK, w.askOfEach(n[through], w.keys, increment)...)
			n[0].resume()
		})
	}
}

func TestAnIdleOwnerThatFreezesIsReplacedWithoutARequest(t *testing.T) {
	for phase := range time.Duration(4) {
		tellOfOwners(t, 5, func(w *world, n []*process) {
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
	tellOfOwners(t, 5, func(w *world, n []*process) {
		for gap := 400 * time.Millisecond; gap < time.Second; gap += 13 * time.Millisecond {
			w.expectWithin(10*time.Millisecond, history.OK, w.askOfEach(n[1], w.keys, increment)...)
			w.expectNoTakeover(gap)
		}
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
