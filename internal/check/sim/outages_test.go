package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
)

// These stories are about expiries whose countdown has missed a power cut.

const outage = term / 2

// cutPower brings all machines back after the outage, but for those that stay away.
func (w *world) cutPower(away ...*machine) {
	w.reboot()
	w.runFor(outage)
	for _, m := range w.machines {
		if !slices.Contains(away, m) {
			m.boot()
		}
	}
	w.awaitOwner()
}

func (w *world) awaitOwner() {
	w.runFor(time.Second)
	w.runWhile(recoveryTime, func() bool { return len(w.owners(0)) == 0 })
}

func (w *world) setClocks(skew time.Duration) {
	for _, m := range w.machines {
		m.clock.skew = skew
	}
}

// writeExpiries changes their values, and leaves their ends alone.
func (l locks) writeExpiries() {
	for _, name := range lockNames[1:] {
		l.doIn(0, l.owner(), name, engine.Write, op.Op{Code: op.Patch, Flags: op.AtEnd, Value: []byte("s")})
	}
}

func (l locks) expectExpiriesRefused() {
	for _, name := range lockNames[1:] {
		if reply := l.tryIn(0, l.find(func(p *process) bool { return !p.paused }), name, engine.Read, versionedGet); !isOverdue(reply) {
			l.failf("%w: nobody who is heard knows if the %s has ended, and the reply is %v", ErrUnsafe, name, reply)
		}
	}
}

// expectExpiriesOnTime leaves out the lease, which has missed the outage.
func (l locks) expectExpiriesOnTime() {
	l.expectHeld()
	l.expectExpiriesOverAt(time.Second)
}

// expectExpiriesOverAt is for a time between their deadline and the end of their countdown.
func (l locks) expectExpiriesOverAt(offset time.Duration) { l.expectAt(offset, true, false, false) }

// expectQuotaOver is the same for one key.
func (w *world) expectQuotaOver(slot uint16, at *process) {
	if w.doIn(slot, at, "quota", engine.Read, versionedGet).Items[0].Int != 0 {
		w.failf("%w: the key has outlasted its deadline", ErrUnsafe)
	}
}

func TestWritesBeforeTheLastMemberIsBackMakeNoKeyOverdue(t *testing.T) {
	for _, skew := range []time.Duration{0, -time.Hour} {
		tellWith(t, 5, 0, automatic(engine.FourOfFive), func(w *world) {
			l, last := w.takeLocks(), w.follower().machine
			w.cutPower(last)
			w.setClocks(skew) // as before a time service has been reached
			w.runFor(time.Second)
			l.writeExpiries()
			w.setClocks(0)
			last.boot()
			w.awaitHealth()
			l.expectExpiriesOnTime()
		})
	}
}

func TestAnOutageThatAllHaveConfirmedStaysSettled(t *testing.T) {
	for _, written := range []bool{false, true} {
		tellWith(t, 5, 0, automatic(engine.FourOfFive), func(w *world) {
			l := w.takeLocks()
			w.cutPower()
			w.awaitHealth()
			w.runFor(time.Second)
			dead := w.follower().machine
			dead.powerOff()
			w.restartRunning()
			if written {
				l.writeExpiries()
			}
			l.expectExpiriesOnTime()
		})
	}
}

func TestOneSlowClockOfTwoHidesNoDispute(t *testing.T) {
	for _, c := range []struct {
		slow    func(*world) *process
		by      time.Duration
		written bool
	}{
		{(*world).owner, time.Hour, false}, {(*world).owner, time.Hour, true}, {(*world).owner, outage / 2, true},
		{(*world).follower, time.Hour, false}, {(*world).follower, time.Hour, true},
	} {
		tellWith(t, 3, 0, usual, func(w *world) {
			l := w.takeLocks()
			w.cutPower()
			w.awaitHealth()
			w.runFor(time.Second)
			away := w.follower().machine
			away.kill(false)
			w.restartRunning()
			c.slow(w).clock.skew = -c.by
			if w.runFor(time.Second); c.written {
				l.writeExpiries()
			}
			w.runFor(l.end + time.Second - w.now)
			l.expectExpiriesRefused()
			away.boot()
			w.awaitHealth()
			l.expectExpiriesOverAt(w.now - l.end)
		})
	}
}

