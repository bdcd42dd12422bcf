package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
)

// These stories hold only for expiries of format 6, whose terms never change.

// Either the clocks were slow until the step, and the outage was short. Or they booted with the time at which they went down.
func TestAStepOfTheClocksAfterAPowerCutNeitherEndsNorServesAKey(t *testing.T) {
	afterwards := map[string]func(w *world){
		"nothing":            func(*world) {},
		"all restart":        func(w *world) { w.interrupt(kill, w.machines...) },
		"all reboot in turn": (*world).rebootInTurn,
		"another power cut":  func(w *world) { w.interrupt((*machine).powerOff, w.machines...) },
		"the files turn over, and all restart": func(w *world) {
			for i := range 400 {
				w.doIn(0, w.owner(), "other", engine.Write, op.Op{Code: op.Set, Value: bytes.Repeat([]byte{byte(i)}, 64<<10)})
			}
			w.interrupt(kill, w.machines...)
		},
		"the slot moves": func(w *world) {
			w.replace(func(engine.NodeID) bool { return true })
			w.awaitHealth()
		},
	}
	for name, story := range afterwards {
		t.Run(name, func(t *testing.T) {
			tellWith(t, 6, 0, replicas(3), func(w *world) {
				w.setClocks(-time.Hour)
				w.runFor(time.Second)
				end := w.now + 3*term
				w.doIn(0, w.owner(), "k", engine.Write, op.Op{Code: op.Set, Expiry: op.ExpireIn, Millis: 3 * term.Milliseconds()})
				w.interrupt((*machine).powerOff, w.machines...)
				w.runFor(time.Second)
				w.setClocks(0)
				w.runFor(time.Second)
				story(w)
				w.runFor(end - 500*time.Millisecond - w.now)
				if reply := w.tryIn(0, w.owner(), "k", engine.Read, versionedGet); !isOverdue(reply) {
					w.failf("%w: nobody knows if the key has ended, and the reply is %v", ErrUnsafe, reply)
				}
				if w.runFor(1500 * time.Millisecond); w.holds("k") {
					w.failf("%w: the key has outlasted both of its ends", ErrUnsafe)
				}
			})
		})
	}
}

// The clocks are an hour off when four of five come back, and right when the last does.
func TestAStepOfTheClocksBeforeTheLastMemberIsBackEndsNoKey(t *testing.T) {
	for _, c := range []struct{ atSet, atBoot time.Duration }{{-time.Hour, -time.Hour}, {0, time.Hour}} {
		tellWith(t, 5, 0, automatic(engine.FourOfFive), func(w *world) {
			w.setClocks(c.atSet)
			w.runFor(time.Second)
			l, last := w.takeTimedLocks(0), w.follower().machine
			w.reboot()
			w.setClocks(c.atBoot)
			w.cutPower(last)
			w.runFor(time.Second)
			w.setClocks(0)
			w.runFor(time.Second)
			dump := w.doIn(0, w.owner(), lockNames[1], engine.Read, op.Op{Code: op.Get, Shape: op.Dump})
			if off := time.UnixMilli(dump.Items[3].Int).Sub(epoch.Add(l.end)); off.Abs() > time.Second {
				w.failf("%w: a backup has a deadline that is %v off", ErrUnsafe, off)
			}
			last.boot()
			w.awaitHealth()
			w.runFor(l.end - 500*time.Millisecond - w.now)
			reply := w.tryIn(0, w.owner(), lockNames[1], engine.Read, versionedGet)
			if unknown := c.atSet != 0; isOverdue(reply) != unknown || !unknown && reply.Items[0].Int == 0 {
				w.failf("%w: under %+v the reply is %v", ErrUnsafe, c, reply)
			}
			l.expectAt(time.Second, true, false, false)
		})
	}
}

