package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/server/store"
	"github.com/regrid/regrid/internal/server/store/fakedisk"
)

// These stories bring back a disk that is sound, and that nothing on it shows to be from the slot's past.

// A directory is copied to another machine, which takes its place and stores a write. Then the original is back.
func TestASupersededOriginalNeverCountsAgain(t *testing.T) {
	for _, setting := range []engine.Automatic{engine.Strict, engine.BareMajority} {
		for _, how := range []struct{ rebooted, cloned, sameMachine, upgrading, erased bool }{
			{}, {rebooted: true}, {cloned: true}, {rebooted: true, cloned: true}, {rebooted: true, sameMachine: true},
			{upgrading: true}, {rebooted: true, upgrading: true}, {rebooted: true, upgrading: true, erased: true},
			{rebooted: true, erased: true},
		} {
			w := newWorld(1, nil)
			if how.upgrading {
				w.upgrade = upgrade{from: release.Oldest, finished: 40 * time.Second}
			}
			tellIn(t, w, 3, 1, automatic(setting), func(w *world) {
				x, z := w.machines[0], w.machines[2]
				x.kill(false)
				original, marker := x.file, x.marker
				x.file, x.marker, w.everImpaired[x.id] = original.Copy(), &fakedisk.Marker{}, true
				if how.cloned {
					x.file = original.Clone()
				}
				if how.sameMachine {
					x.marker = marker
				}
				x.boot()
				w.awaitHealth()
				w.writeWithout(z)

				w.reboot()
				if x.file = original; !how.rebooted {
					x.marker = marker
				}
				if how.erased {
					x.erasePast()
				}
				x.boot()
				z.boot()
				w.runFor(3 * grace)
				w.profile.latency = oneWay
				z.orderResume()
				w.runFor(3 * time.Second)
				w.ask(z.process, w.keys[0], read)
				w.awaitAnswers()
			})
		}
	}
}

// erasePast leaves the disk as a reboot under release 4 would.
func (m *machine) erasePast() {
	m.boot()
	m.powerOff()
	const tailAt, sector = 96, 512
	record := make([]byte, store.BlockSize)
	_, _ = m.file.ReadAt(record, store.BlockSize) // A sound fake disk does not fail.
	clear(record[tailAt:sector])
	_, _ = m.file.WriteAt(record, store.BlockSize)
	m.file = m.file.Clone()
}

// The original and the member that is away would be a majority that knows nothing of the copy.
func TestACopyHasNoPartInABareMajority(t *testing.T) {
	for _, setting := range []engine.Automatic{engine.Strict, engine.BareMajority} {
		tellWith(t, 3, 1, automatic(setting), func(w *world) {
			x, z := w.machines[0], w.machines[2]
			tryToServe := func() {
				w.runFor(3 * grace)
				x.orderResume()
				w.runFor(3 * time.Second)
				w.ask(x.process, w.keys[0], increment)
				w.awaitAnswers()
			}
			w.profile.latency = oneWay
			z.kill(false)
			x.kill(false)
			original := x.file
			x.file, w.everImpaired[x.id] = original.Copy(), true
			x.boot()
			tryToServe()

			w.reboot()
			x.file = original
			x.boot()
			z.boot()
			tryToServe()
		})
	}
}

func TestACopyThatIsNeverTrustedLeavesItsOriginalSound(t *testing.T) {
	tellWith(t, 3, 1, func(p *profile) { p.notes = true }, func(w *world) {
		var originals []*fakedisk.File
		w.reboot()
		for _, m := range w.machines[:2] {
			originals, m.file, w.everImpaired[m.id] = append(originals, m.file), m.file.Copy(), true
		}
		w.reboot(w.machines...)
		w.runFor(3 * time.Second)
		w.reboot()
		w.machines[0].file, w.machines[1].file = originals[0], originals[1]
		w.reboot(w.machines...)
		w.expectAfter(time.Second, history.OK)
	})
}

// shrinkTo leaves the slot with one member.
func (w *world) shrinkTo(m *machine) {
	w.placement = placement{{m.id}}
	w.spread()
	w.awaitHealth()
}

func TestASnapshotFromWhenTheSlotHadOneMemberDoesNotServe(t *testing.T) {
	tell(t, 3, 1, func(w *world) {
		x, all := w.machines[0], w.placement
		w.shrinkTo(x)
		snapshot := x.file.Clone()
		w.placement = all
		w.spread()
		w.awaitHealth()
		w.expect(history.OK, w.ask(w.owner(), w.keys[0], increment))

		x.powerOff()
		ids := w.ids
		x.file, w.ids = snapshot, ids[:1] // Its map is as old.
		for _, m := range w.machines[1:] {
			w.block(x, m)
			w.block(m, x)
		}
		x.boot()
		w.runFor(3 * grace)
		w.ask(x.process, w.keys[0], read)
		w.awaitAnswers()
		w.ids = ids
	})
}

