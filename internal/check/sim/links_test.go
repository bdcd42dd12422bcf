package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/engine/link"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/wire"
)

// Each of these stories fails without one of the links' heuristics; see the package heuristics.

// countMessages returns how many of a frame's messages are of a kind.
func countMessages(frame []byte, kind msg.Kind) (count int) {
	for r := wire.NewReader(frame[link.FramePrefix:]); r.Len() > 0; {
		if message := wire.NewReader(r.Bytes()); msg.ReadEnvelope(&message).Kind == kind {
			count++
		}
	}
	return count
}

func waits(attempts []*attempt) (sorted []time.Duration) {
	for _, a := range attempts {
		sorted = append(sorted, a.record.Return-a.record.Call)
	}
	slices.Sort(sorted)
	return sorted
}

// messagesIn counts the messages of a kind that are sent on direct links meanwhile.
func (w *world) messagesIn(kind msg.Kind, meanwhile func()) (count int) {
	w.net.tap = func(_ *end, frame []byte) bool {
		count += countMessages(frame, kind)
		return false
	}
	meanwhile()
	w.net.tap = nil
	return count
}

// Frames come at random, and unpaced they would take nearly all that the network carries. Its
// queue is often empty, so it shows no standing one.
func TestQueuesThatComeAndGoHardlyLengthenTheTail(t *testing.T) {
	const slots = 20
	tellWith(t, 5, 0, func(p *profile) { p.slots, p.latency = slots, 500*time.Microsecond }, func(w *world) {
		w.addKeys(slots)
		w.setRoundTrip(0)
		w.net.frameCost = 55 * time.Microsecond
		var attempts []*attempt
		for end := w.now + time.Second; w.now < end; w.runFor(time.Duration(w.rng.ExpFloat64() * float64(500*time.Microsecond))) {
			p := pick(w.rng, w.running()...)
			attempts = append(attempts, w.ask(p, pick(w.rng, w.keys...), read))
			p.setReadsAside()
		}
		w.expect(history.OK, attempts...)
		if p99 := waits(attempts)[len(attempts)*99/100]; p99 > 15*time.Millisecond {
			t.Errorf("the p99 is %v", p99)
		}
	})
}

// The answer takes longer than a forwarder waits for a heartbeat, since the owner's own majority is as far.
func TestAFarForwarderDoesNotSuspectTheOwnerThatItAwaits(t *testing.T) {
	tellWith(t, 4, 1, replicas(3), func(w *world) {
		const trip = 90 * time.Millisecond
		w.setRoundTrip(trip)
		far := w.strangers()[0]
		w.expect(history.OK, w.readEvery(100*time.Millisecond, time.Second, far)...)
		questions := w.messagesIn(msg.KindWho, func() {
			w.expect(history.OK, w.readEvery(510*time.Millisecond, 5*time.Second, far)...)
		})
		if questions > 0 {
			t.Errorf("it has asked %d times for a new owner", questions)
		}
	})
}

func TestAForwardThatIsAnsweredInTimeCostsNoHeartbeat(t *testing.T) {
	tellWith(t, 4, 1, replicas(3), func(w *world) {
		w.setRoundTrip(2 * time.Millisecond)
		forwarder := w.strangers()[0]
		w.expect(history.OK, w.ask(forwarder, w.keys[0], read))
		w.runFor(time.Second)
		frames := 0
		w.net.tap = func(from *end, _ []byte) bool {
			if from.owner == forwarder || from.other.owner == forwarder {
				frames++
			}
			return false
		}
		attempts := w.readEvery(310*time.Millisecond, 3*time.Second, forwarder)
		w.expect(history.OK, attempts...)
		if w.net.tap = nil; frames > 2*len(attempts) {
			t.Errorf("%d forwards took %d frames", len(attempts), frames)
		}
	})
}

// Its machines are all on one host, which stops for a second.
func TestAPauseOfAllNodesCostsNoFailover(t *testing.T) {
	tell(t, 5, 1, func(w *world) {
		before := w.sum(takeovers)
		w.runFor(2 * oneWay) // No heartbeat is on its way.
		for _, p := range w.running() {
			p.paused = true
		}
		w.runFor(time.Second)
		for _, p := range w.running() {
			p.resume()
		}
		w.runFor(time.Second)
		if extra := w.sum(takeovers) - before; extra != 0 {
			t.Errorf("%d takeovers", extra)
		}
	})
}

// Each life outlasts a first probation.
func TestANodeThatFailsEveryFewSecondsSoonKeepsNoSlot(t *testing.T) {
	tell(t, 3, 1, func(w *world) {
		flapping, heir := w.owner().machine, w.heir()
		before := heir.core.Stats().Takeovers
		for range 6 {
			flapping.kill(false)
			w.runFor(300 * time.Millisecond)
			flapping.boot()
			w.runFor(3 * time.Second)
		}
		if times := heir.core.Stats().Takeovers - before; times > 2 {
			t.Errorf("the slot has failed over %d times", times)
		}
	})
}