// The owner would need minutes to write each key anew. The steps are shorter than the outage, so that only the disks can tell of them.
func TestAPowerCutJustAfterAStepOfTheClocksMovesNoExpiry(t *testing.T) {
	const keys, step = 500, outage / 2
	stories := map[string]func(w *world){
		"all see it": func(w *world) { w.setClocks(step) },
		"all are stopped for it": func(w *world) {
			for _, m := range w.machines {
				m.kill(false)
			}
			w.setClocks(step)
			for _, m := range w.machines {
				m.boot()
			}
			w.awaitOwner()
		},
		"one misses it": func(w *world) {
			w.owner().kill(false)
			w.setClocks(step)
		},
		"one misses that it is taken back": func(w *world) {
			w.setClocks(step)
			w.runFor(500 * time.Millisecond)
			w.follower().kill(false)
			w.setClocks(0)
		},
		"one starts alone with a fast clock": func(w *world) {
			for _, m := range w.machines {
				m.kill(false)
			}
			alone := w.machines[0]
			alone.clock.skew = step
			alone.boot()
			w.runFor(500 * time.Millisecond)
			alone.kill(false)
			alone.clock.skew = 0
		},
	}
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			tellWith(t, 3, 0, func(p *profile) { p.limits.TidyRecords = 1 }, func(w *world) {
				ends := make([]time.Duration, keys)
				for i := range ends {
					ends[i] = w.now + 3*term
					w.doIn(0, w.owner(), fmt.Sprint("k", i), engine.Write, op.Op{Code: op.Set, Expiry: op.ExpireIn, Millis: 3 * term.Milliseconds()})
				}
				story(w)
				w.runFor(500 * time.Millisecond)
				w.cutPower()
				for i := 0; i < keys; i += keys / 10 {
					left := time.Duration(w.doIn(0, w.owner(), fmt.Sprint("k", i), engine.Read, op.Op{Code: op.Get, Shape: op.TTLMillis}).Int) * time.Millisecond
					if off := w.now + left - ends[i]; off < 0 || off > time.Second {
						w.failf("%w: the end of key %d is %v off", ErrUnsafe, i, off)
					}
				}
			})
		})
	}
}

// The clocks are set two hours ahead where half an hour was right. The owner has stored that, and has no time to store the correction.
func TestAStepThatIsPartlyTakenBackBeforeAPowerCutEndsNoKey(t *testing.T) {
	const keys = 500
	for _, cutFirst := range []bool{false, true} {
		tell(t, 3, 0, func(w *world) {
			for i := range keys {
				w.doIn(0, w.owner(), fmt.Sprint("k", i), engine.Write, op.Op{Code: op.Set, Expiry: op.ExpireIn, Millis: 10 * time.Minute.Milliseconds()})
			}
			w.setClocks(2 * time.Hour)
			if w.runFor(3 * time.Minute); cutFirst {
				w.cutPower()
				w.runFor(time.Second)
			}
			w.setClocks(time.Hour / 2)
			w.runFor(500 * time.Millisecond)
			w.cutPower()
			for i := 0; i < keys; i += keys / 10 {
				reply := w.tryIn(0, w.owner(), fmt.Sprint("k", i), engine.Read, versionedGet)
				if isOverdue(reply) != cutFirst || !cutFirst && reply.Items[0].Int == 0 {
					w.failf("%w: after an earlier power cut: %t, key %d gives %v", ErrUnsafe, cutFirst, i, reply)
				}
			}
		})
	}
}

// Either the first outage was long and the step back is wrong, or the clocks were fast at the boot.
func TestAStepBackBetweenTwoPowerCutsIsRemembered(t *testing.T) {
	tell(t, 3, 0, func(w *world) {
		end := w.now + 4*term
		w.doIn(0, w.owner(), "k", engine.Write, op.Op{Code: op.Set, Expiry: op.ExpireIn, Millis: 4 * term.Milliseconds()})
		w.reboot()
		w.setClocks(term)
		w.cutPower()
		w.runFor(time.Second)
		w.setClocks(0)
		w.runFor(500 * time.Millisecond)
		w.cutPower()
		w.runFor(end - term/2 - w.now)
		if reply := w.tryIn(0, w.owner(), "k", engine.Read, versionedGet); !isOverdue(reply) {
			w.failf("%w: nobody knows if the key has ended, and the reply is %v", ErrUnsafe, reply)
		}
	})
}