func TestASlotOfOneMemberResumesOnTheOperatorsWord(t *testing.T) {
	tell(t, 3, 1, func(w *world) {
		w.shrinkTo(w.machines[0])
		w.reboot(w.machines...)
		w.expectAfter(3*grace, history.Refused)
		w.profile.latency = oneWay
		w.machines[0].orderResume()
		w.expectAfter(2*time.Second, history.OK)
	})
}

// All three are named, and only the candidate gets its grant. The other two then reboot more often than a disk can remember, and commit each time.
func TestDisksThatRebootVeryOftenBeforeTheirGrantsAreNotSuperseded(t *testing.T) {
	tell(t, 3, 1, func(w *world) {
		w.expect(history.OK, w.ask(w.owner(), w.keys[0], increment))
		w.takeTimedLocks(0) // Beside these a node commits a reading of its clock each second.
		w.net.tap = func(_ *end, frame []byte) bool { return ofKind(msg.KindSweep).in(frame) }
		w.reboot(w.machines...)
		w.runFor(time.Second)
		ungranted := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.process.seen[0].trusted })
		for range 45 {
			w.reboot(ungranted...)
			w.runFor(1200 * time.Millisecond)
		}
		w.net.tap = nil
		w.reboot(w.machines...)
		w.expectAfter(2*time.Second, history.OK)
	})
}

// expectNoSign follows a reboot. A sign would last only until the node is trusted again.
func (m *machine) expectNoSign() {
	p := m.process
	if m.runUntil(time.Second, 10*time.Microsecond, func() bool { return p.store.Old() != 0 || p.seen[0].trusted }); p.store.Old() != 0 {
		m.failf("%v was trusted, yet %v", p, p.store.Old())
	}
}

// runOnAClone restarts the node on a copy of its file, with no marker, and lets the cluster settle.
func (m *machine) runOnAClone() {
	m.kill(false)
	m.file, m.marker, m.everImpaired[m.id] = m.file.Clone(), &fakedisk.Marker{}, true
	m.boot()
	m.awaitHealth()
	m.runFor(time.Second)
}

// The clone's position has leapt above the original's. The peers' word of that reaches the original only after a reboot.
func TestAnOriginalThatHasReplacedItsCloneShowsNoSignAfterAReboot(t *testing.T) {
	tellWith(t, 3, 1, func(p *profile) { p.notes = true }, func(w *world) {
		x := w.machines[0]
		original, marker := x.file, x.marker
		x.runOnAClone()

		x.kill(false)
		x.file, x.marker = original, marker
		w.net.tap = func(_ *end, frame []byte) bool {
			return messageTest(func(body msg.Body) bool { note, ok := body.(*msg.Note); return ok && note.Answer }).in(frame)
		}
		x.boot()
		w.runFor(time.Second)
		w.awaitHealth()
		x.powerOff()
		w.net.tap = nil
		x.boot()
		x.expectNoSign()
	})
}

// The original still runs, beside one member, and hears that its clone has got further. It must not answer that with a leap of its own.
func TestAReplacedOriginalDoesNotCostItsCloneTheVote(t *testing.T) {
	tellWith(t, 3, 1, func(p *profile) { p.notes = true }, func(w *world) {
		x, y, z := w.machines[0], w.machines[1], w.machines[2]
		original, marker := x.file, x.marker
		x.runOnAClone()

		x.powerOff()
		y.kill(false)
		z.kill(false)
		clone := x.file
		x.file, x.marker = original, marker
		x.boot()
		z.boot()
		w.runFor(2 * time.Second)
		x.powerOff()
		x.file = clone
		x.boot()
		if w.runFor(time.Second); x.process.store.Old() != 0 {
			w.failf("the clone has lost nothing, yet %v", x.process.store.Old())
		}
	})
}

// A copy with a fast clock has left a note above any leap that the time of day would give.
func TestADiskThatHasItsPlaceGoesAboveANoteOfIt(t *testing.T) {
	tellWith(t, 3, 1, func(p *profile) { p.notes = true }, func(w *world) {
		x := w.machines[0]
		w.machines[1].process.store.Notes().Note(uint64(x.id), 2*x.process.store.Notes().Position())
		w.expect(history.OK, w.ask(w.owner(), w.keys[0], increment))
		w.runFor(time.Second)
		x.powerOff()
		x.boot()
		x.expectNoSign()
	})
}
