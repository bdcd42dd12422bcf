package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
)

// growWithout has two members of three take snapshots, and the slot grow, once something has happened to the third. If the growth
// then ends, the two go back to their snapshots, out of the others' reach.
func (w *world) growWithout(happen func(third *machine)) {
	w.profile.latency = oneWay / 2
	w.beginSettings()
	first, _ := w.holders()
	third := first[2].id
	if happen(first[2]); w.isGone(third) || !slices.Contains(w.placement[0], third) {
		first = first[:2]
	}
	w.runFor(time.Second)
	for _, m := range first[:2] {
		m.backUp()
	}
	w.setReplicas(5, false)
	w.runFor(5 * time.Second)
	w.expect(history.OK, w.ask(w.owner(), w.keys[0], increment))
	if voters := w.owner().seen[0].voters; voters != 5 {
		w.failf("the slot has %d voters", voters)
	}
	if w.set.Growing() {
		return
	}
	w.cut(w.routesWhere(func(r route) bool { return slices.Contains(first, r.from) != slices.Contains(first, r.to) }))
	for _, m := range first[:2] {
		m.powerOff()
		revert(m)
		w.everImpaired[m.id] = true
	}
	ids := w.ids
	w.ids = []engine.NodeID{first[0].id, first[1].id} // Their map is as old.
	for _, m := range first {
		m.boot()
	}
	w.runFor(3 * grace)
	w.ask(first[0].process, w.keys[0], read)
	w.awaitAnswers()
	w.ids = ids
}

func TestAGrowthDoesNotEndWhileAMemberHasMissedIt(t *testing.T) {
	tellWith(t, 5, 1, replicas(3), func(w *world) {
		w.growWithout((*machine).powerOff)
		w.heal()
		if w.runFor(5 * time.Second); w.set.Growing() {
			w.failf("the growth does not end though all are back")
		}
	})
}

func TestAGrowthDoesNotEndWithoutAWordAfterALoss(t *testing.T) {
	tellWith(t, 5, 1, replicas(3), func(w *world) {
		w.growWithout(func(m *machine) { m.powerOff(); m.giveNewDisk(); m.declareLosses(); m.boot() })
		w.setReplicas(5, true)
		if w.runFor(5 * time.Second); w.set.Growing() {
			w.failf("the growth does not end on the operator's word")
		}
	})
}

func TestAGrowthNeedsAWordIfASlotHasHadTwoMembers(t *testing.T) {
	tellWith(t, 5, 1, replicas(3), func(w *world) {
		w.growWithout(func(*machine) {
			first, _ := w.holders()
			w.placeAll(first[0].process, first[1].process)
		})
		w.expectGrowthToNeedAWord()
	})
}

func (w *world) expectGrowthToNeedAWord() {
	if !w.set.Growing() {
		w.failf("the growth has ended unasked")
	}
	w.setReplicas(5, true)
	if w.runFor(5 * time.Second); w.set.Growing() {
		w.failf("the growth does not end on the operator's word")
	}
}

func TestTwoSnapshotsFromBeforeAGrowthLoseNothing(t *testing.T) {
	tellWith(t, 5, 1, replicas(3), func(w *world) {
		if w.growWithout(func(*machine) {}); w.set.Growing() {
			w.failf("the growth has not ended")
		}
	})
}

func TestASlotThatHasYetToGrowServesAfterAPowerCut(t *testing.T) {
	tellWith(t, 5, 1, replicas(3), func(w *world) {
		w.beginSettings()
		members, _ := w.holders()
		w.setReplicas(5, false)
		w.reboot(members...)
		w.expectAfter(2*time.Second, history.OK)
	})
}

func TestNoChangeOfTheWindowLetsAnIDRunAgain(t *testing.T) {
	tellWith(t, 3, 0, func(p *profile) { p.window = time.Second }, func(w *world) {
		w.beginSettings()
		fare := w.fareDated(0)
		for i, window := range []time.Duration{longWindow, longWindow, time.Second, longWindow} {
			w.setWindow(window)
			w.runFor(10 * time.Second)
			if left := w.owner().core.Stats().Receipts; i >= 2 && left > 0 {
				w.failf("a receipt outlasts the shorter window")
			}
			reply := w.tryIn(0, w.owner(), "fare", engine.WriteOnce, fare)
			if errors.Is(reply.Err(), op.IDExpired) != (i >= 2) || i < 2 && reply.Items[2].Int != 1 {
				w.failf("%w: after %d changes of the window, a repeat gets %+v", ErrUnsafe, i, reply)
			}
		}
	})
}

// setWindowPast changes the window while only the owner hears of it, and has another node take over.
func (w *world) setWindowPast(window time.Duration) {
	owner := w.owner()
	owner.input(func() { owner.core.SetRetryWindow(window, engine.WindowChanges{Count: 1, Longest: w.profile.window}) })
	w.runFor(3 * oneWay)
	w.replaceOwner()
}

func (w *world) fareDated(ahead time.Duration) op.Op {
	return op.Op{ID: op.ID{Lane: 1, Time: epoch.Add(w.now + ahead).UnixMicro(), Form: op.Plain}, Code: op.Add, Shape: op.VerdictNumber, Number: 1}
}

func TestAnOwnerThatHasNotHeardOfALongerWindowKeepsItsReceipts(t *testing.T) {
	tellWith(t, 3, 0, func(p *profile) { p.window = time.Second }, func(w *world) {
		w.setWindowPast(longWindow)
		fare := w.fareDated(0)
		for range 2 {
			if reply := w.tryIn(0, w.owner(), "fare", engine.WriteOnce, fare); reply.Err() != nil || reply.Items[2].Int != 1 {
				w.failf("%w: within the window, the id gets %+v", ErrUnsafe, reply)
			}
			w.runFor(10 * time.Second)
		}
	})
}

func TestAnExportCoversTheIDsOfAnOwnerThatHearsLateOfAShorterWindow(t *testing.T) {
	tellWith(t, 3, 0, func(p *profile) { p.window = longWindow }, func(w *world) {
		fare := w.fareDated(longWindow / 4)
		w.doIn(0, w.owner(), "fare", engine.WriteOnce, fare)
		w.setWindowPast(time.Second)
		w.runFor(time.Minute)
		if err := w.tryIn(0, w.owner(), "tip", engine.WriteOnce, w.fareDated(longWindow/4)).Err(); !errors.Is(err, op.IDAhead) {
			w.failf("%w: the next owner goes by the old window", ErrUnsafe)
		}
		bound := w.doIn(0, w.owner(), "fare", engine.Read, op.Op{Code: op.Get, Shape: op.FloorAndIDs}).Items[2].Int
		if beyond := bound - fare.ID.Time/1000; beyond < 0 || beyond > 1000 {
			w.failf("%w: an export's bound is %d ms after the id", ErrUnsafe, beyond)
		}
	})
}