func TestAStepOfTheClocksThatIsTakenBackLeavesNoKeyOverdue(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		tell(t, 3, 0, func(w *world) {
			l := w.takeLocks()
			w.cutPower()
			w.awaitHealth()
			w.runFor(time.Second)
			w.setClocks(skew)
			w.runFor(5 * time.Second)
			w.setClocks(0)
			l.expectExpiriesOnTime()
		})
	}
}

func TestAMemberThatMissedAChangeBeforeThePowerCutStillDatesALease(t *testing.T) {
	tellWith(t, 5, 0, automatic(engine.FourOfFive), func(w *world) {
		l, witness := w.takeLocks(), w.follower()
		w.runFor(time.Second)
		witness.paused = true
		w.runFor(2 * time.Second)
		l.refuseRival()
		l.writeExpiries()
		w.rebootBeside(witness, outage)
		witness.resume()
		w.awaitHealth()
		l.expectOnTime()
	})
}

func TestAMemberThatMissedTheSetLeavesNoKeyOverdue(t *testing.T) {
	tellWith(t, 5, 0, automatic(engine.FourOfFive), func(w *world) {
		w.doIn(0, w.owner(), "earlier", engine.Write, op.Op{Code: op.Set, Expiry: op.ExpireIn, Millis: time.Hour.Milliseconds()})
		w.runFor(time.Second)
		witness := w.follower()
		witness.paused = true
		w.runFor(2 * time.Second)
		l := w.takeLocks()
		w.rebootBeside(witness, outage)
		l.writeExpiries()
		witness.resume()
		w.awaitHealth()
		w.runFor(time.Second)
		l.expectExpiriesOnTime()
		if w.setClocks(2 * time.Hour); !w.holds("earlier") {
			w.failf("%w: the key that the member could date has ended early", ErrUnsafe)
		}
	})
}

func TestARestartBeforeTheLastMemberIsBackLeavesNoKeyOverdue(t *testing.T) {
	tellWith(t, 5, 0, automatic(engine.FourOfFive), func(w *world) {
		l, last := w.takeLocks(), w.follower().machine
		w.cutPower(last)
		l.writeExpiries()
		w.restartRunning()
		last.boot()
		w.awaitHealth()
		l.expectExpiriesOnTime()
	})
}

func TestRivalsWithoutALullMakeNoLeaseLate(t *testing.T) {
	tellWith(t, 5, 0, automatic(engine.FourOfFive), func(w *world) {
		l, witness := w.takeLocks(), w.follower()
		w.runFor(time.Second)
		w.rebootBeside(witness, outage)
		for start := w.now; w.now < l.end-time.Second; w.runFor(oneWay / 2) {
			if witness.paused && w.now > start+time.Second {
				witness.resume()
			}
			o := op.Op{Code: op.Acquire, Value: []byte("rival"), Millis: 1, ID: op.ID{Lane: 1, Time: epoch.Add(w.now).UnixMicro()}}
			to := w.find(func(p *process) bool { return p != witness })
			to.submit(&engine.Request{Kind: engine.WriteOnce, Key: append([]byte{engine.UserSpace}, lockNames[0]...), Op: o.Append(nil), Context: func() {}})
		}
		l.expectOnTime()
	})
}

func TestAShortRenewalDuringAnOutageNeitherShortensNorLengthensALease(t *testing.T) {
	tellWith(t, 5, 0, automatic(engine.FourOfFive), func(w *world) {
		l, witness := w.takeLocks(), w.follower()
		w.runFor(time.Second)
		w.rebootBeside(witness, outage/2)
		w.doIn(0, w.owner(), lockNames[0], engine.Write, op.Op{Code: op.Renew, Token: 1, Millis: 1000})
		witness.resume()
		w.awaitHealth()
		w.interrupt(kill, w.owner().machine)
		l.expectOnTime()
	})
}

// The owner's clock stands still for 3 s between two grants, and it keeps its slot.
func TestAClockThatHasStoodStillMovesNoLock(t *testing.T) {
	tellWith(t, 3, 0, unpaced, func(w *world) {
		owner := w.owner()
		w.doIn(0, owner, "earlier", engine.Write, op.Op{Code: op.Acquire, Millis: term.Milliseconds()})
		owner.clock.frozen = true
		for until := w.now + 3*time.Second; w.now < until; {
			w.holds("earlier")
		}
		owner.clock.frozen = false
		l := w.takeTimedLocks(0)
		if w.owner() != owner {
			w.failf("the slot has another owner")
		}
		owner.kill(false)
		if w.runFor(l.end - 2*time.Second - w.now); w.holds("earlier") {
			w.failf("%w: the earlier lease is late", ErrUnsafe)
		}
		l.expectAt(-500*time.Millisecond, true, true, false)
	})
}

