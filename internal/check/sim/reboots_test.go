package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/server/cluster/rescue"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/store/fakedisk"
	"github.com/regrid/regrid/internal/server/table"
)

var grace = engine.DefaultLimits().Grace

func automatic(setting engine.Automatic) func(*profile) {
	return func(p *profile) { p.automatic = setting }
}

// reboot cuts the power of all machines, and starts some again.
func (w *world) reboot(back ...*machine) {
	for _, m := range w.machines {
		m.powerOff()
	}
	for _, m := range back {
		m.boot()
	}
}

// expectAfter reads the first key once some time has passed.
func (w *world) expectAfter(wait time.Duration, outcome history.Outcome) {
	w.runFor(wait)
	w.expect(outcome, w.ask(w.running()[0], w.keys[0], read))
}

// scrap declares a machine lost, and advises a new one in its place.
func (w *world) scrap(m *machine) {
	m.powerOff()
	m.giveNewDisk()
	m.boot()
	w.declareLosses()
	w.replace(w.isGone)
}

func TestFourOfFiveServeAfterTheGrace(t *testing.T) {
	tellWith(t, 5, 1, automatic(engine.FourOfFive), func(w *world) {
		snapshot := w.machines[1].file.Clone()
		w.expect(history.OK, w.ask(w.owner(), w.keys[0], increment))
		w.reboot()
		w.machines[1].file = snapshot
		w.reboot(w.machines[1:]...)
		w.expectAfter(grace-time.Second, history.Refused)
		w.expectAfter(2*time.Second, history.OK)
	})
}

func TestFourOfFiveWaitForTheOperator(t *testing.T) {
	tell(t, 5, 1, func(w *world) {
		w.expect(history.OK, w.ask(w.owner(), w.keys[0], increment))
		w.reboot(w.machines[1:]...)
		w.expectAfter(3*grace, history.Refused)
		w.profile.latency = oneWay
		w.machines[1].orderResume()
		w.expectAfter(2*time.Second, history.OK)
	})
}

func TestAllFiveServeAtOnce(t *testing.T) {
	tell(t, 5, 1, func(w *world) {
		w.reboot(w.machines...)
		w.expectAfter(time.Second, history.OK)
	})
}

func TestABareMajorityWaitsForTheOperator(t *testing.T) {
	for _, copies := range []int{3, 5} {
		tellWith(t, copies, 1, automatic(engine.FourOfFive), func(w *world) {
			w.expect(history.OK, w.ask(w.owner(), w.keys[0], increment))
			back := w.machines[copies/2:]
			w.reboot(back...)
			w.expectAfter(3*grace, history.Refused)
			w.profile.latency = oneWay
			back[0].orderResume()
			w.expectAfter(2*time.Second, history.OK)

			w.reboot(back...) // The operator's word was for that once.
			w.expectAfter(3*grace, history.Refused)
		})
	}
}

func TestABareMajorityResumesByItselfIfToldTo(t *testing.T) {
	tellWith(t, 3, 1, automatic(engine.BareMajority), func(w *world) {
		w.reboot(w.machines[1:]...)
		w.expectAfter(grace-time.Second, history.Refused)
		w.expectAfter(2*time.Second, history.OK)
	})
}

func TestAMajorityServesOnceTheRestIsKnownToBeLostOrOld(t *testing.T) {
	for _, spoil := range []func(*machine){
		func(m *machine) { m.scrap(m) },
		func(m *machine) { m.file = &fakedisk.File{} },
		func(m *machine) { m.file = m.backups[1].file.Copy() },
	} {
		tell(t, 5, 1, func(w *world) {
			w.expect(history.OK, w.ask(w.owner(), w.keys[0], increment))
			w.reboot()
			spoil(w.machines[3])
			spoil(w.machines[4])
			w.reboot(w.machines...)
			w.expectAfter(2*time.Second, history.OK)
		})
	}
}

// writeWithout has the first key written while one of three machines is off.
func (w *world) writeWithout(absent *machine) {
	absent.powerOff()
	w.runFor(time.Second)
	w.expect(history.OK, w.ask(w.owner(), w.keys[0], increment))
}

func TestOneOldDiskNeverDecides(t *testing.T) {
	tellWith(t, 3, 1, automatic(engine.FourOfFive), func(w *world) {
		x, y := w.machines[0], w.machines[1]
		snapshot := y.file.Clone()
		w.writeWithout(x)
		w.reboot()
		y.file = snapshot
		w.reboot(x, y)
		w.runFor(3 * grace)
		w.ask(x.process, w.keys[0], read)
		w.awaitAnswers()
	})
}

// A permit is held up on its way. Meanwhile the slot goes on without x, and y is put back.
// The later header voids it. Even if it did not, the incarnations would.
func TestAPermitSaysNothingOfADiskThatIsPutBackLater(t *testing.T) {
	holdUpAPermit(t, func(*engine.Permit) {})
	holdUpAPermit(t, func(p *engine.Permit) { p.Ballot = table.Ballot{Epoch: 1 << 20} })
}

