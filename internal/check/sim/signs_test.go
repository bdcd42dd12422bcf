package sim

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/store"
	"github.com/regrid/regrid/internal/server/store/fakedisk"
)

// loseTwoOfThreeCopies has a write reach only three disks of five, and cuts the power. Two of those
// are then spoiled, and the third stays away. The other four must not serve without the write.
func (w *world) loseTwoOfThreeCopies(quiet time.Duration, spoil func(*machine)) {
	spoiled, missed, away := w.machines[:2], w.machines[2:4], w.machines[4]
	for _, m := range spoiled {
		m.backUp()
		w.everImpaired[m.id] = true
	}
	w.expect(history.OK, w.ask(w.owner(), w.keys[0], increment))
	w.runFor(time.Second)
	for _, m := range missed {
		m.powerOff()
	}
	w.runFor(time.Second)
	w.expect(history.OK, w.ask(w.owner(), w.keys[0], increment))
	w.runFor(quiet)
	w.reboot()
	for _, m := range spoiled {
		spoil(m)
	}
	w.reboot(w.machines[:4]...)
	w.runFor(3 * grace)
	w.ask(missed[0].process, w.keys[0], read)
	w.awaitAnswers()
	away.boot()
}

// diedWithinLease has the pulse show that the node never got beyond the lease of any copy.
func (m *machine) diedWithinLease() {
	m.pulse = fakedisk.Pulse{Clock: func() int64 { return 0 }}
	_ = m.pulse.Touch()
}

func revert(m *machine) { m.file = m.backups[len(m.backups)-1].file.Clone() }

func TestDamageToTheLastCommitOfTwoDisksLosesNothing(t *testing.T) {
	tellWith(t, 5, 1, automatic(engine.FourOfFive), func(w *world) {
		w.loseTwoOfThreeCopies(0, func(m *machine) { m.file.Flip(m.file.LastWritten()+100, 1) })
	})
}

// Before they meet a peer, they make more commits than they have lost, and reboot again.
func TestPeersRevealTwoOldDisks(t *testing.T) {
	tellWith(t, 5, 1, func(p *profile) { p.notes, p.automatic = true, engine.FourOfFive }, func(w *world) {
		w.loseTwoOfThreeCopies(time.Second, func(m *machine) {
			revert(m)
			m.boot()
			for range 20 {
				if err := m.process.store.Commit(nil, 0); err != nil {
					w.failf("%w", err)
				}
			}
			m.powerOff()
		})
		for _, m := range w.machines[:2] {
			if sign := m.process.store.Old(); sign != store.PeersKnowMore {
				w.checkHistories()
				w.failf("the sign of %v is %q", m, sign)
			}
		}
	})
}

func TestTheStrictRuleSurvivesTwoHiddenOldDisks(t *testing.T) {
	tell(t, 5, 1, func(w *world) { w.loseTwoOfThreeCopies(0, revert) })
}

// The node that has lost nothing is needed for a majority.
func TestAWriteThatStallsBeforeARebootCostsNoVote(t *testing.T) {
	for writes := range 4 { // The commit's number decides how much of it lands.
		tellWith(t, 5, 1, func(p *profile) { p.notes = true }, func(w *world) {
			stalled, old, empty := w.machines[0], w.machines[1], w.machines[2]
			old.backUp()
			for range 1 + writes {
				w.expect(history.OK, w.ask(w.owner(), w.keys[0], increment))
			}
			stalled.stalls, stalled.stalledSince = 1, w.now
			w.expect(history.OK, w.ask(w.machines[4].process, w.keys[0], increment))
			w.runFor(2 * store.WriteLease)
			stalled.kill(false)
			stalled.stalls = 0
			stalled.file = stalled.file.Clone() // What has landed outlasts the power cut.
			w.reboot()
			w.everImpaired[old.id], w.everImpaired[empty.id] = true, true
			old.file, empty.file = old.backups[len(old.backups)-1].file.Copy(), &fakedisk.File{}
			w.reboot(w.machines...)
			w.expectHealthWithin(grace)
		})
	}
}

// The operator's word is true: no volume was reverted.
func TestABlankSectorInTheLastCommitOfTwoDisksLosesNothing(t *testing.T) {
	for _, setting := range []engine.Automatic{engine.Strict, engine.FourOfFive, engine.BareMajority} {
		tellWith(t, 5, 1, automatic(setting), func(w *world) {
			w.loseTwoOfThreeCopies(0, func(m *machine) {
				m.file.Blank(m.file.LastWritten())
				w.after(grace, func() {
					w.profile.latency = oneWay
					m.orderResume()
				})
			})
		})
	}
}

func TestTwoFilesThatAreOverwrittenJustAfterACrashLoseNothing(t *testing.T) {
	tellWith(t, 5, 1, automatic(engine.BareMajority), func(w *world) {
		w.loseTwoOfThreeCopies(0, func(m *machine) {
			m.diedWithinLease()
			w.runFor(2 * store.WriteLease)
			m.file = m.backups[len(m.backups)-1].file.Overwritten()
		})
	})
}

// No disk has the last write, so the slot must wait for the operator.
func TestFilesThatAreAllOverwrittenDoNotServe(t *testing.T) {
	tell(t, 3, 1, func(w *world) {
		for _, m := range w.machines {
			m.backUp()
			w.everImpaired[m.id] = true
		}
		w.expect(history.OK, w.ask(w.owner(), w.keys[0], increment))
		w.runFor(2 * store.WriteLease)
		w.reboot()
		whole := map[*machine]*fakedisk.File{}
		for _, m := range w.machines {
			whole[m], m.file = m.file, m.backups[len(m.backups)-1].file.Overwritten()
		}
		w.reboot(w.machines...)
		w.runFor(3 * grace)
		w.ask(w.machines[0].process, w.keys[0], read)
		w.awaitAnswers()
		w.reboot()
		for _, m := range w.machines {
			m.file = whole[m]
		}
		w.reboot(w.machines...)
	})
}

func TestDisksInDoubtServeOnceAllAreBack(t *testing.T) {
	tell(t, 3, 1, func(w *world) {
		w.reboot()
		w.runFor(2 * store.WriteLease)
		for _, m := range w.machines {
			m.file.Scratch()
		}
		w.reboot(w.machines...)
		w.expectAfter(time.Second, history.OK)
	})
}

func TestADoubtLastsWhileOneSlotHasNotCheckedTheDisk(t *testing.T) {
	tellWith(t, 5, 0, func(p *profile) { p.replicas, p.slots = 3, 2 }, func(w *world) {
		x := w.machines[0]
		w.placement = placement{{1, 2, 3}, {1, 4, 5}}
		w.spread()
		w.awaitHealth()
		for _, m := range []*machine{x, w.machines[3], w.machines[4]} {
			m.powerOff()
		}
		w.runFor(2 * store.WriteLease)
		x.file.Scratch()
		x.boot()
		w.runFor(3 * time.Second)
		if !x.process.seen[0].trusted || x.process.store.Doubt() == 0 {
			w.failf("it is not trusted in the other, or the doubt has ended")
		}
	})
}
