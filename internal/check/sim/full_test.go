package sim

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/server/engine"
)

func TestAFullOwnerRefusesGrowthOnlyIfNoMajorityHasRoom(t *testing.T) {
	for nodes, outcome := range map[int]history.Outcome{1: history.Refused, 3: history.OK} {
		tell(t, nodes, 1, func(w *world) {
			owner := w.owner()
			// This holds for the step in which the write arrives, before any hand-over.
			owner.input(func() { owner.core.SetDiskLimit(1 << 20) })
			w.expect(outcome, w.ask(owner, w.keys[0], increment))
		})
	}
}

func TestOneMemberWithFullMemoryStopsGrowthAndNothingElse(t *testing.T) {
	tell(t, 3, 2, func(w *world) {
		owner, full := w.owner(), w.follower()
		withoutID := func(k *key, command history.Command) *attempt {
			w.profile.withoutID = 1
			return w.ask(owner, k, command)
		}
		w.expect(history.OK, withoutID(w.keys[0], increment))
		full.memory = engine.Memory{Full: 1, Brim: 1}
		w.runFor(200 * time.Millisecond)
		w.expect(history.Refused, withoutID(w.keys[1], increment))
		w.expect(history.OK, withoutID(w.keys[0], increment), withoutID(w.keys[0], read))
		full.kill(false)
		w.runFor(time.Second)
		w.expect(history.OK, withoutID(w.keys[1], increment))
		full.memory = engine.Memory{}
	})
}

func TestAMemberAtItsBrimIsCaughtUpOnlyOnceItHasRoom(t *testing.T) {
	tell(t, 3, 8, func(w *world) {
		owner, m := w.owner(), w.follower().machine
		before := m.process.core.Stats().Records
		m.kill(false)
		w.expect(history.OK, w.askOfEach(owner, w.keys, increment)...)
		m.memory = engine.Memory{Full: 1, Brim: 1}
		m.boot()
		w.runFor(4 * time.Second)
		if records, sent := m.process.core.Stats().Records, owner.core.Stats().CatchUps; records != before || sent > 2 {
			t.Errorf("it went from %d to %d records, and was sent %d states", before, records, sent)
		}
		m.memory = engine.Memory{}
	})
}

// takeNewDisk gives a machine an empty disk, under a new id.
func (m *machine) takeNewDisk() {
	m.powerOff()
	m.giveNewDisk()
	m.boot()
	m.runFor(100 * time.Millisecond)
	m.replace(m.isGone)
}

func TestAReplacementIsRefilledUntilItIsFullerThanTheOwner(t *testing.T) {
	const slots = 30
	for _, smaller := range []bool{false, true} {
		tellWith(t, 3, 0, func(p *profile) { p.slots, p.limits.Moves = slots, 1 }, func(w *world) {
			w.addKeys(slots)
			replaced := w.follower().machine
			for _, m := range w.machines {
				if m == replaced || !smaller {
					m.memory = engine.Memory{Full: -1, Brim: 1 << 30} // Even an empty table is over that.
				}
			}
			replaced.takeNewDisk()
			w.runFor(5 * time.Second)
			// Each owner can begin one move before it has heard from the new disk.
			if held := replaced.process.core.Stats().HeldSlots; smaller && held > 2 || !smaller && held < slots {
				t.Errorf("it is smaller: %t, and holds %d slots", smaller, held)
			}
			for _, m := range w.machines {
				m.memory = engine.Memory{}
			}
		})
	}
}