func holdUpAPermit(t *testing.T, edit func(*engine.Permit)) {
	tell(t, 3, 1, func(w *world) {
		x, y, z := w.machines[0], w.machines[1], w.machines[2]
		w.reboot(x, y)
		var plan rescue.Plan
		x.process.inspect(w.allSlots(), func(s rescue.Survey) { plan = s.Resume() })
		w.runFor(time.Second)
		z.boot()
		w.awaitHealth()
		snapshot := y.file.Clone() // One from before its naming would show as superseded.
		w.writeWithout(x)

		w.reboot()
		y.file = snapshot
		w.reboot(x, y)
		if len(plan.Permits[x.id]) == 0 {
			w.failf("there is no permit")
		}
		edit(&plan.Permits[x.id][0])
		x.process.allow(plan.Permits[x.id])
		w.runFor(time.Second)
		w.ask(x.process, w.keys[0], read)
		w.awaitAnswers()
	})
}

// The operator's word is false, so data may go. But two tenures must not share their ballots.
func TestAWrongAssumptionUsesNoEpochTwice(t *testing.T) {
	tellWith(t, 3, 0, automatic(engine.BareMajority), func(w *world) {
		x, y, z := w.machines[0], w.machines[1], w.machines[2]
		w.reboot()
		snapshot := y.file.Clone()
		w.reboot(y, z)
		w.runFor(2 * grace)
		w.reboot()
		y.file = snapshot
		w.reboot(x, y)
		w.runFor(2 * grace)
		if len(w.owners(0)) != 1 {
			w.failf("the slot has not resumed")
		}
	})
}

// The member that is behind can fetch for only a few slots at a time, and leaves the rest to the other.
func TestManySlotsResumeBesideAMemberThatIsBehind(t *testing.T) {
	const slots = 300
	tellWith(t, 3, 0, func(p *profile) { automatic(engine.BareMajority)(p); p.slots = slots }, func(w *world) {
		behind, ahead := w.machines[0], w.machines[1]
		w.addKeys(slots)
		behind.powerOff()
		w.runFor(time.Second)
		w.expect(history.OK, w.askOfEach(ahead.process, w.keys, increment)...)
		w.setRoundTrip(20 * time.Millisecond)
		w.reboot(behind, ahead)
		if !w.runUntil(grace+2*time.Second, 100*time.Millisecond, func() bool { return owned(behind.process)+owned(ahead.process) == slots }) {
			w.failf("%d slots have resumed", owned(behind.process)+owned(ahead.process))
		}
	})
}

func TestRecoveryGoesOnFromTheOneMemberThatIsLeft(t *testing.T) {
	tell(t, 3, 1, func(w *world) {
		survivor := w.follower()
		w.expect(history.OK, w.ask(survivor, w.keys[0], increment))
		for _, m := range w.machines {
			if m != survivor.machine {
				w.scrap(m)
			}
		}
		w.runFor(3 * grace)
		w.expect(history.Refused, w.ask(survivor, w.keys[0], read))

		w.overwhelmed = true
		survivor.orderRecover()
		w.runFor(time.Second)
		w.expect(history.OK, w.ask(survivor, w.keys[0], increment))
	})
}

// The second time, the slot is founded on a node that held it in between and has dropped it.
func TestASlotCanBeEmptiedTwice(t *testing.T) {
	tellWith(t, 2, 0, replicas(1), func(w *world) {
		w.overwhelmed = true
		holder := w.owner().machine
		other := w.machines[1-slices.Index(w.machines, holder)]
		for range 2 {
			w.scrap(holder)
			w.placement = placement{{other.id}}
			w.spread()
			other.orderRecover()
			w.awaitHealth()
			w.moveTo(holder)
		}
	})
}

// A node trusts itself at once in a takeover without a trusted majority. If no other
// hears of that header, the node is left with a grant above its naming in the next.
func TestAGrantFromAFailedTakeoverDoesNotBlockTrust(t *testing.T) {
	tell(t, 3, 1, func(w *world) {
		x := w.owner().machine
		others := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == x })
		// The header names x's incarnation, but x never gets the grant.
		x.powerOff()
		w.runFor(time.Second)
		x.boot()
		named := func() (yes bool) {
			w.owner().core.Report(func(r *engine.SlotReport) {
				yes = slices.ContainsFunc(r.Members, func(m engine.MemberReport) bool { return m.Incarnation == x.process.store.Incarnation() })
			})
			return yes
		}
		w.runWhile(time.Second, func() bool { return !named() })
		w.runFor(oneWay + oneWay/2)
		for _, m := range others {
			m.powerOff()
		}
		for _, m := range others {
			m.boot()
		}
		w.runWhile(10*time.Second, func() bool { return !x.process.seen[0].trusted })
		for _, m := range others {
			w.block(x, m)
			w.block(m, x)
			m.kill(false)
			m.boot()
		}
		w.runFor(time.Second)
		others[0].orderResume()
		w.runFor(3 * time.Second)
	})
}
