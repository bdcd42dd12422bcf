package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/server/engine/link"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/wire"
)

// These stories lose or repeat single frames, in orders that no seed is likely to find.

type messageTest func(msg.Body) bool

func ofKind(kinds ...msg.Kind) messageTest {
	return func(body msg.Body) bool { return slices.Contains(kinds, body.Kind()) }
}

// acceptOfHeader matches the accepts of the headers that pass a test.
func acceptOfHeader(matches func(*quorum.Header) bool) messageTest {
	return func(body msg.Body) bool {
		accept, ok := body.(*msg.Accept)
		if !ok || accept.State.Key[0] != paxos.HeaderSpace {
			return false
		}
		h, err := new(quorum.Directory).ParseHeader(accept.State.Head)
		return err == nil && matches(&h)
	}
}

func (matches messageTest) in(frame []byte) bool {
	for r := wire.NewReader(frame[link.FramePrefix:]); r.Len() > 0; {
		message := wire.NewReader(r.Bytes())
		body, err := msg.NewDecoder().Body(msg.ReadEnvelope(&message).Kind, &message)
		if err == nil && matches(body) {
			return true
		}
	}
	return false
}

// lose loses a process's frames that have such a message, and counts them. It replaces any other tap.
func (w *world) lose(from *process, matches messageTest) (count *int) {
	count = new(int)
	w.net.tap = func(e *end, frame []byte) bool {
		lost := e.owner == from && matches.in(frame)
		if lost {
			*count++
		}
		return lost
	}
	return count
}

// copyFrame keeps the first frame with such a message, and returns what delivers it once more.
func (w *world) copyFrame(from, to *process, matches messageTest) (repeat func()) {
	var kept []byte
	w.net.tap = func(e *end, frame []byte) bool {
		if kept == nil && e.owner == from && e.other.owner == to && matches.in(frame) {
			kept = bytes.Clone(frame)
		}
		return false
	}
	return func() {
		if kept == nil {
			w.failf("there was no such frame")
		}
		to.receive(to.links[from.id], kept)
		w.runFor(oneWay / 2)
	}
}

// roles returns the slot's owner, its other members, and the other machines.
func (w *world) roles() (owner *machine, members, others []*machine) {
	owner = w.owner().machine
	members, others = w.holders()
	return owner, slices.DeleteFunc(members, func(m *machine) bool { return m == owner }), others
}

// A member that has missed an accept gets an old one again. Then the owner dies.
func TestALateAcceptUndoesNoWrite(t *testing.T) {
	tell(t, 3, 2, func(w *world) {
		owner, members, _ := w.roles()
		member, absent, k := members[0], members[1], w.keys[0]
		repeat := w.copyFrame(owner.process, member.process, ofKind(msg.KindAccept))
		w.expect(history.OK, w.ask(owner.process, k, increment))
		absent.kill(false)
		w.expect(history.OK, w.ask(owner.process, k, increment))

		for _, lost := range []msg.Kind{msg.KindAccept, msg.KindSweep} {
			w.lose(owner.process, ofKind(lost))
			w.ask(owner.process, w.keys[1], increment)
			w.runFor(2 * oneWay)
		}
		repeat()
		owner.kill(false)
		absent.boot()
		w.expectAfter(time.Second, history.OK)
	})
}

// A member leaves, comes back, and gets its drop again. Only the owner has the last write
// beside it, and the owner then comes back with an old disk.
func TestALateDropLosesNoWrite(t *testing.T) {
	tellWith(t, 4, 1, replicas(3), func(w *world) {
		owner, members, others := w.roles()
		member, absent := members[0], members[1]
		repeat := w.copyFrame(owner.process, member.process, ofKind(msg.KindDrop))
		w.moveTo(owner, absent, others[0])
		w.moveTo(owner, absent, member)
		snapshot := owner.file.Clone()
		absent.kill(false)
		w.expect(history.OK, w.ask(owner.process, w.keys[0], increment))

		repeat()
		owner.powerOff()
		owner.file = snapshot
		owner.boot()
		absent.boot()
		w.expectAfter(3*time.Second, history.OK)
	})
}

// The last header of a move reaches no one, and the members that it leaves out ask the
// owner how things stand. When the owner dies, the joint header needs them.
func TestAMoveOutlastsItsOwnerAtTheLastStep(t *testing.T) {
	tellWith(t, 5, 1, replicas(3), func(w *world) {
		owner, leaving, coming := w.roles()
		w.expect(history.OK, w.ask(owner.process, w.keys[0], increment))
		lost := w.lose(owner.process, acceptOfHeader(func(h *quorum.Header) bool { return len(h.Members) == 3 }))
		w.placement = placement{{owner.id, coming[0].id, coming[1].id}}
		w.spread()
		w.runWhile(5*time.Second, func() bool { return *lost == 0 })
		if *lost == 0 {
			w.failf("the move has not come that far")
		}
		w.lose(owner.process, ofKind(msg.KindAccept, msg.KindSweep))
		for _, m := range leaving {
			w.net.abort(m.process.links[owner.id])
		}
		w.runFor(70 * oneWay)
		owner.kill(false)
		w.runFor(3 * time.Second)
		w.expect(history.OK, w.ask(coming[0].process, w.keys[0], read))
	})
}

// The header that covers a deleted register reaches no one. If a tombstone outlasted the
// owner without it, the register's versions would start again.
func TestVersionsRiseThoughTheHeaderOfARemovalIsLost(t *testing.T) {
	tell(t, 3, 1, func(w *world) {
		w.profile.withoutID = 1 // Receipts would keep the register.
		owner, k := w.owner(), w.keys[0]
		set := history.Command{Kind: history.Set, Value: 1}
		for _, command := range []history.Command{set, set, {Kind: history.Del}} {
			w.expect(history.OK, w.ask(owner, k, command))
		}
		isHeader, isRepair := acceptOfHeader(func(*quorum.Header) bool { return true }), ofKind(msg.KindRepair)
		lost := w.lose(owner, func(body msg.Body) bool { return isHeader(body) || isRepair(body) })
		for range 4 {
			owner.mono += 3 * time.Second // Its next look for garbage is then due.
			w.runFor(10 * oneWay)
		}
		if *lost == 0 {
			w.failf("no header was proposed")
		}
		owner.kill(false)
		w.runFor(time.Second)
		w.expect(history.OK, w.ask(w.owner(), k, set))
	})
}
