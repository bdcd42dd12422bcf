package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/paxos/msg"
)

// These stories are of nodes that work, but answer late.

// tellOfOwners plays a story of nodes, each of which owns the slot of its number.
func tellOfOwners(t *testing.T, nodes int, story func(w *world, n []*process), more ...func(*profile)) {
	tellOfOwnersSeeded(t, 1, nodes, story, more...)
}

func tellOfOwnersSeeded(t *testing.T, seed uint64, nodes int, story func(w *world, n []*process), more ...func(*profile)) {
	tellSeeded(t, seed, nodes, 0, withSlots(nodes, more), func(w *world) {
		w.addKeys(nodes)
		w.setRoundTrip(time.Millisecond)
		n := w.running()
		var places placement
		for i, p := range n {
			places = append(places, slices.Concat([]engine.NodeID{p.id}, w.ids[:i], w.ids[i+1:]))
		}
		w.placeAtOnce(places)
		w.runFor(3 * time.Second)
		story(w, n)
	})
}

// hum has a node write to each slot every few milliseconds, outside the history, until the story ends.
func (w *world) hum(through *process, slots ...uint16) {
	humming := true
	w.repairs = append(w.repairs, func() { humming = false })
	var write func()
	write = func() {
		for _, slot := range slots {
			w.setSizeWithoutWaiting(through, slot, "hum", 8)
		}
		if humming {
			w.after(5*time.Millisecond, write)
		}
	}
	write()
}

func (w *world) awaitOwning(p *process, slots int, within time.Duration) {
	if !w.runUntil(within, 10*time.Millisecond, func() bool { return owned(p) == slots }) {
		w.failf("after %v, %v owns %d slots and not %d", within, p, owned(p), slots)
	}
}

func (w *world) expectNoTakeover(length time.Duration) {
	before := w.sum(takeoversOf)
	if w.runFor(length); w.sum(takeoversOf) != before {
		w.failf("there were %d takeovers", w.sum(takeoversOf)-before)
	}
}

func reportsAsSlow(reporter, p *process) (slow bool) {
	reporter.core.Report(func(r *engine.SlotReport) {
		slow = slow || slices.ContainsFunc(r.Members, func(m engine.MemberReport) bool { return m.ID == p.id && m.Slow })
	})
	return slow
}

func quarterOfACPU(_ *world, p *process) (mend func()) {
	return p.throttle(25*time.Millisecond, 100*time.Millisecond)
}

func (w *world) losePacketsOn(matches func(route) bool) (mend func()) {
	for _, r := range w.routesWhere(matches) {
		w.net.loss[r] = 0.02
	}
	return func() { clear(w.net.loss) }
}

// loseEvenlyOn is losePacketsOn without the luck.
func (w *world) loseEvenlyOn(matches func(route) bool) (mend func()) {
	w.net.lossDue = map[route]float64{}
	return w.losePacketsOn(matches)
}

// expectBenchedUntil is for n[0], which must stay without its slot, and delay no request, until it is mended.
func (w *world) expectBenchedUntil(mend func(), n []*process) {
	reported := 0
	for range 100 {
		if !slices.ContainsFunc(n[1:], func(p *process) bool { return p.seen[0].serving }) {
			w.failf("no other node owns its slot")
		}
		if reportsAsSlow(n[1], n[0]) {
			reported++
		}
		w.expectWithin(10*time.Millisecond, history.OK, w.askOfEach(n[1], w.keys, increment)...)
		w.runFor(100 * time.Millisecond)
	}
	if reported < 90 {
		w.failf("it was reported as slow only %d%% of the time", reported)
	}
	mend()
	w.awaitOwning(n[0], 1, 10*time.Second)
}

