package sim

import (
	"fmt"
	"slices"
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

func usual(*profile) {}

// restartRunning makes the nodes forget all that they have not stored, such as the clocks of those that are away.
func (w *world) restartRunning() {
	for _, p := range w.running() {
		p.kill(false)
		p.boot()
	}
	w.awaitOwner()
}

// doIn runs an operation that is in no history, and returns the reply.
func (w *world) doIn(slot uint16, to *process, name string, kind engine.Kind, o op.Op) op.Reply {
	reply := w.tryIn(slot, to, name, kind, o)
	if reply.Err() != nil {
		w.failf("%s: %v", name, reply.Err())
	}
	return reply
}

// tryIn is doIn for an operation that the register may refuse.
func (w *world) tryIn(slot uint16, to *process, name string, kind engine.Kind, o op.Op) op.Reply {
	request := &engine.Request{Slot: slot, Kind: kind, Key: append([]byte{engine.UserSpace}, name...), Op: o.Append(nil)}
	request.Context = func() { w.inFlight-- }
	w.inFlight++
	to.submit(request)
	w.awaitAnswers()
	reply, err := op.ParseReply(request.Reply)
	if request.Status != engine.OK || err != nil {
		w.failf("%s: status %d, reply %q", name, request.Status, request.Reply)
	}
	return reply
}

func (w *world) takeLocks() locks { return w.takeLocksIn(0) }

func (w *world) takeLocksIn(slot uint16) locks {
	l := w.takeTimedLocks(slot)
	w.doIn(slot, w.owners(slot)[0], lockNames[2], engine.Write, l.untilEnd())
	return l
}

func (l locks) untilEnd() op.Op {
	return op.Op{Code: op.Set, Value: []byte("holder"), Expiry: op.ExpireAt, Millis: epoch.Add(l.end).UnixMilli()}
}

// takeTimedLocks takes the two that need no time of day.
func (w *world) takeTimedLocks(slot uint16) locks {
	l, owner, holder := locks{w, slot, w.now + term}, w.owners(slot)[0], []byte("holder")
	w.doIn(slot, owner, lockNames[0], engine.Write, op.Op{Code: op.Acquire, Value: holder, Millis: term.Milliseconds()})
	w.doIn(slot, owner, lockNames[1], engine.Write, op.Op{Code: op.Set, Value: holder, Expiry: op.ExpireIn, Millis: term.Milliseconds()})
	return l
}

// expectAt checks which of the locks are held at a time from their end.
func (l locks) expectAt(offset time.Duration, held ...bool) {
	l.runFor(l.end + offset - l.now)
	for i, name := range lockNames {
		reply := l.doIn(l.slot, l.owners(l.slot)[0], name, engine.Read, versionedGet)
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
	tellWith(t, 3, 0, usual, func(w *world) {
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

// The owner is back from a reboot long before it has asked about all of its keys, and every wall clock says that they have ended.
func TestNoLockGoesByTheWallClockBeforeTheOwnerHasAsked(t *testing.T) {
	const keys = 1500
	tellWith(t, 3, 0, func(p *profile) { p.limits.PageRecords = 1 }, func(w *world) {
		owner := w.owner().machine
		for i := range keys {
			w.doIn(0, w.owner(), fmt.Sprint("lock", i), engine.Write, op.Op{Code: op.Set, Expiry: op.ExpireIn, Millis: time.Hour.Milliseconds() / 2})
		}
		for _, m := range w.machines {
			m.clock.skew = time.Hour
		}
		owner.powerOff()
		w.runFor(time.Second)
		owner.boot()
		w.runWhile(recoveryTime, func() bool { return len(w.owners(0)) == 0 || w.owner().machine != owner })
		for i := range 20 {
			if !w.holds(fmt.Sprint("lock", i)) {
				w.failf("%w: lock %d has ended early", ErrUnsafe, i)
			}
		}
	})
}

func (w *world) holds(name string) bool {
	return w.doIn(0, w.owners(0)[0], name, engine.Read, versionedGet).Items[0].Int != 0
}

var versionedGet = op.Op{Code: op.Get, Shape: op.Versioned}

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
		w.runFor(l.end - term/2 - w.now)
		if !w.holds("lease") {
			w.failf("%w: the lease has ended early", ErrUnsafe)
		}
		l.expectExpiriesRefused() // To serve them would be wrong in the next story.
		away.resume()
		l.expectAt(time.Second-term/2, true, true, true)
		l.expectOnTime()
	})
}

// The same as above, to the four that serve. But the clocks are right, and the outage was long.
func TestNoExpiredKeyIsServedWhileAMemberIsAway(t *testing.T) {
	for _, written := range []bool{false, true} {
		tellWith(t, 5, 0, automatic(engine.FourOfFive), func(w *world) {
			l, away := w.takeLocks(), w.follower().machine
			for _, m := range w.machines {
				m.powerOff()
				if m != away {
					w.after(outage, m.boot)
				}
			}
			w.runFor(l.end - time.Second - w.now)
			for _, name := range lockNames[1:] {
				if !w.holds(name) {
					w.failf("%w: the %s has ended early", ErrUnsafe, name)
				}
				if written {
					w.doIn(0, w.owner(), name, engine.Write, op.Op{Code: op.Patch, Flags: op.AtEnd, Value: []byte("s")})
				}
			}
			expectNoneServed := func(mayRefuse bool) {
				for _, name := range lockNames[1:] {
					if refused := isOverdue(w.tryIn(0, w.owner(), name, engine.Read, versionedGet)); (!refused || !mayRefuse) && w.holds(name) {
						w.failf("%w: the %s has outlasted its deadline", ErrUnsafe, name)
					}
				}
			}
			w.runFor(2 * time.Second)
			expectNoneServed(true)
			away.boot()
			w.awaitHealth()
			w.runFor(time.Second)
			expectNoneServed(false)
		})
	}
}

// Waiters keep writing. Their last writes wait in paused members, which outlive the owner.
func TestAPauseMakesNoLockLate(t *testing.T) {
	tellWith(t, 3, 0, usual, func(w *world) {
		l, owner := w.takeLocks(), w.owner()
		others := slices.DeleteFunc(slices.Clone(w.running()), func(p *process) bool { return p == owner })
		for _, p := range others {
			p.paused = true
		}
		for i, name := range lockNames {
			o := op.Op{Code: op.Resolve, ID: op.ID{Lane: uint64(i + 1), Time: epoch.Add(w.now).UnixMicro()}}
			owner.submit(&engine.Request{Kind: engine.WriteOnce, Key: append([]byte{engine.UserSpace}, name...), Op: o.Append(nil), Context: func() {}})
		}
		w.runFor(6 * time.Second)
		owner.kill(false)
		for _, p := range others {
			p.resume()
		}
		l.expectOnTime()
	})
}

func TestALeaseCountsTheIdleTimeBeforeAPowerCut(t *testing.T) {
	tellWith(t, 3, 0, usual, func(w *world) {
		l := w.takeLocks()
		w.runFor(term / 2)
		w.interrupt((*machine).powerOff, w.machines...)
		l.expectHeld()
		l.expectAt(4*time.Second, false, false, false) // The outage is 2 s.
	})
}

func TestWritesDoNotLengthenAnExpiry(t *testing.T) {
	tellWith(t, 1, 0, usual, func(w *world) {
		w.doIn(0, w.owner(), "hot", engine.Write, op.Op{Code: op.Set, Value: []byte("0"), Expiry: op.ExpireAt, Millis: epoch.Add(w.now + time.Hour).UnixMilli()})
		end := w.now + time.Hour
		for range 20_000 {
			w.doIn(0, w.owner(), "hot", engine.Write, op.Op{Code: op.Add, Number: 1})
		}
		w.runFor(end + 2*time.Millisecond - w.now)
		if w.holds("hot") {
			w.failf("%w: the key has outlasted its deadline", ErrUnsafe)
		}
	})
}

func TestAFastMonotonicClockEndsNoExpiryEarly(t *testing.T) {
	tellWith(t, 3, 0, usual, func(w *world) {
		w.owner().clock.drift = maxDrift
		l := w.takeLocks()
		w.runFor(l.end - 3*oneWay - w.now)
		if !w.holds("expiry") {
			w.failf("%w: the key has expired early", ErrUnsafe)
		}
	})
}

// The owner's monotonic clock is fast, so the next owner would still give the key a little time.
func TestAKeyThatAScanHasLeftOutStaysGone(t *testing.T) {
	tellWith(t, 3, 0, usual, func(w *world) {
		owner := w.owner()
		owner.clock.drift = maxDrift
		// The owner tidies when the first key ends, and then rests.
		w.doIn(0, owner, "first", engine.Write, op.Op{Code: op.Set, Expiry: op.ExpireIn, Millis: (10*time.Minute - time.Second).Milliseconds()})
		w.doIn(0, owner, "k", engine.Write, op.Op{Code: op.Set, Expiry: op.ExpireIn, Millis: (10 * time.Minute).Milliseconds()})
		w.runFor(10*time.Minute - 2200*time.Millisecond)
		for listed := map[string]int{"k": 1}; listed["k"] > 0; {
			var ok bool
			if listed, ok = w.scan(0); !ok {
				w.failf("the scan was refused")
			}
		}
		owner.kill(false)
		w.runWhile(recoveryTime, func() bool { return len(w.owners(0)) == 0 })
		if w.holds("k") {
			w.failf("%w: a read finds a key that a scan has left out", ErrUnsafe)
		}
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
		w.expectQuotaOver(last, w.running()[0])
	})
}

// promote stops owners until the machine is one.
func (w *world) promote(m *machine) {
	w.runWhile(time.Second, func() bool { return len(w.owners(0)) == 0 }) // A hand-over may be under way.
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
			tellWith(t, 3, 0, usual, func(w *world) {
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
				l.expectExpiriesOnTime()
				l.expectAt(5*time.Second, false, false, false)
			})
		}
	}
}