// Asking for one key's age at each tick would take a quarter of a minute.
func TestARebootTakesNoQuestionForEachKey(t *testing.T) {
	const keys = 3000
	tellWith(t, 3, 0, func(p *profile) { p.limits.PageRecords = 1 }, func(w *world) {
		end := w.now + 3*term
		for i := range keys {
			w.doIn(0, w.owner(), fmt.Sprint("k", i), engine.Write, op.Op{Code: op.Set, Expiry: op.ExpireAt, Millis: epoch.Add(end).UnixMilli()})
		}
		w.reboot()
		w.runFor(end + time.Second - w.now)
		w.reboot(w.machines...)
		w.awaitOwner()
		for i := range 20 {
			if w.holds(fmt.Sprint("k", i)) {
				w.failf("%w: key %d has outlasted its deadline", ErrUnsafe, i)
			}
		}
	})
}

// Without the third clock's vote, the keys would get the later of two deadlines, in a backup too.
func TestOneWrongClockIsOutvotedBesideANodeThatHasGone(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		for _, wrong := range []func(*world) *process{(*world).owner, (*world).follower} {
			tellWith(t, 3, 0, usual, func(w *world) {
				w.follower().powerOff()
				wrong(w).clock.skew = skew
				w.runFor(3 * time.Second)
				l := w.takeTimedLocks(0)
				dump := w.doIn(0, w.owner(), lockNames[1], engine.Read, op.Op{Code: op.Get, Shape: op.Dump})
				if off := time.UnixMilli(dump.Items[3].Int).Sub(epoch.Add(l.end)); off.Abs() > time.Second {
					w.failf("%w: a backup has a deadline that is %v off", ErrUnsafe, off)
				}
				w.doIn(0, w.owner(), lockNames[2], engine.Write, l.untilEnd())
				w.reboot()
				w.setClocks(0)
				w.cutPower()
				l.expectExpiriesOnTime()
			})
		}
	}
}

func TestAnOwnersClockThatIsWrongAlreadyStaysOutvotedWhenANodeGoes(t *testing.T) {
	for seed := range uint64(8) {
		tellSeeded(t, seed, 3, 0, usual, func(w *world) {
			w.runFor(5 * time.Second) // By then the slot is where it belongs.
			w.owner().clock.skew = -time.Hour
			w.runFor(time.Second)
			w.follower().powerOff()
			w.runFor(time.Second)
			w.doIn(0, w.owner(), "shift", engine.Write, op.Op{Code: op.Set, Expiry: op.ExpireAt, Millis: epoch.Add(w.now + term).UnixMilli()})
		})
	}
}

func TestEachTenureThatAKeyNamesCountsAsUsedMemory(t *testing.T) {
	const tenures = 12
	var grown [2]int64
	for restarts := range grown {
		tellWith(t, 3, 0, func(p *profile) { p.window = time.Second }, func(w *world) {
			used := func() int64 {
				w.runFor(10 * time.Second)
				return w.running()[0].core.Stats().Memory.Used
			}
			before := used()
			for i := range tenures {
				w.doIn(0, w.owner(), string(rune('a'+i)), engine.Write, op.Op{Code: op.Set, Expiry: op.ExpireIn, Millis: time.Hour.Milliseconds()})
				for range restarts {
					w.interrupt(kill, w.machines...)
				}
			}
			grown[restarts] = used() - before
			for i := range tenures {
				w.doIn(0, w.owner(), string(rune('a'+i)), engine.Write, op.Op{Code: op.Delete})
			}
			if left := used() - before; left > 100 {
				w.failf("%d bytes stay in use without any key", left)
			}
		})
	}
	if grown[1]-grown[0] < (tenures-1)*88 {
		t.Errorf("the keys take %d bytes from one tenure, and %d from one each", grown[0], grown[1])
	}
}