// It is stalled for just under half of the time.
func TestAnOwnerThatLosesPacketsAtRandomLosesItsSlots(t *testing.T) {
	const seeds, followedUp = 64, 12
	var waited time.Duration
	for _, nodes := range []int{3, 5} {
		for seed := uint64(1); seed <= seeds; seed++ {
			tellOfOwnersSeeded(t, seed, nodes, func(w *world, n []*process) {
				w.hum(n[1], 0, 1, 2)
				w.runFor(time.Second)
				mend := w.losePacketsOn(func(r route) bool {
					return seed%2 == 0 && r.from == n[0].machine || seed%2 == 1 && r.to == n[0].machine
				})
				began := w.now
				if !w.runUntil(2*time.Second, 10*time.Millisecond, func() bool {
					return reportsAsSlow(n[1], n[0]) && slices.ContainsFunc(n[1:], func(p *process) bool { return p.seen[0].serving })
				}) {
					w.failf("it keeps its slot")
				}
				if waited += w.now - began; seed <= followedUp {
					w.runFor(100 * time.Millisecond)
					w.expectBenchedUntil(mend, n)
				}
				mend()
			})
		}
	}
	if mean := waited / (2 * seeds); mean > 950*time.Millisecond {
		t.Errorf("it took %v on average", mean)
	}
}

func TestAnOwnerThatAnswersLateLosesItsSlotsUntilItIsMended(t *testing.T) {
	for name, harm := range map[string]func(*world, *process) (mend func()){
		"short of CPU": quarterOfACPU,
		"loses what it sends": func(w *world, p *process) func() {
			return w.loseEvenlyOn(func(r route) bool { return r.from == p.machine })
		},
		"loses what it is sent": func(w *world, p *process) func() {
			return w.loseEvenlyOn(func(r route) bool { return r.to == p.machine })
		},
		"falls seconds behind in reading": func(w *world, p *process) func() {
			for _, r := range w.routesWhere(func(r route) bool { return r.to == p.machine }) {
				for step := range time.Duration(200) {
					w.after(step*5*time.Millisecond, func() { w.net.lag[r] += 10 * time.Millisecond })
				}
			}
			return func() { w.setRoundTrip(time.Millisecond) }
		},
		"stalled disk": func(_ *world, p *process) func() {
			p.stalls++
			return func() { p.stalls-- }
		},
	} {
		for _, nodes := range []int{3, 5} {
			t.Run(fmt.Sprint(name, " among ", nodes), func(t *testing.T) {
				tellOfOwners(t, nodes, func(w *world, n []*process) {
					w.hum(n[1], 0, 1, 2)
					w.runFor(time.Second)
					mend := harm(w, n[0])
					w.runFor(2 * time.Second)
					w.expectBenchedUntil(mend, n)
				})
			})
		}
	}
}

// Its heartbeats pass the values, and its uplink is free again as soon as it has lost the slot.
func TestAnOwnerWhoseUplinkIsTooNarrowForItsValuesLosesItsSlots(t *testing.T) {
	tellOfOwners(t, 3, func(w *world, n []*process) {
		w.narrow(500*time.Millisecond, func(r route) bool { return r.from == n[0].machine })
		var reads []*attempt
		for i := range 100 {
			if i%7 == 0 {
				w.setSizeWithoutWaiting(n[1], 0, fmt.Sprint(i), 4*largeValue)
			}
			reads = append(reads, w.ask(n[1], w.keys[0], read))
			w.runFor(300 * time.Millisecond)
		}
		w.awaitAnswers()
		late := slices.DeleteFunc(reads, func(a *attempt) bool {
			return a.record.Outcome == history.OK && a.record.Return-a.record.Call < 200*time.Millisecond
		})
		if len(late) > 10 {
			w.failf("%d reads of 100 were late", len(late))
		}
	})
}

func TestNoOwnerIsBenchedForValuesThatWouldFillAnyUplink(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		tellOfOwners(t, nodes, func(w *world, n []*process) {
			w.narrow(500*time.Millisecond, func(route) bool { return true })
			for i := range 100 {
				if i%7 == 0 {
					w.setSizeWithoutWaiting(n[0], 0, fmt.Sprint(i), 4*largeValue)
				}
				w.runFor(300 * time.Millisecond)
				if slices.ContainsFunc(n, func(p *process) bool { return reportsAsSlow(n[1], p) || reportsAsSlow(n[2], p) }) {
					w.failf("a node is benched")
				}
			}
		})
	}
}

