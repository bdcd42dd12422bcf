package sim

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/store/fakedisk"
)

// Each of these stories is the cause of some seeds that made no progress; see journal/simulator.md.

// moveOnWithout has all slots leave a machine while it is off, and starts it again.
func (w *world) moveOnWithout(former *machine) {
	former.powerOff()
	w.ids = slices.DeleteFunc(w.ids, func(id engine.NodeID) bool { return id == former.id })
	w.replace(func(id engine.NodeID) bool { return id == former.id })
	w.awaitHealth()
	former.boot()
}

func (w *world) expectHealthWithin(limit time.Duration) {
	if !w.runUntil(limit, 10*time.Millisecond, func() bool { return w.ailment() == nil }) {
		w.failf("no progress in %v: %w", limit, w.ailment())
	}
}

// A former member is last in rank, and so waits longer for its turn than its link lasts.
func TestALinkThatKeepsReturningPutsNoCampaignOffForGood(t *testing.T) {
	tellWith(t, 6, 0, func(p *profile) { p.replicas, p.slots = 5, 20 }, func(w *world) {
		former := w.machines[0]
		w.moveOnWithout(former)
		flapping := true
		var flap func()
		flap = func() {
			if link := former.process.links[w.machines[1].id]; link != nil {
				w.net.abort(link)
			}
			if flapping {
				w.after(time.Duration(150+w.rng.IntN(100))*time.Millisecond, flap) // A fixed beat could meet each try while it is down.
			}
		}
		flap()
		w.expectHealthWithin(5 * time.Second)
		flapping = false
	})
}

// An owner that it finds by asking is no sign that other members are filling vacancies, so the next campaigns need not wait.
func TestAFormerMemberDropsManySlotsWithoutPauses(t *testing.T) {
	tellWith(t, 6, 0, func(p *profile) { p.replicas, p.slots = 5, 100 }, func(w *world) {
		w.moveOnWithout(w.machines[0])
		w.expectHealthWithin(3 * time.Second)
	})
}

// A full disk takes no commit, so only the node's own looks at it can find that it has failed.
func TestANodeStopsIfItsFullDiskFails(t *testing.T) {
	tell(t, 1, 1, func(w *world) {
		m := w.machines[0]
		m.file.Capacity = m.file.Allocated()
		for !m.process.store.Full() {
			m.process.store.SetLive(1 << 30)
			m.process.store.Replenish()
		}
		m.file.Fault = fakedisk.FailAfter(0, syscall.EIO)
		w.runFor(3 * time.Second)
		if m.process != nil {
			w.failf("no progress: the node runs on a disk that has failed")
		}
		m.file.Capacity = 0
		m.boot()
		w.awaitHealth()
		w.expect(history.OK, w.ask(m.process, w.keys[0], increment))
	})
}
