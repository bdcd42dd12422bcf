package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/paxos/msg"
)

// Each of these stories fails without one of the heuristics that time takeovers and catch-ups.

// heir returns the member that is first to try for the first slot once its owner has gone.
func (w *world) heir() *process {
	return w.find(func(p *process) bool { return p.id == w.placement[0][1] })
}

// fallsVacant kills the node that owns most slots, and returns their keys.
func (w *world) fallsVacant() (keys []*key) {
	busiest := slices.MaxFunc(w.running(), func(a, b *process) int { return owned(a) - owned(b) })
	for _, k := range w.keys {
		if busiest.seen[k.slot].serving {
			keys = append(keys, k)
		}
	}
	busiest.kill(false)
	return keys
}

func TestIdleSlotsAreTakenOverAFewAtATime(t *testing.T) {
	withAnyShards(t, func(t *testing.T, shards int) {
		const slots = 1200
		tellWith(t, 3, 0, func(p *profile) { p.slots, p.sharding.shards = slots, []int{shards} }, func(w *world) {
			w.addKeys(slots)
			w.keys = w.keys[slots-30:]
			keys := w.fallsVacant()
			vacant, before := slots-owned(w.running()[0])-owned(w.running()[1]), w.sum(takeovers)
			w.expectWithin(17*oneWay, history.OK, w.ask(w.running()[0], keys[len(keys)-1], increment))
			if early := int(w.sum(takeovers) - before); early > vacant/2 {
				t.Errorf("%d of %d takeovers have shared the processor with the one that a request awaits", early, vacant)
			}
			w.runFor(2 * time.Second)
			if all := int(w.sum(takeovers) - before); all != vacant {
				t.Errorf("%d of %d slots have been taken over", all, vacant)
			}
		})
	})
}

func TestAFailoverOfIdleSlotsSendsNoHeaders(t *testing.T) {
	const slots = 900
	tellWith(t, 3, 0, func(p *profile) { p.slots = slots }, func(w *world) {
		n := w.running()
		lost, bytes := owned(n[2]), 0
		w.net.tap = func(_ *end, frame []byte) bool {
			bytes += len(frame)
			return false
		}
		n[2].kill(false)
		served := w.runUntil(time.Second, oneWay, func() bool { return owned(n[0])+owned(n[1]) == slots })
		w.runFor(4 * oneWay)
		if w.net.tap = nil; !served || bytes > 90*lost {
			t.Errorf("%d slots took %d bytes each; all are served: %t", lost, bytes/lost, served)
		}
	})
}

func TestAThawedNodeIsToldOfItsSlotsInSmallFramesAndAsksForFew(t *testing.T) {
	const slots = 1800
	tellWith(t, 3, 0, func(p *profile) { p.slots, p.sharding.shards = slots, []int{1} }, func(w *world) {
		thawed := w.running()[2]
		thawed.paused = true
		w.runFor(3 * time.Second)
		for range 10 { // Each resets only some.
			thawed.resetLinks()
		}
		preVotes, mostInFrame := 0, 0
		w.net.tap = func(_ *end, frame []byte) bool {
			preVotes += countMessages(frame, msg.KindPreVote)
			mostInFrame = max(mostInFrame, countMessages(frame, msg.KindOwns))
			return false
		}
		thawed.resume()
		w.runFor(time.Second)
		// While a link is down, one slot may ask for each crew.
		if w.net.tap = nil; preVotes > 4 || mostInFrame == 0 || mostInFrame > slots/10 {
			t.Errorf("%d pre-votes were asked for, and one frame announced %d slots", preVotes, mostInFrame)
		}
	})
}

func TestAFrozenOwnerIsNotSweptInEverySlotThatItLoses(t *testing.T) {
	const slots = 900
	tellWith(t, 3, 0, func(p *profile) { p.slots = slots }, func(w *world) {
		n := w.running()
		lost := owned(n[2])
		n[2].paused = true
		sweeps := 0
		w.net.tap = func(_ *end, frame []byte) bool {
			sweeps += countMessages(frame, msg.KindSweep) + countMessages(frame, msg.KindAdopt)
			return false
		}
		w.runUntil(time.Second, oneWay, func() bool { return owned(n[0])+owned(n[1]) == slots })
		w.net.tap = nil
		if n[2].resume(); sweeps < lost || sweeps > lost*3/2 {
			t.Errorf("%d slots took %d sweeps", lost, sweeps)
		}
	})
}

