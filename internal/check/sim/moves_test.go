package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/store/fakedisk"
)

// Each of these stories fails without one of the heuristics that pace moves and catch-ups; see the package heuristics.

// placeAll gives every slot the same members, and tells all nodes at once.
func (w *world) placeAll(members ...*process) {
	var ids []engine.NodeID
	for _, p := range members {
		ids = append(ids, p.id)
	}
	w.placeAtOnce(slices.Repeat(placement{ids}, w.profile.slots))
}

// placeInTurn gives every slot the first two members, and the other two take turns.
func (w *world) placeInTurn(owner, second, even, odd *process) {
	w.placeAtOnce(slices.Repeat(placement{{owner.id, second.id, even.id}, {owner.id, second.id, odd.id}}, w.profile.slots/2))
}

func (w *world) placeAtOnce(next placement) {
	w.placement = next
	w.placements = append(w.placements, w.placement)
	for _, p := range w.running() {
		w.brief(p)
	}
}

// tellOfOneOwner plays a story on six nodes. The first three hold all slots, and the first owns them.
func tellOfOneOwner(t *testing.T, slots int, story func(w *world, nodes []*process), shards ...int) {
	tellWith(t, 3, 0, func(p *profile) { p.slots, p.sharding.shards, p.limits.Moves = slots, shards, 64 }, func(w *world) {
		w.addKeys(slots)
		story(w, w.addSpares(3))
	})
}

// addSpares adds empty nodes to three, lets the first own all slots, and returns all.
func (w *world) addSpares(count int) []*process {
	for range count {
		w.addMachine(w.newID(), &fakedisk.File{}).boot()
	}
	for _, r := range w.routesWhere(func(route) bool { return true }) {
		w.net.lag[r] = time.Millisecond
	}
	nodes := w.running()
	w.placeAll(nodes[:3]...)
	w.runFor(3 * time.Second)
	return nodes
}

// keepBusy reads often enough for an owner to pace its moves, and calls look between reads.
func (w *world) keepBusy(through *process, length time.Duration, look func()) {
	for end := w.now + length; w.now < end; w.runFor(10 * time.Millisecond) {
		w.ask(through, w.keys[0], read)
		through.setReadsAside()
		look()
	}
}

func heldBy(p *process) int { return p.core.Stats().HeldSlots }

// withAnyShards plays a story with few shards and with many, whose bounds must add up to those of a node.
func withAnyShards(t *testing.T, play func(t *testing.T, shards int)) {
	for _, shards := range []int{1, 4, 16} {
		t.Run(fmt.Sprint(shards, " shards"), func(t *testing.T) { play(t, shards) })
	}
}

func TestHandOversGoInSmallBatchesAndEndSoon(t *testing.T) {
	withAnyShards(t, func(t *testing.T, shards int) {
		const slots = 600
		tellOfOneOwner(t, slots, func(w *world, n []*process) {
			w.keys = w.keys[:1]
			w.keepBusy(n[0], time.Second, func() {})
			w.placeAll(n[1], n[0], n[2])
			most, last := 0, 0
			w.keepBusy(n[0], time.Second/2, func() { most, last = max(most, owned(n[1])-last), owned(n[1]) })
			if last != slots || most > 100 {
				t.Errorf("%d slots were handed over, up to %d in 10 ms", last, most)
			}
		}, shards)
	})
}

func TestMovesToASlowNewcomerDoNotPileUp(t *testing.T) {
	tellOfOneOwner(t, 150, func(w *world, n []*process) {
		w.keepBusy(n[0], time.Second, func() {})
		n[3].stalls++
		w.placeAll(n[0], n[1], n[3])
		w.keepBusy(n[0], 3*time.Second, func() {})
		if n[3].stalls--; heldBy(n[3]) > 8 {
			t.Errorf("%d slots are on their way to a disk that stores nothing", heldBy(n[3]))
		}
	})
}