// The slots take their turns at asking, but one that is elected must not wait for its own.
func TestTheFirstReadAfterAPowerCutIsNotRefused(t *testing.T) {
	const slots = 3 * manySlots // To ask about so many takes longer than to take them over.
	const last = slots - 1
	tellWith(t, 3, 0, func(p *profile) { p.slots, p.limits.PageRecords = slots, 2 }, func(w *world) {
		for slot := range uint16(slots) {
			w.doIn(slot, w.running()[0], "quota", engine.Write, op.Op{Code: op.Set, Expiry: op.ExpireIn, Millis: outage.Milliseconds() / 2})
		}
		w.reboot()
		w.runFor(outage)
		w.reboot(w.machines...)
		w.runWhile(recoveryTime, func() bool { return len(w.owners(last)) == 0 })
		w.expectQuotaOver(last, w.owners(last)[0])
	})
}

// One member has lost its marker but not its clock, and can tell the others that the clocks have stepped.
func TestTheFirstReadBesideAMemberThatKnowsIsNotRefused(t *testing.T) {
	const slots = 3 * manySlots
	tellWith(t, 3, 0, func(p *profile) { p.slots, p.limits.PageRecords = slots, 2 }, func(w *world) {
		const last = slots - 1
		for slot := range uint16(slots) {
			w.doIn(slot, w.running()[0], "quota", engine.Write, op.Op{Code: op.Set, Expiry: op.ExpireIn, Millis: time.Hour.Milliseconds() / 2})
		}
		witness := w.find(func(p *process) bool { return p.id == w.placement[last][2] }).machine
		boot := witness.bootID
		w.reboot()
		witness.bootID = boot
		w.setClocks(time.Hour)
		w.runFor(outage)
		for _, m := range w.machines {
			m.boot()
		}
		w.runWhile(recoveryTime, func() bool { return len(w.owners(last)) == 0 })
		if w.doIn(last, w.owners(last)[0], "quota", engine.Read, versionedGet).Items[0].Int == 0 {
			w.failf("%w: the key has ended early", ErrUnsafe)
		}
	})
}

// Four have rebooted, and their keys were written before the fifth could tell their age. Whatever then
// becomes of that member, they were never all down together, so fast clocks must not end those keys.
func TestAMemberThatRanOnKeepsWrittenKeysFromTheWallClock(t *testing.T) {
	afterwards := map[string]func(w *world, witness *machine){
		"it stays":    func(*world, *machine) {},
		"it restarts": func(w *world, witness *machine) { w.interrupt(kill, witness) },
		"it reboots":  func(w *world, witness *machine) { w.interrupt((*machine).powerOff, witness) },
		"all restart": func(w *world, _ *machine) { w.interrupt(kill, w.machines...) },
		"all reboot in turn": func(w *world, _ *machine) {
			for _, m := range w.machines {
				m.powerOff()
				m.boot()
				w.awaitHealth()
				w.runFor(time.Second)
			}
		},
	}
	for name, story := range afterwards {
		t.Run(name, func(t *testing.T) {
			tellWith(t, 5, 0, automatic(engine.FourOfFive), func(w *world) {
				l, witness := w.takeLocks(), w.follower()
				w.doIn(0, w.owner(), lockNames[0], engine.Write, op.Op{Code: op.Delete}) // All would learn its age.
				w.runFor(time.Second)
				w.rebootBeside(witness, 2*time.Second)
				l.writeExpiries()
				w.setClocks(time.Hour)
				witness.resume()
				w.awaitHealth()
				story(w, witness.machine)
				w.runFor(time.Second)
				w.awaitHealth()
				l.expectAt(w.now-l.end, false, true, true)
				w.setClocks(0)
				l.expectAt(-500*time.Millisecond, false, true, true)
			})
		})
	}
}

// Each story has the clocks' errors when the keys are set, then in turn, and after the power cut.
func TestStepsOfAllClocksBeforeAPowerCutMoveNoExpiry(t *testing.T) {
	const h = time.Hour
	for _, skews := range [][]time.Duration{{-h, 0, 0}, {0, h, h}, {0, h, 0, 0}, {0, h, 0}, {0, -h, 0}} {
		tellWith(t, 3, 0, usual, func(w *world) {
			w.setClocks(skews[0])
			w.runFor(time.Second)
			l := w.takeTimedLocks(0)
			w.doIn(0, w.owner(), lockNames[2], engine.Write, op.Op{Code: op.Set, Expiry: op.ExpireAt, Millis: epoch.Add(l.end + skews[0]).UnixMilli()})
			for _, skew := range skews[1 : len(skews)-1] {
				w.setClocks(skew)
				w.runFor(time.Second)
			}
			w.reboot()
			w.setClocks(skews[len(skews)-1])
			if w.cutPower(); !slices.Equal(skews, []time.Duration{0, h, 0}) {
				l.expectExpiriesOnTime()
				return
			}
			l.expectHeld()
			w.runFor(l.end + time.Second - w.now)
			l.expectExpiriesRefused() // The outage may be what the reboot has left of the step.
			l.expectAt(outage+3*time.Second, false, false, false)
		})
	}
}

