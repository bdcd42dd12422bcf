package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/server/store/fakedisk"
)

// addKeys makes a counter in each of the first slots.
func (w *world) addKeys(count int) {
	for slot := range uint16(count) {
		w.keys = append(w.keys, &key{name: fmt.Sprint("s", slot), slot: slot, use: counter})
	}
}

// setRoundTrip gives all routes the same.
func (w *world) setRoundTrip(trip time.Duration) {
	for r := range w.net.lag {
		w.net.lag[r] = trip / 2
	}
	w.runFor(time.Second)
}

func (w *world) expectWithin(limit time.Duration, outcome history.Outcome, attempts ...*attempt) {
	w.expect(outcome, attempts...)
	for _, a := range attempts {
		if took := a.record.Return - a.record.Call; took > limit {
			w.failf("it took %v, not %v: %v", took, limit, a.record)
		}
	}
}

func (w *world) strangers() []*process {
	return slices.DeleteFunc(w.running(), func(p *process) bool { return p.seen[0].held })
}

func TestAForwarderSoonFindsAFrozenOwnersSuccessor(t *testing.T) {
	tellWith(t, 70, 1, replicas(5), func(w *world) {
		w.setRoundTrip(2 * time.Millisecond)
		owner, strangers := w.owner(), w.strangers()[:12]
		w.expect(history.OK, w.readEvery(10*time.Millisecond, 100*time.Millisecond, strangers...)...)
		owner.paused = true
		w.expectWithin(150*time.Millisecond, history.OK, w.readEvery(10*time.Millisecond, 300*time.Millisecond, strangers...)...)
		owner.resume()
	})
}

// The owner loses, in silence, its links to most nodes: relays and forwarders alike.
func TestAPartialPartitionOfALargeClusterIsRiddenOut(t *testing.T) {
	expectWaits(t, 3, 500*time.Millisecond, 500*time.Millisecond, func(seed uint64) time.Duration { return cutOwnerFromMost(t, seed) })
}

func cutOwnerFromMost(t *testing.T, seed uint64) (longest time.Duration) {
	tellSeeded(t, seed, 70, 0, func(p *profile) { p.replicas, p.slots = 5, 100 }, func(w *world) {
		w.setRoundTrip(2 * time.Millisecond)
		w.addKeys(1)
		owner, strangers := w.owner(), w.strangers()
		w.askThroughAll(read)
		for i, p := range strangers {
			if i%3 != 0 {
				w.block(owner.machine, p.machine)
				w.block(p.machine, owner.machine)
			}
		}
		attempts := w.readEvery(100*time.Millisecond, time.Second, strangers...)
		w.expect(history.OK, attempts...)
		for _, a := range attempts {
			longest = max(longest, a.record.Return-a.record.Call)
		}
	})
	return longest
}

func TestNodesWithoutCopiesRefuseEverySlotAtOnce(t *testing.T) {
	const slots = 40
	for _, healthy := range []int{0, 1} {
		tellWith(t, 5, 0, func(p *profile) { p.slots = slots }, func(w *world) {
			w.addKeys(slots)
			cutOff, rest := w.machines[:2], w.machines[2:]
			for _, m := range cutOff[healthy:] {
				m.wipeFile()
			}
			var heals []func()
			for _, m := range cutOff {
				heals = append(heals, w.block(m, rest...))
			}
			for _, m := range rest {
				heals = append(heals, w.block(m, cutOff...))
			}
			for _, m := range cutOff[healthy:] {
				m.boot()
			}
			empty := cutOff[1].process
			attempts := w.readEvery(50*time.Millisecond, 1100*time.Millisecond, empty)
			w.expect(history.Refused, attempts...)
			w.expectWithin(time.Millisecond, history.Refused, w.askOfEach(empty, w.keys, read)...)
			for _, heal := range heals {
				heal()
			}
			w.runFor(200 * time.Millisecond)
			w.expect(history.OK, w.askOfEach(empty, w.keys, read)...)
		})
	}
}

// Each request has another slot taken over, which must not keep the idle ones waiting.
func TestIdleSlotsFindOwnersUnderATrickleOfRequests(t *testing.T) {
	const slots = 200
	restart := func(w *world) {
		for _, m := range w.machines {
			m.kill(false)
		}
		for _, m := range w.machines {
			m.boot()
		}
	}
	rebootWithAnEmptyDisk := func(w *world) {
		w.reboot()
		w.machines[0].file = &fakedisk.File{}
		w.reboot(w.machines...)
	}
	for requests, fault := range map[int]func(*world){10: restart, 30: rebootWithAnEmptyDisk} {
		tellWith(t, 5, 0, func(p *profile) { p.slots = slots }, func(w *world) {
			w.addKeys(slots)
			fault(w)
			vacant := func(k *key) bool {
				return !slices.ContainsFunc(w.running(), func(p *process) bool { return p.seen[k.slot].serving })
			}
			for sent := 0; slices.ContainsFunc(w.keys, vacant); sent++ {
				k := w.keys[slices.IndexFunc(w.keys, vacant)]
				if sent == requests {
					w.failf("slot %d has no owner after %d requests", k.slot, sent)
				}
				w.ask(w.machines[1].process, k, read)
				w.runFor(100 * time.Millisecond)
			}
		})
	}
}

