package sim

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
)

const term = 40 * time.Second

// locks is a lease, a plain expiry and one at a time of day, all of which end at the same time.
type locks struct {
	*world
	slot uint16
	end  time.Duration
}

var lockNames = []string{"lease", "expiry", "deadline"}

// doIn runs an operation that is in no history, and returns the reply.
func (w *world) doIn(slot uint16, to *process, name string, kind engine.Kind, o op.Op) op.Reply {
	request := &engine.Request{Slot: slot, Kind: kind, Key: append([]byte{engine.UserSpace}, name...), Op: o.Append(nil)}
	request.Context = func() { w.inFlight-- }
	w.inFlight++
	to.submit(request)
	w.awaitAnswers()
	reply, err := op.ParseReply(request.Reply)
	if request.Status != engine.OK || err != nil || reply.Err() != nil {
		w.failf("%s: status %d, reply %q", name, request.Status, request.Reply)
	}
	return reply
}

func (w *world) takeLocks() locks { return w.takeLocksIn(0) }

func (w *world) takeLocksIn(slot uint16) locks {
	l, owner, holder := locks{w, slot, w.now + term}, w.owners(slot)[0], []byte("holder")
	w.doIn(slot, owner, lockNames[0], engine.Write, op.Op{Code: op.Acquire, Value: holder, Millis: term.Milliseconds()})
	w.doIn(slot, owner, lockNames[1], engine.Write, op.Op{Code: op.Set, Value: holder, Expiry: op.ExpireIn, Millis: term.Milliseconds()})
	w.doIn(slot, owner, lockNames[2], engine.Write, op.Op{Code: op.Set, Value: holder, Expiry: op.ExpireAt, Millis: epoch.Add(l.end).UnixMilli()})
	return l
}

// expectAt checks which of the locks are held at a time from their end.
func (l locks) expectAt(offset time.Duration, held ...bool) {
	l.runFor(l.end + offset - l.now)
	for i, name := range lockNames {
		reply := l.doIn(l.slot, l.owners(l.slot)[0], name, engine.Read, op.Op{Code: op.Get, Shape: op.Versioned})
		if got := reply.Items[0].Int != 0; got != held[i] {
			l.failf("%w: %v from its end, the %s is held: %t", ErrUnsafe, offset, name, got)
		}
	}
}

func (l locks) expectHeld() { l.expectAt(-500*time.Millisecond, true, true, true) }

func (l locks) expectOnTime() {
	l.expectHeld()
	l.expectAt(time.Second, false, false, false)
}

func (w *world) interrupt(stop func(*machine), machines ...*machine) {
	w.runFor(time.Second)
	for _, m := range machines {
		stop(m)
	}
	w.runFor(2 * time.Second)
	for _, m := range machines {
		m.boot()
	}
	w.awaitHealth()
}

func kill(m *machine) { m.kill(false) }

// tellOfLocks has all wall clocks jump once the locks are taken, so that only monotonic ones can be right.
func tellOfLocks(t *testing.T, nodes int, story func(w *world)) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		tellWith(t, nodes, 0, replicas(3), func(w *world) {
			l := w.takeLocks()
			for _, m := range w.machines {
				m.clock.skew = skew
			}
			story(w)
			l.expectOnTime()
		})
	}
}

func TestLocksEndOnTimeThroughRollingRestarts(t *testing.T) {
	tellOfLocks(t, 3, func(w *world) {
		for _, m := range w.machines {
			w.interrupt(kill, m)
		}
	})
}

func TestLocksEndOnTimeAfterAllProcessesRestart(t *testing.T) {
	tellOfLocks(t, 3, func(w *world) {
		w.interrupt(kill, w.machines...)
		w.interrupt(kill, w.machines...)
	})
}

// rebootInTurn ends with a restart of all, so what they have told each other must be on disk.
func (w *world) rebootInTurn() {
	for _, m := range w.machines {
		w.interrupt((*machine).powerOff, m)
	}
	w.interrupt(kill, w.machines...)
}

func TestLocksEndOnTimeThroughRollingReboots(t *testing.T) { tellOfLocks(t, 3, (*world).rebootInTurn) }

func TestLocksEndOnTimeAfterTheirSlotHasMoved(t *testing.T) {
	tellOfLocks(t, 6, func(w *world) {
		w.runFor(10 * time.Second)
		w.replace(func(engine.NodeID) bool { return true })
		w.awaitHealth()
	})
}