func TestAMemberThatSuspectsLateCostsNoSecondPreVote(t *testing.T) {
	tell(t, 3, 1, func(w *world) {
		owner, heir := w.owner(), w.heir()
		late := w.find(func(p *process) bool { return p != owner && p != heir })
		w.net.lag[route{owner.machine, late.machine}] += 3 * oneWay / 2
		w.runFor(time.Second)
		w.expect(history.OK, w.readEvery(2*time.Millisecond, 100*time.Millisecond, owner)...)
		owner.paused = true
		w.expectWithin(16*oneWay, history.OK, w.ask(heir, w.keys[0], read))
		owner.resume()
	})
}

func TestANodeThatKeepsFailingIsNotGivenItsSlotBack(t *testing.T) {
	tell(t, 3, 1, func(w *world) {
		flapping, before := w.owner().machine, w.heir().core.Stats().Takeovers
		for range 6 {
			flapping.kill(false)
			w.runFor(300 * time.Millisecond)
			flapping.boot()
			w.runFor(1500 * time.Millisecond)
		}
		if times := w.heir().core.Stats().Takeovers - before; times != 1 {
			t.Errorf("the slot has failed over %d times", times)
		}
	})
}

func TestAMemberThatReturnsIsSentWhatHasChangedAndNoListing(t *testing.T) {
	const keys = 300
	tell(t, 3, keys, func(w *world) {
		for some := range slices.Chunk(w.keys, 50) {
			w.expect(history.OK, w.askOfEach(w.owner(), some, increment)...)
		}
		away := w.follower().machine
		away.kill(false)
		w.expect(history.OK, w.askOfEach(w.owner(), w.keys[:3], increment)...)
		bytes := 0
		w.net.tap = func(from *end, frame []byte) bool {
			if from.other.owner.machine == away {
				bytes += len(frame)
			}
			return false
		}
		away.boot()
		w.runFor(20 * oneWay)
		if w.net.tap = nil; w.ailment() != nil || bytes > 5*keys {
			t.Errorf("%d bytes were sent, and then: %v", bytes, w.ailment())
		}
	})
}

// The queue grows to hundreds of milliseconds, so that fixed timers would end every tenure.
func TestOwnersOutlastALongQueue(t *testing.T) {
	const slots = 20
	tellWith(t, 5, 0, func(p *profile) { p.slots = slots }, func(w *world) {
		w.addKeys(slots)
		w.net.frameCost = 2 * time.Millisecond
		w.busy(w.running(), 2*time.Second)
		if left := w.sum(func(s engine.Stats) uint64 { return uint64(s.OwnedSlots) }); left != slots {
			t.Errorf("%d of %d slots have an owner", left, slots)
		}
		w.net.frameCost = 0
	})
}

// The queue grows to hundreds of milliseconds, so that not all reads can be answered in time. With
// timers that made no allowance for it, two in five would fail.
func TestAFailoverOnAFullNetworkAnswersMostReads(t *testing.T) {
	const slots, seeds = 20, 16
	failed, all := 0, 0
	for seed := range uint64(seeds) {
		tellSeeded(t, seed+1, 5, 0, func(p *profile) { p.slots = slots }, func(w *world) {
			w.addKeys(slots)
			w.runFor(3 * time.Second)
			w.net.frameCost = 2500 * time.Microsecond
			w.readAtRandom(2 * time.Second)
			w.fallsVacant()
			attempts := w.readAtRandom(2 * time.Second)
			w.awaitAnswers()
			w.net.frameCost = 0
			all += len(attempts)
			failed += len(slices.DeleteFunc(attempts, func(a *attempt) bool { return a.record.Outcome == history.OK }))
		})
	}
	if 3*failed > all {
		t.Errorf("%d of %d reads failed", failed, all)
	}
}

func (w *world) readAtRandom(length time.Duration) (attempts []*attempt) {
	for end := w.now + length; w.now < end; w.runFor(10 * time.Millisecond) {
		for _, p := range w.running() {
			attempts = append(attempts, w.ask(p, pick(w.rng, w.keys...), read))
			p.setReadsAside()
		}
	}
	return attempts
}