// An expiry at a time of day is refused meanwhile, and the lock is taken once the third clock is back.
func TestOfTwoClocksThatDisagreeNeitherEndsALockEarly(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		tellWith(t, 3, 0, usual, func(w *world) {
			away := w.follower().machine
			away.powerOff()
			w.restartRunning()
			w.owner().clock.skew = skew
			w.runFor(time.Second)
			l := w.takeTimedLocks(0)
			if reply := w.tryIn(0, w.owner(), lockNames[2], engine.Write, l.untilEnd()); reply.Err() == nil {
				w.failf("%w: an expiry was set for a time of day that two clocks put an hour apart", ErrUnsafe)
			}
			away.boot()
			w.awaitHealth()
			w.doIn(0, w.owner(), lockNames[2], engine.Write, l.untilEnd())
			for _, m := range w.machines {
				m.clock.skew = 0
			}
			w.interrupt((*machine).powerOff, w.machines...)
			l.expectHeld()
		})
	}
}

func TestEveryNodeShowsThatTheClocksAreSplit(t *testing.T) {
	tell(t, 3, 1, func(w *world) {
		w.machines[0].clock.skew, w.machines[1].clock.skew = time.Hour, -time.Hour
		w.machines[2].powerOff()
		for _, m := range w.machines[:2] { // They forget the time that the third had kept.
			kill(m)
			m.boot()
		}
		w.runFor(5 * time.Second)
		for _, p := range w.running() {
			if s := p.core.Stats(); !s.ClocksSplit || s.Skew.Abs() < time.Hour {
				w.failf("%v shows a skew of %v, and a split: %t", p, s.Skew, s.ClocksSplit)
			}
		}
		w.setClocks(0)
		w.machines[2].boot()
	})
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
