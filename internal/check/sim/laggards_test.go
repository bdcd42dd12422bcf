package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
)

// These stories are of slots whose majority needs a member that lacks most of them.

// tellOfALaggard plays one on three nodes, in their order as owners. One has just returned, and its catch-up takes 4 s or more.
func tellOfALaggard(t *testing.T, laggard int, story func(w *world, m []*machine)) {
	tellWith(t, 3, 400, func(p *profile) { p.limits.PageRecords, p.limits.PageBytes = 2, 1000 }, func(w *world) {
		m := slices.Clone(w.machines)
		w.placeAll(w.running()...)
		w.runFor(3 * time.Second)
		m[laggard].kill(false)
		w.expect(history.OK, w.askOfEach(m[0].process, w.keys, increment)...)
		m[laggard].boot()
		w.runFor(500 * time.Millisecond)
		story(w, m)
		for _, dead := range m {
			if dead.process == nil {
				dead.boot()
			}
		}
	})
}

func TestALargeSlotServesWhileItsMajorityNeedsALaggard(t *testing.T) {
	for _, c := range []struct{ laggard, dies, stays int }{{2, 0, 1}, {1, 0, 2}, {2, 1, 0}} {
		tellOfALaggard(t, c.laggard, func(w *world, m []*machine) {
			m[c.dies].kill(false)
			for _, k := range w.keys[:40] {
				w.expectWithin(450*time.Millisecond, history.OK, w.ask(m[c.stays].process, k, increment), w.ask(m[c.laggard].process, w.keys[40], read))
			}
		})
	}
}

func TestAReadOfALargeSlotBeatsAnUnfinishedWrite(t *testing.T) {
	tellOfALaggard(t, 2, func(w *world, m []*machine) {
		keys, heal := w.keys[:10], w.block(m[0], m[1], m[2])
		w.askOfEach(m[0].process, keys, increment)
		w.runFor(oneWay)
		m[0].kill(false)
		before := w.askOfEach(m[1].process, keys, read)
		w.expect(history.OK, before...)
		m[1].kill(false)
		heal()
		m[0].boot()
		w.runFor(30 * time.Second)
		after := w.askOfEach(m[0].process, keys, read)
		w.expect(history.OK, after...)
		for i := range keys {
			if after[i].record.Answer != before[i].record.Answer {
				w.failf("unsafe: %v, and later %v", before[i].record, after[i].record)
			}
		}
	})
}

// failOver kills the owner. An idle slot would not vouch, so it also asks for a key.
func (w *world) failOver() {
	w.owner().kill(false)
	w.net.sieve = nil
	w.expect(history.OK, w.ask(w.running()[0], w.keys[0], read))
}

// expectNoSweep makes sure that the story has played before the laggard had caught up.
func (w *world) expectNoSweep(laggard *machine) {
	if laggard.process.core.Stats().Records >= int64(len(w.keys)) {
		w.failf("the catch-up has ended too soon")
	}
}

func TestTransactionsAndBoundKeysGoOnWhileTheMajorityNeedsALaggard(t *testing.T) {
	tellOfALaggard(t, 2, func(w *world, m []*machine) {
		token := w.bind(60_000, "bound")
		w.writeEach(addOne, "first", "second") // The next owner inherits its undos.
		w.failOver()
		for range 20 {
			w.writeEach(addOne, "second", "third")
		}
		w.expectValues(`["1" "21" "20" "v"]`, "first", "second", "third", "bound")
		w.write("lease", op.Op{Code: op.Release, Token: token})
		w.expectValues(`[""]`, "bound")
		w.expectNoSweep(m[2])
	})
}

// Of the first owner's transaction, one piece reaches one disk. The second owner knows nothing of it, and the third finds it.
func TestATornTransactionThatTurnsUpLaterTakesNoConfirmedOneWithIt(t *testing.T) {
	for _, rest := range []time.Duration{0, 500 * time.Millisecond} { // After a rest, the mark calls the confirmed one settled.
		tellWith(t, 5, 400, func(p *profile) { p.limits.PageRecords, p.limits.PageBytes = 2, 1000 }, func(w *world) {
			m := slices.Clone(w.machines)
			w.placeAll(w.running()...)
			w.runFor(3 * time.Second)
			first, second, witness, laggard := m[0], m[1], m[2], m[4]
			laggard.kill(false)
			w.expect(history.OK, w.askOfEach(first.process, w.keys, increment)...)
			heal := w.block(first, second, m[3])
			w.loseAccepts("ulost")
			first.stalls++
			w.begin("kept", engine.Write, onEach(addOne, "kept", "lost"))
			witness.kill(false)
			laggard.boot()
			w.failOver()
			heal()
			first.stalls--
			w.writeEach(addOne, "one", "two")
			w.runFor(rest)
			w.expectNoSweep(laggard)
			second.kill(false)
			m[3].kill(false)
			first.boot()
			witness.boot()
			w.runFor(30 * time.Second)
			w.expectValues(`["" "" "1" "1"]`, "kept", "lost", "one", "two")
			w.expectTakenBack(1)
			for _, dead := range m {
				if dead.process == nil {
					dead.boot()
				}
			}
		})
	}
}

// The owner and the full member are the only majority, and cannot both store the slot.
func TestAReplacementJoinsBesideAMemberWithoutRoom(t *testing.T) {
	for _, ownerIsReplaced := range []bool{false, true} {
		tell(t, 3, 8, func(w *world) {
			owner, full := w.owner().machine, w.follower().machine
			full.kill(false)
			w.expect(history.OK, w.askOfEach(owner.process, w.keys, increment)...)
			full.memory = engine.Memory{Full: 1, Brim: 1}
			full.boot()
			w.runFor(time.Second)
			for _, m := range w.machines {
				if m != full && (m == owner) == ownerIsReplaced {
					m.takeNewDisk()
				}
			}
			w.runFor(5 * time.Second)
			w.expect(history.OK, w.askOfEach(full.process, w.keys, read)...)
			full.memory = engine.Memory{}
		})
	}
}