func TestAMemberThatRanOnDatesWhatWasWrittenWithoutIt(t *testing.T) {
	tellWith(t, 5, 0, automatic(engine.FourOfFive), func(w *world) {
		l, witness := w.takeLocks(), w.follower()
		w.runFor(time.Second)
		w.rebootBeside(witness, outage)
		for range 3 {
			l.writeExpiries()
			l.refuseRival()
			w.runFor(time.Second)
		}
		witness.resume()
		w.awaitHealth()
		l.expectOnTime()
	})
}

func TestAMemberThatRanOnShortensNoRenewal(t *testing.T) {
	tellWith(t, 5, 0, automatic(engine.FourOfFive), func(w *world) {
		l, witness := w.takeLocks(), w.follower()
		w.runFor(time.Second)
		w.rebootBeside(witness, outage)
		l.refuseRival()
		l.end = w.now + 3*term/4 // less than the owner thinks is left
		w.doIn(0, w.owner(), lockNames[0], engine.Write, op.Op{Code: op.Renew, Token: 1, Millis: 3 * term.Milliseconds() / 4})
		witness.resume()
		l.expectAt(-500*time.Millisecond, true, false, false)
	})
}

// rebootBeside pauses one process, and cuts the power of all others for a while.
func (w *world) rebootBeside(witness *process, length time.Duration) {
	witness.paused = true
	for _, m := range w.machines {
		if m != witness.machine {
			m.powerOff()
			w.after(length, m.boot)
		}
	}
	w.runFor(length)
	w.awaitOwner()
}

// refuseRival leaves a receipt with the lease.
func (l locks) refuseRival() {
	id := op.ID{Lane: 1, Time: epoch.Add(l.now).UnixMicro()}
	l.doIn(0, l.owner(), lockNames[0], engine.WriteOnce, op.Op{Code: op.Acquire, Value: []byte("rival"), Millis: 1, ID: id})
}

// A member gets the locks late, and then also the answers to its question about them. No machine has rebooted.
func TestAnAnswerThatIsSlowToComeLeavesNoKeyToTheWallClock(t *testing.T) {
	tellOfASlowAnswer(t, time.Second)
	tellOfASlowAnswer(t, 9*time.Second) // Its two pauses bench the member. Only after that does it get the slot as soon as the clocks step.
}

func tellOfASlowAnswer(t *testing.T, untilStep time.Duration) {
	for between := time.Duration(0); between <= 3*oneWay; between += oneWay / 2 {
		tellWith(t, 3, 0, usual, func(w *world) {
			slow := w.follower()
			others := slices.DeleteFunc(w.running(), func(p *process) bool { return p == slow })
			slow.paused = true
			l := w.takeLocks()
			w.runFor(280 * time.Millisecond)
			slow.resume()
			w.runFor(between)
			slow.paused = true
			w.runFor(300 * time.Millisecond)
			slow.resume()
			w.runFor(untilStep)
			w.setClocks(time.Hour)
			w.placeAll(slow, others[0], others[1])
			if w.runFor(term / 4); w.owner() != slow {
				w.failf("the slot has not been handed over")
			}
			l.expectOnTime()
		})
	}
}

// A rebooted member has measured no round trip yet, so it cannot tell that the first ones are unusually long.
func TestAnAgeThatComesLateOnANewLinkMakesNoLockLate(t *testing.T) {
	for at := time.Duration(0); at <= 6*oneWay; at += oneWay / 2 {
		tellWith(t, 3, 0, usual, func(w *world) {
			l, rebooted := w.takeLocks(), w.owner().machine
			rebooted.powerOff()
			w.runFor(5 * time.Second)
			rebooted.boot()
			w.runFor(at)
			rebooted.process.paused = true
			w.runFor(2 * time.Second)
			rebooted.process.resume()
			w.awaitHealth()
			w.runFor(2 * time.Second)
			w.promote(rebooted)
			l.expectOnTime()
		})
	}
}