func TestANodeThatIsLateOnlyAsAnOwnerIsSeldomTriedAgain(t *testing.T) {
	tellOfOwners(t, 3, func(w *world, n []*process) {
		w.hum(n[1], 0)
		var owning time.Duration
		for end := w.now + 100*time.Second; w.now < end; w.runFor(10 * time.Millisecond) {
			if n[0].quota = (quota{}); owned(n[0]) > 0 {
				quarterOfACPU(w, n[0])
				owning += 10 * time.Millisecond
			}
		}
		if t.Log(owning); owning > 2200*time.Millisecond {
			w.failf("it has been a late owner for %v", owning)
		}
	})
}

func TestANodeThatStillLagsWithoutSlotsIsNotTriedAgain(t *testing.T) {
	tellOfOwners(t, 3, func(w *world, n []*process) {
		w.hum(n[1], 0, 2)
		quarterOfACPU(w, n[0])
		w.runFor(2 * time.Second)
		defer n[0].throttle(3*time.Millisecond, 25*time.Millisecond)()
		w.expectNoTakeover(15 * time.Second)
	})
}

func TestAFarNodeThatHasBeenLateGetsItsSlotsBack(t *testing.T) {
	tellOfOwners(t, 3, func(w *world, n []*process) {
		for _, r := range w.routesWhere(touching(n[0])) {
			w.net.lag[r] = farTrip / 2
		}
		mend := quarterOfACPU(w, n[0])
		w.busy(n[1:], 3*time.Second)
		w.awaitOwning(n[0], 0, 0)
		mend()
		for end := w.now + 20*time.Second; w.now < end; w.runFor(17 * time.Millisecond) {
			w.setSizeWithoutWaiting(pick(w.rng, n...), uint16(w.rng.IntN(3)), "now and then", 8)
		}
		w.awaitOwning(n[0], 1, 0)
	})
}

func TestNoOwnerIsUnseatedForBeingBusy(t *testing.T) {
	// Each node loses its CPU at other times, and for longer and longer.
	crowd := func(w *world, pause time.Duration, n ...*process) {
		for step := time.Duration(1); step <= 5; step++ {
			for i, p := range n {
				runs := time.Duration(11+3*i) * time.Millisecond
				w.repairs = append(w.repairs, p.throttle(runs, runs+pause*step/5))
			}
			w.expectNoTakeover(300 * time.Millisecond)
		}
	}
	for name, strain := range map[string]func(w *world, n []*process){
		"all are short of CPU": func(w *world, n []*process) { crowd(w, 75*time.Millisecond, n...) },
		"all are from one moment on, and the owner most": func(w *world, n []*process) {
			for _, most := range []time.Duration{70, 150} {
				w.expectNoTakeover(3 * time.Second)
				for i, p := range n {
					p.paused = true
					w.after([]time.Duration{most, 30, 30, 30, 30}[i]*time.Millisecond, p.resume)
				}
			}
		},
		"the owner's first wait outlasts the others' first two": func(w *world, n []*process) {
			pause := func(length time.Duration, n ...*process) {
				for _, p := range n {
					p.paused = true
					w.after(length, p.resume)
				}
			}
			w.runFor(3 * time.Second)
			pause(360*time.Millisecond, n[0])
			pause(55*time.Millisecond, n[1:]...)
			w.after(150*time.Millisecond, func() { pause(55*time.Millisecond, n[1:]...) })
		},
		"all are, and one for longer at times": func(w *world, n []*process) {
			crowd(w, 150*time.Millisecond, n...)
			n[0].paused = true
			w.after(500*time.Millisecond, n[0].resume)
		},
		"all are at times, and the owner always": func(w *world, n []*process) {
			for _, p := range n[1:] {
				w.repairs = append(w.repairs, p.throttle(1350*time.Millisecond, 1500*time.Millisecond))
			}
			w.runFor(3 * time.Second)
			crowd(w, 75*time.Millisecond, n[0])
		},
		"the owner is the busiest": func(w *world, n []*process) { crowd(w, 25*time.Millisecond, n[0]) },
		"the majority needs it": func(w *world, n []*process) {
			n[3].kill(false)
			n[4].kill(false)
			w.runFor(2 * time.Second)
			crowd(w, 75*time.Millisecond, n[0])
		},
		"one of its links loses packets": func(w *world, n []*process) {
			w.repairs = append(w.repairs, w.losePacketsOn(between(n[0], n[1])))
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfOwners(t, 5, func(w *world, n []*process) {
				w.hum(n[0], 0)
				strain(w, n)
				w.expectNoTakeover(10 * time.Second)
			})
		})
	}
}

