package sim

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/wire"
)

// These stories are about the expiries that a takeover restores.

// tearLocks has all members store the pieces of a transaction on the locks, but for one on another key.
func (w *world) tearLocks(step op.Op, thenATerm bool) {
	w.loseAccepts("utorn")
	whole := onEach(step, append([]string{"torn"}, lockNames...)...)
	for _, last := range []op.Op{{Code: op.Set}, {Code: op.Delete, At: 1}} { // The first is absent, and a lease takes no SET.
		whole.Items = wire.AppendBytes(whole.Items, last.Append(nil))
	}
	w.begin("torn", engine.Write, whole)
	if thenATerm { // A tenure's first term has members forget those that nothing names.
		w.begin("next", engine.Write, setForAnHour)
	}
	w.owner().kill(false)
	w.net.sieve = nil
}

func (w *world) expectTakenBack(keys int) {
	w.awaitOwner()
	if back := w.sum(func(s engine.Stats) uint64 { return s.TakenBack }); back != uint64(keys) {
		w.failf("%d keys were taken back", back)
	}
}

var setForAnHour = op.Op{Code: op.Set, Expiry: op.ExpireIn, Millis: time.Hour.Milliseconds()}

// passTenures begins two more, and has a key name the first. A member never forgets the newest that has been named.
func (w *world) passTenures() {
	w.interrupt(kill, w.machines...)
	w.write("later", setForAnHour)
	w.interrupt(kill, w.machines...)
}

var beforeTheTakeover = map[string]func(w *world){
	"nothing": func(*world) {},
	"the others restart": func(w *world) {
		for _, p := range w.running() {
			p.kill(false)
			w.after(3*time.Second, p.boot)
		}
		w.runFor(3 * time.Second)
	},
}

// The wall clocks jump, so that only monotonic ones can be right.
func TestLocksThatAreTakenBackEndOnTime(t *testing.T) {
	for name, story := range beforeTheTakeover {
		t.Run(name, func(t *testing.T) {
			for _, step := range []op.Op{setForAnHour, {Code: op.Delete}} {
				tellWith(t, 3, 0, untidy, func(w *world) {
					l := w.takeLocks()
					w.passTenures()
					w.runFor(term/2 + 500*time.Millisecond - w.now)
					w.tearLocks(step, true)
					story(w)
					w.expectTakenBack(len(lockNames))
					w.setClocks(time.Hour)
					l.expectOnTime()
				})
			}
		})
	}
}

func untidy(p *profile) { p.limits.TidyRecords = 0 }

func TestACutKeepsTheClockOfALeaseThatItHasSetAside(t *testing.T) {
	tell(t, 3, 0, func(w *world) {
		l := w.takeLocks()
		w.passTenures()
		cut := w.doIn(0, w.owner(), "", engine.Read, op.Op{Code: op.Get, Shape: op.Floor, Number: op.BeginCut}).Items[0].Int
		began := w.now
		w.writeEach(op.Op{Code: op.Delete}, lockNames...)
		w.runFor(5 * time.Second)
		w.write("other", setForAnHour)
		dump := w.doIn(0, w.owner(), lockNames[0], engine.Read, op.Op{Code: op.Get, Shape: op.Dump, Token: uint64(cut)})
		if off := began + time.Duration(dump.Items[2].Int)*time.Millisecond - l.end; off < 0 || off > time.Second {
			w.failf("%w: in a backup, the lease's end is %v off", ErrUnsafe, off)
		}
	})
}