func TestAFarNewcomerGetsMoreMovesAsItTakesThem(t *testing.T) {
	const slots = 200
	tellOfOneOwner(t, slots, func(w *world, n []*process) {
		w.setRoundTrip(150 * time.Millisecond)
		w.placeAll(n[0], n[1], n[3])
		if !w.runUntil(15*time.Second, 10*time.Millisecond, func() bool { return heldBy(n[2]) == 0 }) {
			t.Errorf("%d of %d slots are still to move", heldBy(n[2]), slots)
		}
	})
}

func TestAHungNewcomerHoldsUpNoMoveToAnother(t *testing.T) {
	const slots = 300
	tellOfOneOwner(t, slots, func(w *world, n []*process) {
		n[3].stalls++
		w.placeInTurn(n[0], n[1], n[3], n[4])
		w.runFor(10 * time.Second)
		if n[3].stalls--; heldBy(n[4]) != slots/2 {
			t.Errorf("the sound newcomer has %d of its %d slots", heldBy(n[4]), slots/2)
		}
	})
}

// It takes its first slots well, and so may have many on the way when it hangs.
func TestANewcomerThatHangsLaterLeavesRoomForOthers(t *testing.T) {
	const slots = 600
	for _, shards := range []int{1, 4} {
		tellOfOneOwner(t, slots, func(w *world, n []*process) {
			w.placeInTurn(n[0], n[1], n[3], n[4])
			w.runUntil(10*time.Second, time.Millisecond, func() bool { return heldBy(n[3]) > slots/4 })
			n[3].stalls++
			w.runFor(10 * time.Second)
			if n[3].stalls--; heldBy(n[4]) != slots/2 {
				t.Errorf("the sound newcomer has %d of its %d slots", heldBy(n[4]), slots/2)
			}
		}, shards)
	}
}

// Each of two nodes has been told that the other should own the slot.
func TestOwnersThatDisagreeOnThePlacementDoNotPassASlotToAndFro(t *testing.T) {
	tellOfOneOwner(t, 1, func(w *world, n []*process) {
		const seconds = 5
		before := w.sum(takeovers)
		n[0].input(func() { n[0].core.SetPlacement(placement{{n[1].id, n[0].id, n[2].id}}.of) })
		w.runFor(seconds * time.Second)
		if times := w.sum(takeovers) - before; times > seconds {
			t.Errorf("the slot has changed hands %d times", times)
		}
		w.spread()
	})
}

// The placement names none of the slots' present members, and most slots must wait their turn to move.
func TestASlotIsFoundThroughMembersThatItHasYetToMoveTo(t *testing.T) {
	const slots = 100
	tellOfOneOwner(t, slots, func(w *world, n []*process) {
		w.keepBusy(n[0], time.Second, func() {})
		w.placeAll(n[3:]...)
		w.keepBusy(n[0], 400*time.Millisecond, func() {})
		w.expectWithin(50*time.Millisecond, history.OK, w.askOfEach(n[3], w.keys, read)...)
	})
}

// tellOfAWaitingCourse plays a story in which half of the slots should go to nodes 3 to 5, of which one hangs, and the rest to 6 to 8.
func tellOfAWaitingCourse(t *testing.T, story func(w *world, n []*process)) {
	const slots = 40
	tellWith(t, 3, 0, func(p *profile) { p.slots = slots }, func(w *world) {
		w.addKeys(slots)
		n := w.addSpares(7)
		n[3].stalls++
		w.placeAtOnce(slices.Concat(
			slices.Repeat(placement{{n[3].id, n[4].id, n[5].id}}, slots/2), slices.Repeat(placement{{n[6].id, n[7].id, n[8].id}}, slots/2)))
		w.runFor(2 * time.Second)
		story(w, n)
		n[3].stalls--
	})
}

func TestASlotIsFoundThroughFutureMembersWhoseLinksAreAtRest(t *testing.T) {
	tellOfAWaitingCourse(t, func(w *world, n []*process) {
		w.expectWithin(100*time.Millisecond, history.OK, w.askOfEach(n[9], w.keys, read)...)
	})
}