func TestABenchedNodeIsSoonBackIfTheMajorityNeedsIt(t *testing.T) {
	tellOfOwners(t, 3, func(w *world, n []*process) {
		w.hum(n[1], 0)
		mend := quarterOfACPU(w, n[0])
		w.runFor(2 * time.Second)
		mend()
		n[2].kill(false)
		w.awaitOwning(n[0], 1, 2*time.Second)
	})
}

// The last node keeps a majority through a relay, but is three links from the first two.
func TestAnOwnerAtTheEndOfAChainOfLinksGivesUpItsSlots(t *testing.T) {
	tellOfOwners(t, 5, func(w *world, n []*process) {
		for _, cut := range [][2]int{{4, 2}, {4, 0}, {4, 1}, {3, 0}, {3, 1}} {
			w.cutBetween(n[cut[0]], n[cut[1]])
			w.runFor(time.Second)
		}
		w.runFor(2 * time.Second)
		for _, p := range n[:3] {
			w.expect(history.OK, w.askOfEach(p, w.keys, increment)...)
		}
	})
}

// No connection can be made over such a round trip, so the neighbour that starts cannot complain.
func TestARemoteNodeGivesUpItsSlotsThoughANeighbourCannotReachIt(t *testing.T) {
	tellOfOwners(t, 3, func(w *world, n []*process) {
		w.cutBetween(n[0], n[2])
		n[2].kill(false)
		w.lengthen(touching(n[0]))
		w.runFor(12 * time.Second)
		n[2].boot()
		w.runFor(4 * time.Second)
		w.expect(history.OK, w.askOfEach(n[1], w.keys, increment)...)
		w.expectNoTakeover(20 * time.Second)
		w.setRoundTrip(time.Millisecond)
	})
}

func TestALinkThatBreaksJustAfterAThawDoesNotProlongProbation(t *testing.T) {
	tellOfOwners(t, 3, func(w *world, n []*process) {
		n[0].paused = true
		w.runFor(3 * time.Second)
		n[0].resume()
		w.runFor(200 * time.Millisecond)
		for _, p := range n[1:] {
			w.net.abort(n[0].links[p.id])
		}
		w.awaitOwning(n[0], 1, 3500*time.Millisecond)
	})
}

func TestAMemberThatWasSilentIsCaughtUpOnlyWhereItMissedSomething(t *testing.T) {
	tellOfOneOwner(t, 64, func(w *world, n []*process) {
		n[2].paused = true
		w.runFor(time.Second)
		w.expect(history.OK, w.askOfEach(n[0], w.keys[:3], increment)...)
		sweeps := 0
		w.lose(n[0], func(body msg.Body) bool {
			if body.Kind() == msg.KindSweep {
				sweeps++
			}
			return false
		})
		n[2].resume()
		if w.runFor(time.Second); sweeps < 3 || sweeps > 6 {
			w.failf("three slots were written, and there were %d sweeps", sweeps)
		}
		n[1].kill(false)
		w.expect(history.OK, w.askOfEach(n[0], w.keys, increment)...)
	})
}

// At rest, the wait for a heartbeat could pass for a part of the round trip.
func TestAnIdleOwnerThatIsTooFarForAForwardedRequestLosesItsSlots(t *testing.T) {
	for trip := 360 * time.Millisecond; trip <= 440*time.Millisecond; trip += 5 * time.Millisecond {
		tellOfOwners(t, 3, func(w *world, n []*process) {
			for _, r := range w.routesWhere(func(r route) bool { return r.to == n[0].machine }) {
				w.net.lag[r] = trip
			}
			w.awaitOwning(n[0], 0, 3*time.Second)
			w.runFor(time.Second)
			w.expectNoTakeover(20 * time.Second)
			w.expectWithin(10*time.Millisecond, history.OK, w.askOfEach(n[1], w.keys, increment)...)
			w.setRoundTrip(time.Millisecond)
		})
	}
}

