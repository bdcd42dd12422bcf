package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/op"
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

// The placement knows nothing of room here, like a map whose steward has not seen the clients' writes.
func TestMovesLeaveTheLastOfANodesMemoryToClients(t *testing.T) {
	const slots, value = 100, 6000
	for _, othersAsFull := range []bool{false, true} {
		tellWith(t, 4, 0, func(p *profile) { p.slots, p.replicas, p.limits.Moves = slots, 3, 1 }, func(w *world) {
			n := w.running()
			placeOn := func(third *process) placement {
				return slices.Repeat(placement{{n[0].id, n[1].id, third.id}}, slots)
			}
			w.placeAtOnce(placeOn(n[2]))
			w.runFor(time.Minute)
			for slot := range uint16(slots) {
				w.doIn(slot, n[0], "k", engine.Write, op.Op{Code: op.Set, Value: make([]byte, value)})
			}
			used := n[1].core.Stats().Memory.Used
			n[3].memory = engine.Memory{Full: used * 9 / 10, Brim: 1 << 30}
			if othersAsFull {
				n[1].memory, n[3].memory.Full = engine.Memory{Full: used * 102 / 100, Brim: 1 << 30}, used*102/100
			}
			w.placeAtOnce(placeOn(n[3]))
			w.runFor(time.Minute)
			if held := n[3].core.Stats().HeldSlots; held < slots*3/4 || (held == slots) != othersAsFull {
				t.Errorf("the others are as full: %t, and it holds %d slots", othersAsFull, held)
			}
			for slot := range uint16(slots) {
				w.doIn(slot, n[0], "new", engine.Write, op.Op{Code: op.Set, Value: []byte("v")})
				w.doIn(slot, n[0], "new", engine.Write, op.Op{Code: op.Delete})
			}
			n[1].memory, n[3].memory = engine.Memory{}, engine.Memory{}
		})
	}
}