func TestAnOwnerFillsFewNewcomersAtATimeAndLeavesTheOthersInPeace(t *testing.T) {
	tellOfAWaitingCourse(t, func(w *world, n []*process) {
		frames := 0
		w.net.tap = func(from *end, _ []byte) bool {
			if from.other.owner == n[8] {
				frames++
			}
			return false
		}
		w.runFor(2 * time.Second)
		if w.net.tap = nil; frames > 0 {
			t.Errorf("a newcomer that awaits its turn was sent %d frames", frames)
		}
		w.runFor(4 * time.Second)
		if heldBy(n[8]) != w.profile.slots/2 {
			t.Errorf("behind a newcomer that hangs, it has got only %d slots", heldBy(n[8]))
		}
	})
}

// Another slot keeps the two nodes in touch.
func TestAFormerMemberThatMissedItsDropLetsTheSlotGo(t *testing.T) {
	tellOfOneOwner(t, 2, func(w *world, n []*process) {
		lost := 0
		w.net.tap = func(from *end, frame []byte) bool {
			drops := countMessages(frame, msg.KindDrop)
			lost += drops
			return drops > 0
		}
		w.placement = placement{{n[0].id, n[1].id, n[3].id}, w.placement[1]}
		w.placements = append(w.placements, w.placement)
		w.spread()
		w.runWhile(5*time.Second, func() bool { return lost == 0 })
		w.net.tap = nil
		w.runFor(5 * time.Second)
		if lost == 0 || heldBy(n[2]) != 1 {
			t.Errorf("%d drops were lost, and the former member holds %d slots", lost, heldBy(n[2]))
		}
	})
}

func TestAReturningMemberIsCaughtUpFirstWhereItShouldBeTheOwner(t *testing.T) {
	withAnyShards(t, func(t *testing.T, shards int) {
		const slots, its = 300, 20
		tellWith(t, 3, 0, func(p *profile) { p.slots, p.limits.CatchUps, p.sharding.shards = slots, 4, []int{shards} }, func(w *world) {
			n := w.running()
			w.placeAtOnce(slices.Concat(
				slices.Repeat(placement{{n[0].id, n[1].id, n[2].id}}, slots-its), slices.Repeat(placement{{n[2].id, n[0].id, n[1].id}}, its)))
			w.runFor(3 * time.Second)
			away := n[2].machine
			away.powerOff()
			w.runFor(3 * time.Second)
			away.boot()
			w.runUntil(10*time.Second, oneWay, func() bool { return away.process.seen[slots-1].trusted })
			if away.process.seen[slots/2].trusted {
				t.Error("its own slots have waited behind the others")
			}
		})
	})
}

func TestAnOwnerFirstMovesTheSlotsThatItWillGiveAway(t *testing.T) {
	const slots, given = 300, 20
	tellOfOneOwner(t, slots, func(w *world, n []*process) {
		w.placeAtOnce(slices.Concat(
			slices.Repeat(placement{{n[0].id, n[1].id, n[3].id}}, slots-given), slices.Repeat(placement{{n[3].id, n[0].id, n[1].id}}, given)))
		w.runUntil(10*time.Second, time.Millisecond, func() bool { return n[3].seen[slots-1].trusted })
		if !n[3].seen[slots-1].trusted || n[3].seen[slots/2].trusted {
			t.Error("the newcomer's own slots have waited behind the others")
		}
	}, 1)
}

func TestFullCoresCatchUpTheBusiestSlotFirstAndAllInTheEnd(t *testing.T) {
	const slots, hot = 300, 200
	tellWith(t, 3, 0, func(p *profile) { p.slots, p.sharding.shards = slots, []int{1} }, func(w *world) {
		n := w.running()
		w.placeAtOnce(slices.Repeat(placement{{n[2].id, n[0].id, n[1].id}}, slots))
		w.runFor(3 * time.Second)
		away := n[2].machine
		away.powerOff()
		w.runFor(time.Second)
		w.addKeys(slots)
		n[0].busy, n[1].busy = 1, 1
		for range 20 {
			w.expect(history.OK, w.askOfEach(n[0], slices.Repeat([]*key{w.keys[len(w.keys)-slots+hot]}, 100), read)...)
		}

		away.boot()
		caughtUp := func() (count int) {
			for slot := range slots {
				if away.process.seen[slot].trusted {
					count++
				}
			}
			return count
		}
		w.runUntil(2*time.Second, oneWay, func() bool { return away.process.seen[hot].trusted })
		w.runFor(300 * time.Millisecond)
		if !away.process.seen[hot].trusted || caughtUp() > slots/2 {
			t.Errorf("%d slots are caught up. The busiest is: %t", caughtUp(), away.process.seen[hot].trusted)
		}
		if w.runFor(5 * time.Second); caughtUp() < slots {
			t.Errorf("only %d slots are caught up in the end", caughtUp())
		}
	})
}