func TestLocksEndOnTimeThoughTheyWereTakenDuringAPause(t *testing.T) {
	tell(t, 3, 0, func(w *world) {
		paused := w.follower()
		paused.paused = true
		l := w.takeLocks()
		w.runFor(5 * time.Second)
		paused.resume()
		w.awaitHealth()
		w.promote(paused.machine)
		l.expectOnTime()
	})
}

// The four that serve have no age for the locks, and their wall clocks say that all have ended.
func TestNoLockGoesByTheWallClockWhileAMemberMayKnowItsAge(t *testing.T) {
	tellWith(t, 5, 0, automatic(engine.FourOfFive), func(w *world) {
		l, away := w.takeLocks(), w.follower()
		w.runFor(time.Second)
		away.paused = true
		for _, m := range w.machines {
			m.clock.skew = time.Hour
			if m != away.machine {
				m.powerOff()
				w.after(2*time.Second, m.boot)
			}
		}
		l.expectAt(-term/2, true, true, true)
		away.resume()
		l.expectOnTime()
	})
}

// A write fixes the time that is left. It must not come before the question that would have shortened it.
func TestTheFirstWriteAfterAPowerCutLengthensNoExpiry(t *testing.T) {
	const last = manySlots - 1
	slowly := func(p *profile) { p.slots, p.limits.PageRecords = manySlots, 2 }
	tellWith(t, 3, 0, slowly, func(w *world) {
		end := w.now + 15*time.Second
		for slot := range uint16(manySlots) {
			w.doIn(slot, w.running()[0], "quota", engine.Write, op.Op{Code: op.Set, Value: []byte("1"), Expiry: op.ExpireAt, Millis: epoch.Add(end).UnixMilli()})
		}
		for _, m := range w.machines {
			m.powerOff()
			w.after(3*time.Second, m.boot)
		}
		w.runWhile(recoveryTime, func() bool { return len(w.owners(last)) == 0 })
		w.doIn(last, w.owners(last)[0], "quota", engine.Write, op.Op{Code: op.Add, Number: 1})
		w.runFor(end + time.Second - w.now)
		if reply := w.doIn(last, w.running()[0], "quota", engine.Read, op.Op{Code: op.Get, Shape: op.Versioned}); reply.Items[0].Int != 0 {
			w.failf("%w: the key has outlasted its deadline", ErrUnsafe)
		}
	})
}

// promote stops owners until the machine is one.
func (w *world) promote(m *machine) {
	for w.owner().machine != m {
		former := w.owner().machine
		former.kill(false)
		w.runFor(time.Second)
		if w.owner().machine != m {
			w.owner().input(w.owner().core.Drain)
			former.boot()
			w.runFor(3 * time.Second)
		}
	}
}

// After a power cut, a lease has lost the time since the last commit, and an expiry goes by the wall clocks.
func TestOneWrongClockEndsNoLockEarly(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		for _, atFirst := range []bool{true, false} {
			tell(t, 3, 0, func(w *world) {
				wrong := w.owner().machine
				if atFirst {
					wrong.clock.skew = skew
				}
				l := w.takeLocks()
				wrong.clock.skew = 0
				if !atFirst {
					wrong.clock.skew = skew
				}
				w.interrupt((*machine).powerOff, w.machines...)
				w.runFor(5 * time.Second)
				if w.owner().machine != wrong {
					w.failf("the wrong clock is not the owner's")
				}
				l.expectHeld()
				l.expectAt(time.Second, true, false, false)
				l.expectAt(5*time.Second, false, false, false)
			})
		}
	}
}

func TestOfTwoClocksThatDisagreeNeitherEndsALockEarly(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		tell(t, 3, 0, func(w *world) {
			away := w.follower().machine
			away.powerOff()
			w.owner().clock.skew = skew
			w.runFor(time.Second)
			l := w.takeLocks()
			w.owner().clock.skew = 0
			away.boot()
			w.interrupt((*machine).powerOff, w.machines...)
			l.expectHeld()
		})
	}
}

func TestAnOwnerWithAWrongClockJudgesIDsByTheOthers(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		tell(t, 3, 1, func(w *world) {
			owner := w.owner()
			owner.clock.skew = skew
			w.expect(history.OK, w.ask(owner, w.keys[0], increment))
			if got := owner.core.Stats().Skew; (got - skew).Abs() > 100*time.Millisecond {
				w.failf("a skew of %v shows as %v", skew, got)
			}
			fast := &client{world: w, skew: time.Hour}
			fast.connect(owner)
			w.expect(history.Refused, fast.send(fast.newOperation(w.keys[0], increment), false))
			w.follower().powerOff()
			w.runFor(time.Second)
			w.expect(history.OK, w.ask(owner, w.keys[0], increment))
		})
	}
}
