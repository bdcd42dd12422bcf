package sim

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// These stories are about the leases and expiries of formats before 6, which an upgraded cluster may still hold.

// plantOld stores a key of slot 0 as release 5 would have. No command can, so it proposes that state behind the executor's back.
func (w *world) plantOld(name string, isLease bool, left time.Duration) {
	const hasInline, hasDeadline, hasLease, isFormat3 = 1 << 1, 1 << 3, 1 << 4, 1 << 7
	const version, token = 1, 1
	flags, last := byte(hasDeadline), uint64(epoch.Add(w.now+left).UnixMilli())
	if isLease {
		flags, last = hasLease, token
	}
	head := wire.AppendBytes([]byte{isFormat3 | hasInline | flags, version}, []byte("holder"))
	head = binary.AppendUvarint(binary.AppendUvarint(head, uint64(left.Microseconds())), last)
	change := &table.Change{Key: append([]byte{engine.UserSpace}, name...), Head: head, Timed: true}
	owner := w.owner()
	owner.input(func() {
		shard := reflect.ValueOf(owner.core).Elem().FieldByName("shards").Index(owner.core.Layout().Of(0))
		node := (*paxos.Node)(shard.Elem().FieldByName("paxos").UnsafePointer())
		node.Slot(0).Leader().Propose(change, table.HashOf(change.Key))
		// No step may end with that proposal's mail undispatched, and any request has it dispatched.
		(*engine.Node)(shard.UnsafePointer()).Submit(&engine.Request{Key: change.Key, Op: versionedGet.Append(nil), Context: func() {}})
	})
	if !w.holds(name) {
		w.failf("%s was not planted", name)
	}
}

func (w *world) plantOldLocks() locks {
	l := locks{w, 0, w.now + term}
	for i, name := range lockNames {
		w.plantOld(name, i == 0, l.end-w.now)
	}
	return l
}

func TestOldLocksEndOnTimeWhereTheirOwnerKnowsTheirAge(t *testing.T) {
	for name, stop := range map[string]func(*machine){"nothing": func(*machine) {}, "restarts": kill} {
		t.Run(name, func(t *testing.T) {
			tellWith(t, 3, 0, untidy, func(w *world) {
				l := w.plantOldLocks()
				w.interrupt(stop, w.machines...)
				l.expectOnTime()
			})
		})
	}
}

func TestOldLocksAreConvertedAtTheNextTakeover(t *testing.T) {
	tellWith(t, 5, 0, func(p *profile) { automatic(engine.FourOfFive)(p); p.limits.TidyRecords = 100 }, func(w *world) {
		l := w.plantOldLocks()
		w.interrupt(kill, w.machines...)
		w.runFor(term/2 + 5*time.Second - w.now)
		witness := w.follower()
		witness.paused = true
		w.runFor(2 * time.Second)
		l.refuseRival()
		w.rebootBeside(witness, 3*time.Second) // Only a converted lease can then be dated.
		witness.resume()
		l.expectOnTime()
	})
}

// The owner has had no time to convert the keys, or to store the step in them. On full nodes it would have no room.
func TestAKeyThatWasNotConvertedNeitherEndsEarlyNorIsServedLate(t *testing.T) {
	const keys = 500
	for _, step := range []time.Duration{0, time.Hour} {
		tellWith(t, 3, 0, func(p *profile) { p.limits.TidyRecords = 1 }, func(w *world) {
			for i := range keys {
				w.plantOld(fmt.Sprint("k", i), false, 3*term)
			}
			end := w.now + 3*term
			w.setClocks(step)
			w.runFor(200 * time.Millisecond)
			w.cutPower()
			expect := func(complaint string, ok func(present, overdue bool) bool) {
				for i := 0; i < keys; i += keys / 20 {
					key := fmt.Sprint("k", i)
					overdue := isOverdue(w.tryIn(0, w.owner(), key, engine.Read, versionedGet))
					if !ok(!overdue && w.holds(key), overdue) {
						w.failf("%w: key %d %s", ErrUnsafe, i, complaint)
					}
				}
			}
			expect("has ended early", func(present, overdue bool) bool { return present || overdue && step > 0 })
			w.runFor(end + time.Second - w.now)
			expect("is served past its end", func(present, _ bool) bool { return !present })
			w.runFor(outage + 5*time.Second)
			expect("has outlasted its countdown", func(present, overdue bool) bool { return !present && !overdue })
		})
	}
}