func TestAHotSlotGoesBackFromFullCoresAtOnceThoughItIsLarge(t *testing.T) {
	const slots, hot = 300, 200
	tellWith(t, 3, 0, func(p *profile) { p.slots, p.sharding.shards = slots, []int{1} }, func(w *world) {
		n := w.running()
		w.placeAtOnce(slices.Repeat(placement{{n[2].id, n[0].id, n[1].id}}, slots))
		w.runFor(3 * time.Second)
		away := n[2].machine
		away.powerOff()
		w.runFor(time.Second)
		w.addKeys(slots)
		for i := range 400 {
			w.setSizeWithoutWaiting(n[0], hot, fmt.Sprint("missed", i), 8<<10)
			w.runFor(time.Millisecond)
		}
		n[0].busy, n[1].busy = 1, 1
		for range 40 {
			w.expect(history.OK, w.askOfEach(n[0], slices.Repeat([]*key{w.keys[len(w.keys)-slots+hot]}, 100), read)...)
		}

		away.boot()
		w.runUntil(time.Second, oneWay, func() bool { return away.process.seen[hot].trusted })
		if !away.process.seen[hot].trusted {
			t.Error("it has waited for spare time")
		}
	})
}

func TestFewerSlotsAreHandedOverAtOnceBesideClients(t *testing.T) {
	const slots = 600
	var most [2]int
	for clients := range most {
		tellWith(t, 3, 0, func(p *profile) { p.slots, p.sharding.shards = slots, []int{1} }, func(w *world) {
			n := w.running()
			w.placeAtOnce(slices.Repeat(placement{{n[0].id, n[1].id, n[2].id}}, slots))
			w.runFor(3 * time.Second)
			w.addKeys(slots)
			w.expect(history.OK, w.askOfEach(n[0], w.keys[len(w.keys)-clients*slots:], read)...)
			w.runFor(time.Second)
			w.placeAtOnce(slices.Repeat(placement{{n[1].id, n[0].id, n[2].id}}, slots))
			owned := slots
			w.runUntil(2*time.Second, time.Millisecond, func() bool {
				before := owned
				owned = n[0].core.Stats().OwnedSlots
				most[clients] = max(most[clients], before-owned)
				return owned == 0
			})
		})
	}
	if most[1] == 0 || most[1] > most[0]/2 {
		t.Errorf("up to %d go at once beside clients, and %d without", most[1], most[0])
	}
}

func TestSurvivorsThatAreOverTheirCapacityGiveSlotsBackAsSoonAsIdleOnes(t *testing.T) {
	const slots = 900
	var took [2]time.Duration
	for busy := range took {
		tellWith(t, 3, 0, func(p *profile) { p.slots, p.sharding.shards = slots, []int{1} }, func(w *world) {
			n := w.running()
			w.placeAtOnce(slices.Repeat(placement{{n[2].id, n[0].id, n[1].id}}, slots))
			w.runFor(5 * time.Second)
			away := n[2].machine
			away.powerOff()
			for _, p := range n[:2] {
				p.busy, p.crowded = float64(busy), busy > 0
			}
			w.runFor(5 * time.Second)
			for slot := range uint16(slots) {
				w.setSizeWithoutWaiting(n[0], slot, "missed", 8<<10)
				w.runFor(5 * time.Millisecond)
			}
			away.boot()
			began := w.now
			w.awaitOwning(away.process, slots, 20*time.Second)
			took[busy] = w.now - began
		})
	}
	if took[1] > took[0]+took[0]/4 {
		t.Errorf("they took %v, and idle ones %v", took[1], took[0])
	}
}

