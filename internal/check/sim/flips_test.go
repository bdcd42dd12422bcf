package sim

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/release"
)

var shortAbsence, longAbsence = engine.DefaultLimits().ShortAbsence + time.Second, engine.DefaultLimits().LongAbsence + time.Second

// tellOfAbsence has the last two of five machines killed, and a key written without them.
func tellOfAbsence(t *testing.T, length time.Duration, story func(w *world, m []*machine)) {
	tell(t, 5, 1, func(w *world) {
		w.kill(w.machines[3:]...)
		w.runFor(length)
		w.expect(history.OK, w.ask(w.owner(), w.keys[0], increment))
		story(w, w.machines)
	})
}

func (w *world) kill(machines ...*machine) {
	for _, m := range machines {
		m.kill(false)
	}
}

func (w *world) boot(machines ...*machine) {
	for _, m := range machines {
		m.boot()
	}
}

func TestEachMemberMayRebootBesideALongAbsence(t *testing.T) {
	tellOfAbsence(t, longAbsence, func(w *world, m []*machine) {
		for _, rebooted := range m[:3] {
			snapshot := rebooted.file.Clone()
			w.expect(history.OK, w.ask(w.owner(), w.keys[0], increment))
			rebooted.powerOff()
			w.runFor(time.Minute)
			rebooted.file = snapshot
			rebooted.boot()
			w.expectAfter(2*time.Second, history.OK)
		}
	})
}

func TestEachOfThreeMayRebootBesideTheAbsenceOfAFourth(t *testing.T) {
	tell(t, 4, 1, func(w *world) {
		w.kill(w.machines[3])
		w.runFor(longAbsence)
		for _, m := range w.machines[:3] {
			snapshot := m.file.Clone()
			w.expect(history.OK, w.ask(w.owner(), w.keys[0], increment))
			m.powerOff()
			m.file = snapshot
			m.boot()
			w.expectAfter(2*time.Second, history.OK)
		}
	})
}

func TestAMemberMayRebootBesideDisksThatHaveLongHung(t *testing.T) {
	for rebooted := range 3 {
		tell(t, 5, 1, func(w *world) {
			for _, m := range w.machines[3:] {
				m.stalls, m.stalledSince = 1, w.now
			}
			w.ask(w.owner(), w.keys[0], increment)
			w.runFor(longAbsence + 3*time.Second)
			w.machines[rebooted].reboot()
			w.runFor(3 * time.Second)
			w.expect(history.OK, w.ask(w.machines[rebooted].process, w.keys[0], increment))
			for _, m := range w.machines[3:] {
				m.stalls = 0
			}
		})
	}
}

func TestAMemberThatStopsMayRebootBesideAShortAbsence(t *testing.T) {
	for stopped := range 3 {
		tellOfAbsence(t, shortAbsence, func(w *world, m []*machine) {
			w.drain(m[stopped].process)
			m[stopped].reboot()
			w.expectAfter(2*time.Second, history.OK)
		})
	}
}

func (w *world) drain(p *process) {
	p.input(p.core.Drain)
	w.runFor(time.Millisecond)
	w.runWhile(time.Second, func() bool { return p.core.Undrained() > 0 })
}

func TestAnyThreeServeAfterAllHaveStoppedInTurn(t *testing.T) {
	for _, crashed := range []int{0, 1} {
		tell(t, 5, 1, func(w *world) {
			w.expect(history.OK, w.ask(w.owner(), w.keys[0], increment))
			for i, m := range w.machines {
				if i >= crashed {
					w.drain(m.process)
					w.runFor(100 * time.Millisecond)
				}
				w.kill(m)
				w.runFor(shortAbsence)
			}
			w.boot(w.machines[:3]...)
			w.expectAfter(2*time.Second, history.OK)
		})
	}
}