func (w *world) isolate(m *machine) {
	for _, other := range w.machines {
		if other != m {
			w.block(m, other)
			w.block(other, m)
		}
	}
}

// A queue earns peers a longer silence before they are suspected, but no request a longer wait.
func TestANodeThatIsCutOffBehindAQueueRefusesOnTime(t *testing.T) {
	for _, owns := range []bool{true, false} {
		tell(t, 5, 1, func(w *world) {
			slow := w.owner()
			if !owns {
				slow = w.running()[(slices.Index(w.running(), slow)+1)%5]
			}
			w.readEvery(2*time.Millisecond, 200*time.Millisecond, slow)
			for _, m := range w.machines {
				w.net.lag[route{m, slow.machine}], w.net.lag[route{slow.machine, m}] = 140*time.Millisecond, 140*time.Millisecond
			}
			w.readEvery(2*time.Millisecond, 600*time.Millisecond, slow)
			w.isolate(slow.machine)
			waiting := w.readEvery(10*time.Millisecond, 700*time.Millisecond, slow)
			w.expectWithin(time.Millisecond, history.Refused, w.ask(slow, w.keys[0], read))
			w.expectWithin(700*time.Millisecond, history.Refused, waiting...)
		})
	}
}

func TestFramesThatAPartitionHeldBackAreNoSignOfAnOwner(t *testing.T) {
	tell(t, 5, 1, func(w *world) {
		owner := w.owner()
		alone := w.running()[(slices.Index(w.running(), owner)+1)%5]
		others := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == alone.machine || m == owner.machine })
		for _, m := range others {
			w.block(m, alone.machine)
		}
		w.block(alone.machine, append(others, owner.machine)...)
		release := w.block(owner.machine, alone.machine)
		w.runFor(100 * time.Millisecond)
		owner.paused = true
		w.runFor(900 * time.Millisecond)
		release()
		w.runFor(20 * time.Millisecond)
		w.expectWithin(time.Millisecond, history.Refused, w.ask(alone, w.keys[0], read))
		owner.resume()
	})
}

// It wakes to frames from before the partition. Without one, it must refuse nothing.
func TestANodeThatWasCutOffDuringItsPauseSoonRefuses(t *testing.T) {
	for cut, want := range map[bool]history.Outcome{true: history.Refused, false: history.OK} {
		tell(t, 5, 1, func(w *world) {
			sleeper := w.owner()
			w.readEvery(2*time.Millisecond, 200*time.Millisecond, sleeper)
			sleeper.paused = true
			w.runFor(100 * time.Millisecond)
			if cut {
				w.isolate(sleeper.machine)
			}
			w.runFor(time.Second)
			sleeper.resume()
			w.expectWithin(160*time.Millisecond, want, w.readEvery(time.Millisecond, 300*time.Millisecond, sleeper)...)
		})
	}
}

func TestANodeThatIsMutedBehindAQueueRefusesOnTime(t *testing.T) {
	tell(t, 5, 1, func(w *world) {
		mute := w.owner()
		others := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == mute.machine })
		w.readEvery(2*time.Millisecond, 200*time.Millisecond, mute)
		for _, m := range others {
			w.net.lag[route{mute.machine, m}] = 280 * time.Millisecond
		}
		w.readEvery(2*time.Millisecond, 800*time.Millisecond, mute)
		w.block(mute.machine, others...)
		w.readEvery(10*time.Millisecond, 1150*time.Millisecond, mute) // Frames that are on their way still arrive.
		w.expectWithin(time.Millisecond, history.Refused, w.ask(mute, w.keys[0], read))
	})
}

// Their greetings arrive, and its answers do not.
func TestNewLinksToACutOffNodeAreNoMajority(t *testing.T) {
	tell(t, 5, 1, func(w *world) {
		alone := w.owner()
		w.isolate(alone.machine)
		w.runFor(time.Second)
		for _, p := range w.running() {
			if p != alone {
				w.net.connect(p, alone)
			}
		}
		w.expectWithin(time.Millisecond, history.Refused, w.readEvery(10*time.Millisecond, 300*time.Millisecond, alone)...)
	})
}

// Whether the one asks the other for heartbeats depends on how its requests lie between those.
func TestNodesWithoutCopiesAreAdriftAtAnyPhaseOfTheirTicks(t *testing.T) {
	const slots = 8
	for phase := time.Duration(0); phase < 50*time.Millisecond; phase += 5 * time.Millisecond {
		tellWith(t, 5, 0, func(p *profile) { p.slots = slots }, func(w *world) {
			w.addKeys(slots)
			w.runFor(phase)
			cutOff, rest := w.machines[:2], w.machines[2:]
			for _, m := range rest {
				w.block(m, cutOff...)
			}
			for _, m := range cutOff {
				m.wipeFile()
				w.block(m, rest...)
				m.boot()
			}
			empty := cutOff[1].process
			w.expect(history.Refused, w.readEvery(50*time.Millisecond, 1100*time.Millisecond, empty)...)
			w.expectWithin(time.Millisecond, history.Refused, w.askOfEach(empty, w.keys, read)...)
		})
	}
}