func TestNoSlotIsHandedBackWhileAnotherMemberIsBeingCaughtUp(t *testing.T) {
	const slots = 100
	tellWith(t, 5, 0, func(p *profile) { p.slots, p.limits.CatchUps, p.sharding.shards = slots, 1, []int{1} }, func(w *world) {
		n := w.running()
		w.placeAtOnce(slices.Repeat(placement{{n[3].id, n[0].id, n[1].id, n[2].id, n[4].id}}, slots))
		w.runFor(5 * time.Second)
		owner, other := n[3].machine, n[4].machine
		owner.powerOff()
		other.powerOff()
		w.runFor(3 * time.Second)
		w.setRoundTrip(20 * time.Millisecond)
		owner.boot()
		w.runFor(1500 * time.Millisecond)
		other.boot()
		early, back := 0, 0
		w.runUntil(20*time.Second, 10*time.Millisecond, func() bool {
			back = 0
			for slot := range slots {
				if owner.process.seen[slot].serving && !other.process.seen[slot].trusted {
					early++
				} else if owner.process.seen[slot].serving {
					back++
				}
			}
			return back == slots
		})
		if early > 0 || back < slots {
			t.Errorf("%d slots are back, and one was seen to be back early %d times", back, early)
		}
	})
}

func TestFewSlotsAreHandedToASuccessorThatIsSlowToServe(t *testing.T) {
	const slots = 900
	tellWith(t, 3, 0, func(p *profile) { p.slots, p.sharding.shards = slots, []int{1} }, func(w *world) {
		n := w.running()
		w.placeAtOnce(slices.Repeat(placement{{n[0].id, n[1].id, n[2].id}}, slots))
		w.runFor(5 * time.Second)
		w.placeAtOnce(slices.Repeat(placement{{n[1].id, n[0].id, n[2].id}}, slots))
		handed := func() uint64 { return n[0].core.Stats().Handovers }
		first := handed()
		w.runUntil(5*time.Second, oneWay, func() bool { return handed() > first+slots/4 })
		before := handed()
		n[1].stalls, n[1].stalledSince = 1, w.now
		w.runFor(150 * time.Millisecond)
		if n[1].stalls = 0; handed()-before > 128 { // what 20 ms allow
			t.Errorf("%d more slots were handed over", handed()-before)
		}
	})
}

func TestAMemberAtItsBrimIsSeldomTried(t *testing.T) {
	tell(t, 3, 8, func(w *world) {
		owner, full := w.owner(), w.follower().machine
		full.kill(false)
		w.expect(history.OK, w.askOfEach(owner, w.keys, increment)...)
		full.memory = engine.Memory{Full: 1, Brim: 1}
		full.boot()
		w.runFor(time.Second)
		if tries := w.messagesIn(msg.KindSweep, func() { w.runFor(10 * time.Second) }); tries > 4 {
			t.Errorf("it was tried %d times in 10 s", tries)
		}
		full.memory = engine.Memory{}
	})
}

// While there are clients, an owner starts a move every 25 ms at the slowest, and each here has about 60 to make.
// A move takes about a second, so many must be under way at once.
func TestMovesKeepTheirPaceAmongSlowMembers(t *testing.T) {
	tellWith(t, 4, 0, func(p *profile) { p.replicas, p.slots = 3, 320 }, func(w *world) {
		w.addKeys(40)
		w.setRoundTrip(150 * time.Millisecond)
		readUntil := func(done func() bool) {
			for ; !done(); w.runFor(15 * time.Millisecond) {
				w.ask(pick(w.rng, w.running()...), pick(w.rng, w.keys...), read)
			}
		}
		leaver, start := w.machines[0], w.now+time.Second
		readUntil(func() bool { return w.now >= start })
		w.ids = slices.DeleteFunc(w.ids, func(id engine.NodeID) bool { return id == leaver.id })
		w.replace(func(id engine.NodeID) bool { return id == leaver.id })
		readUntil(func() bool { return leaver.process.core.Stats().HeldSlots == 0 || w.now > start+time.Minute })
		if took := w.now - start; took < 2*time.Second || took > 6*time.Second {
			w.failf("the moves took %v", took)
		}
	})
}