func TestAForwarderThatCannotDialTheOwnerSoonGoesRound(t *testing.T) {
	tellWith(t, 4, 1, replicas(3), func(w *world) {
		w.setRoundTrip(2 * time.Millisecond)
		owner, forwarder := w.owner(), w.strangers()[0]
		w.block(owner.machine, forwarder.machine)
		w.block(forwarder.machine, owner.machine)
		w.expectWithin(250*time.Millisecond, history.OK, w.ask(forwarder, w.keys[0], read))
	})
}

func TestADeadNeighbourCostsFewKnocks(t *testing.T) {
	const nodes, seconds = 5, 10
	tell(t, nodes, 1, func(w *world) {
		w.follower().kill(false)
		knocks := w.messagesIn(msg.KindRelay, func() { w.runFor(seconds * time.Second) })
		if each := knocks / (nodes - 1) / seconds; each > 8 {
			t.Errorf("each node knocks %d times a second", each)
		}
	})
}

// A member that names the owner could relay to it, and needs no dial to do so. But the
// members of a hot slot have other work.
func TestAHealthySlotsMembersRelayLittle(t *testing.T) {
	tellWith(t, 100, 1, replicas(5), func(w *world) {
		w.setRoundTrip(2 * time.Millisecond)
		first := w.owner() // It is the member that is asked first.
		first.input(first.core.Drain)
		w.runFor(time.Second)
		w.expect(history.OK, w.readEvery(20*time.Millisecond, 200*time.Millisecond, w.strangers()...)...)
		byMembers := w.sum(relayed)
		for _, p := range w.strangers() {
			byMembers -= relayed(p.core.Stats())
		}
		if all := w.sum(relayed); byMembers > all/4 {
			t.Errorf("the members have relayed %d of %d packets", byMembers, all)
		}
	})
}

func TestAForwarderTurnsFromAKilledRelayAtOnce(t *testing.T) {
	tellWith(t, 100, 1, replicas(5), func(w *world) {
		w.setRoundTrip(2 * time.Millisecond)
		owner := w.owner()
		w.askThroughAll(read)
		forwarder := w.find(func(p *process) bool { return !p.seen[0].held && p.links[owner.id] == nil })
		w.runFor(time.Second)
		before := map[*process]uint64{}
		for _, p := range w.running() {
			before[p] = relayed(p.core.Stats())
		}
		w.expect(history.OK, w.ask(forwarder, w.keys[0], read))
		w.find(func(p *process) bool { return relayed(p.core.Stats()) > before[p] }).kill(false)
		w.expectWithin(30*time.Millisecond, history.OK, w.ask(forwarder, w.keys[0], read))
	})
}

func TestANodeThatIsCutOffRefusesSlotsOfMembersThatItNeverTried(t *testing.T) {
	const slots = 4
	tellWith(t, 20, 0, func(p *profile) { p.replicas, p.slots = 3, slots }, func(w *world) {
		w.addKeys(slots)
		alone := w.find(func(p *process) bool { return p.core.Stats().HeldSlots == 0 })
		w.block(alone.machine, w.machines...)
		w.expect(history.Refused, w.readEvery(50*time.Millisecond, time.Second, alone)...)
		w.expectWithin(time.Millisecond, history.Refused, w.askOfEach(alone, w.keys, read)...)
	})
}

// The owner and a member lose sight of each other, and all but one of their neighbours fail to relay.
func TestTheOneNeighbourThatCanRelayIsSoonFound(t *testing.T) {
	const nodes = 9
	for bridge := range nodes - 2 {
		tell(t, nodes, 1, func(w *world) {
			w.setRoundTrip(2 * time.Millisecond)
			owner, shunned := w.owner(), w.follower()
			others := slices.DeleteFunc(w.running(), func(p *process) bool { return p == owner || p == shunned })
			w.net.tap = func(from *end, frame []byte) (lost bool) {
				return from.owner != others[bridge] && countMessages(frame, msg.KindRelayed) > 0
			}
			w.block(owner.machine, shunned.machine)
			w.block(shunned.machine, owner.machine)
			w.expectWithin(350*time.Millisecond, history.OK, w.ask(shunned, w.keys[0], read))
			w.net.tap = nil
		})
	}
}

// The heir has just been kept from running, and so excuses a silence of 200 ms.
func TestAPatientHeirHoldsUpNoFailover(t *testing.T) {
	tellOfOwners(t, 5, func(w *world, n []*process) {
		first, second := []engine.NodeID{n[0].id, n[1].id, n[2].id, n[3].id, n[4].id}, []engine.NodeID{n[0].id, n[2].id, n[1].id, n[3].id, n[4].id}
		w.placeAtOnce(placement{first, second, second, second, second})
		w.hum(n[0], 1)
		w.runFor(3 * time.Second)
		n[1].paused = true
		w.runFor(25 * time.Millisecond)
		n[1].resume()
		w.runFor(5 * time.Millisecond)
		n[0].paused = true
		w.expectWithin(50*time.Millisecond, history.OK, w.askOfEach(n[1], w.keys, increment)...)
		n[0].resume()
	})
}