// The nodes are full, so they have stored neither a step nor a term.
func TestAnOldKeyThatOutlivedAPowerCutDoesNotEndEarly(t *testing.T) {
	for name, steps := range map[string]struct{ beforeCut, afterCut, later time.Duration }{
		"no step":               {},
		"a step before the cut": {term, term, term},
		"a step after the cut":  {0, term, term},
		"a step long after it":  {0, 0, term},
	} {
		t.Run(name, func(t *testing.T) {
			tellWith(t, 3, 0, usual, func(w *world) {
				end := w.now + 3*term
				w.plantOld("k", false, 3*term)
				for _, m := range w.machines {
					m.memory = engine.Memory{Full: 1, Brim: 1}
				}
				w.restartRunning()
				w.setClocks(steps.beforeCut)
				w.cutPower()
				w.setClocks(steps.afterCut)
				w.runFor(term + time.Second - w.now)
				w.setClocks(steps.later)
				expect := func(at time.Duration, want string) {
					w.runFor(at - w.now)
					got := "ended"
					if isOverdue(w.tryIn(0, w.owner(), "k", engine.Read, versionedGet)) {
						got = "overdue"
					} else if w.holds("k") {
						got = "served"
					}
					if got != want {
						w.failf("%w: %v from its end, the key is %s", ErrUnsafe, w.now-end, got)
					}
				}
				if steps.later == 0 {
					expect(end-500*time.Millisecond, "served")
				} else {
					expect(end-500*time.Millisecond, "overdue")
				}
				expect(end+time.Second, "overdue")
				expect(end+outage+5*time.Second, "ended")
			})
		})
	}
}

// The wall clocks jump, so that only monotonic ones can be right.
func TestOldLocksThatAreTakenBackEndOnTime(t *testing.T) {
	for name, story := range beforeTheTakeover {
		t.Run(name, func(t *testing.T) {
			for _, step := range []op.Op{setForAnHour, {Code: op.Delete}} {
				tellWith(t, 3, 0, untidy, func(w *world) {
					l := w.plantOldLocks()
					w.runFor(term/2 + 500*time.Millisecond - w.now)
					w.tearLocks(step, false) // Converting a later key would give members a mark.
					story(w)
					w.expectTakenBack(len(lockNames))
					w.setClocks(time.Hour)
					l.expectOnTime()
				})
			}
		})
	}
}

// Such locks stay in their format. Their countdown runs on while they rest in an undo, and misses only the reboot.
func TestLocksOfUnknownAgeThatAreTakenBackEndNoLater(t *testing.T) {
	tellWith(t, 5, 0, func(p *profile) { automatic(engine.FourOfFive)(p); untidy(p) }, func(w *world) {
		const down = 4 * time.Second
		l, witness := w.plantOldLocks(), w.follower()
		w.runFor(time.Second)
		w.rebootBeside(witness, down)
		w.runFor(term/2 - w.now)
		owner := w.owner().machine
		w.tearLocks(op.Op{Code: op.Delete}, false)
		for _, p := range w.running() {
			if p != witness {
				p.kill(false)
				w.after(3*time.Second, p.boot)
			}
		}
		w.runFor(3 * time.Second)
		w.expectTakenBack(len(lockNames))
		owner.boot()
		w.interrupt((*machine).powerOff, witness.machine)
		l.expectHeld()
		l.expectAt(down+2*time.Second, false, false, false)
	})
}

func TestASlowOwnerServesNoOldExpiryPastItsDeadline(t *testing.T) {
	tellWith(t, 3, 0, untidy, func(w *world) {
		l := w.plantOldLocks()
		w.cutPower()
		w.awaitHealth()
		w.follower().kill(false)
		w.restartRunning()
		w.owner().clock.skew = -time.Hour
		w.runFor(l.end + time.Second - w.now)
		l.expectExpiriesRefused()
	})
}