// Only members are told of a new owner, and the former one is still heard.
func TestANodeOutsideASlotDoesNotWaitForItsLateFormerOwner(t *testing.T) {
	for _, lag := range []time.Duration{250 * time.Millisecond, 450 * time.Millisecond, 900 * time.Millisecond} {
		// A neighbour hears that the owner is unfit. Any other node finds out by its first request.
		for neighbour, limit := range map[bool]time.Duration{true: 10 * time.Millisecond, false: 400 * time.Millisecond} {
			t.Run(fmt.Sprint(lag, neighbour), func(t *testing.T) {
				tellWith(t, 4, 1, func(p *profile) { p.replicas, p.slots = 3, 2 }, func(w *world) {
					w.setRoundTrip(time.Millisecond)
					n := w.running()
					third := n[2]
					if neighbour {
						third = n[0]
					}
					w.placeAtOnce(placement{{n[0].id, n[1].id, n[2].id}, {n[3].id, n[1].id, third.id}})
					w.runFor(3 * time.Second)
					w.expect(history.OK, w.ask(n[3], w.keys[0], increment))
					for _, r := range w.routesWhere(func(r route) bool { return r.to == n[0].machine }) {
						w.net.lag[r] = lag
					}
					w.runFor(5 * time.Second)
					var writes []*attempt
					for range 20 {
						writes = append(writes, w.ask(n[3], w.keys[0], increment))
						w.runFor(50 * time.Millisecond)
					}
					w.expectWithin(limit, history.OK, writes...)
					w.setRoundTrip(time.Millisecond)
				})
			})
		}
	}
}

func TestALateOwnerLosesItsSlotsThoughItsLinksKeepEnding(t *testing.T) {
	tellOfOwners(t, 3, func(w *world, n []*process) {
		for _, r := range w.routesWhere(func(r route) bool { return r.to == n[0].machine }) {
			w.net.lag[r] = 400 * time.Millisecond
		}
		var writes []*attempt
		for i := range 50 {
			for _, p := range n[1:] {
				w.net.connect(n[0], p)
			}
			if w.runFor(150 * time.Millisecond); i >= 20 {
				writes = append(writes, w.askOfEach(n[1], w.keys, increment)...)
			}
		}
		w.expect(history.OK, writes...)
		w.setRoundTrip(time.Millisecond)
	})
}

func TestANewLinkDoesNotEndATermOnTheBench(t *testing.T) {
	tellOfOwners(t, 3, func(w *world, n []*process) {
		w.hum(n[1], 0)
		mend := quarterOfACPU(w, n[0])
		w.runFor(2 * time.Second)
		mend()
		w.runFor(3 * time.Second)
		w.net.connect(n[0], n[2])
		w.expectNoTakeover(2 * time.Second)
	})
}

// Those links keep being replaced, and what is on its way is lost with them.
func TestComplaintsReachALateOwnerThatMostOfItsLinksDoNot(t *testing.T) {
	for _, perValue := range []time.Duration{0, 200 * time.Millisecond} { // If the one prompt link is narrow, there is no detour.
		for seed := range uint64(4) { // With luck, a complaint passes before its link ends.
			tellOfOwnersSeeded(t, seed+1, 5, func(w *world, n []*process) {
				if perValue > 0 {
					w.narrow(perValue, between(n[0], n[1]))
				}
				for _, p := range n[2:] {
					w.net.lag[route{p.machine, n[0].machine}] = 400 * time.Millisecond
				}
				w.runFor(10 * time.Second)
				w.awaitOwning(n[0], 0, 0)
				w.expectWithin(10*time.Millisecond, history.OK, w.askOfEach(n[2], w.keys, increment)...)
				w.setRoundTrip(time.Millisecond)
			})
		}
	}
}