func TestARestartBesideHungDisksEndsNoNote(t *testing.T) {
	tellWith(t, 5, 0, func(p *profile) { p.slots = 10 }, func(w *world) {
		w.addKeys(10)
		for _, m := range w.machines[3:] {
			m.stalls, m.stalledSince = 1, w.now
		}
		w.askOfEach(w.machines[0].process, w.keys, increment)
		w.runFor(longAbsence + 3*time.Second)
		for _, m := range w.machines[:2] {
			w.kill(m)
			w.boot(m)
			w.runFor(4 * time.Second)
		}
		w.machines[2].reboot()
		w.runFor(3 * time.Second)
		w.expect(history.OK, w.askOfEach(w.machines[2].process, w.keys, increment)...)
		for _, m := range w.machines[3:] {
			m.stalls = 0
		}
	})
}

func TestANoteEndsBeforeANarrowCatchUp(t *testing.T) {
	const slots = 300
	tellWith(t, 5, 0, func(p *profile) { p.slots = slots }, func(w *world) {
		m := w.machines
		w.kill(m[3:]...)
		w.runFor(longAbsence)
		for slot := range uint16(slots) {
			w.setIn(slot, "missed", 20_000)
		}
		w.narrow(largeValue*4*time.Microsecond, func(r route) bool { return r.to == m[3] || r.to == m[4] })
		w.boot(m[3:]...)
		w.runFor(time.Second)
		for slot := range uint16(slots) {
			if h, _ := m[2].process.core.Holding(slot); h.Absence.Away != 0 {
				w.failf("slot %d still has the note %+v", slot, h.Absence)
			}
		}
		clear(w.net.byteCost)
	})
}

// Nothing is written for such an absence, so any three go on afterwards.
func TestAShortAbsenceCostsNothing(t *testing.T) {
	tellOfAbsence(t, shortAbsence, func(w *world, m []*machine) {
		commits := w.totals.Commits
		if w.runFor(longAbsence / 2); w.totals.Commits != commits {
			w.failf("it has cost %d commits", w.totals.Commits-commits)
		}
		w.kill(m[:2]...)
		w.boot(m[3:]...)
		w.expectAfter(2*time.Second, history.OK)
	})
}

func TestOneWhoWasLongAwayCountsAtOnceBesideTwoOthers(t *testing.T) {
	tellOfAbsence(t, longAbsence, func(w *world, m []*machine) {
		w.kill(m[0])
		w.boot(m[3])
		w.expectAfter(2*time.Second, history.OK)
	})
}

func TestAnyThreeServeOnceTheAbsentAreBack(t *testing.T) {
	tellOfAbsence(t, longAbsence, func(w *world, m []*machine) {
		w.boot(m[3:]...)
		w.awaitHealth()
		w.kill(m[:2]...)
		w.expectAfter(2*time.Second, history.OK)
	})
}

// Had they served, the third could forget it, and go on with the first two.
func TestTheLongAbsentAreNoMajorityWithOneOther(t *testing.T) {
	tellOfAbsence(t, longAbsence, func(w *world, m []*machine) {
		w.kill(m[:2]...)
		w.boot(m[3:]...)
		w.profile.latency = oneWay
		w.runFor(time.Second)
		m[2].orderResume()
		w.expectAfter(3*grace, history.Refused)
		w.boot(m[0])
		w.expectAfter(2*time.Second, history.OK)
	})
}

func TestTheyGoOnOnceTheRestIsDeclaredLost(t *testing.T) {
	tellOfAbsence(t, longAbsence, func(w *world, m []*machine) {
		w.kill(m[:2]...)
		w.boot(m[3:]...)
		w.scrap(m[0])
		w.scrap(m[1])
		w.expectAfter(3*time.Second, history.OK)
	})
}

func TestNoAbsenceIsNotedBeforeTheUpgradeIsFinished(t *testing.T) {
	w := newWorld(1, nil)
	w.upgrade = upgrade{from: release.V7, finished: time.Hour}
	tellIn(t, w, 5, 1, func(*profile) {}, func(w *world) {
		w.kill(w.machines[3:]...)
		w.runFor(longAbsence)
		if h, _ := w.owner().core.Holding(0); h.Absence.Away != 0 {
			w.failf("%w: release 7 cannot read the note %+v", ErrUnsafe, h.Absence)
		}
	})
}

func TestFlips(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		if _, err := Run(seed, Options{Flips: true}); err != nil {
			t.Fatal(err)
		}
	}
}
