package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/engine/link"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/wire"
)

// These stories are of a node behind links on which one value takes longer than a peer may be silent.

const (
	largeValue = 256 << 10
	// narrowSlots have a counter each, and the first largeSlots a large value too.
	narrowSlots, largeSlots = 48, 24
)

// narrow makes routes take so long over one large value, until the story ends.
func (w *world) narrow(perValue time.Duration, matches func(route) bool) {
	for _, r := range w.routesWhere(matches) {
		w.net.byteCost[r] = perValue / largeValue
	}
	w.repairs = append(w.repairs, func() { clear(w.net.byteCost) })
}

// withoutLanes has each large value go in one frame.
func withoutLanes(p *profile) { p.limits.ParcelBytes = 1 << 30 }

func withSlots(slots int, more []func(*profile)) func(*profile) {
	return func(p *profile) {
		p.slots = slots
		for _, adjust := range more {
			adjust(p)
		}
	}
}

// tellOfANarrowReturn plays a story from when the last of three nodes returns. It has missed the large values, and
// a write to each counter. The first owns all slots.
func tellOfANarrowReturn(t *testing.T, perValue time.Duration, story func(w *world, n []*process), more ...func(*profile)) {
	tellWith(t, 3, 0, withSlots(narrowSlots, more), func(w *world) {
		w.addKeys(narrowSlots)
		w.setRoundTrip(time.Millisecond)
		n := w.running()
		w.placeAll(n...)
		w.runFor(3 * time.Second)
		late := n[2].machine
		late.kill(false)
		for slot := range uint16(largeSlots) {
			w.setIn(slot, "large", largeValue)
		}
		w.expect(history.OK, w.askOfEach(n[0], w.keys, increment)...)
		w.narrow(perValue, func(r route) bool { return r.to == late })
		late.boot()
		n[2] = late.process
		story(w, n)
	})
}

// valueBytes returns about how much a frame has of large values, whole or in pieces.
func valueBytes(frame []byte) int {
	messages := wire.NewReader(frame[link.FramePrefix:])
	if kind, _, _ := msg.Peek(messages.Bytes()); kind == msg.KindPiece {
		return len(frame)
	}
	return len(frame) - len(frame)%largeValue
}

// expectEachValueOnce waits for the catch-up, which must take no more than twice the time that its bytes need.
func (w *world) expectEachValueOnce(perValue time.Duration, late *process) {
	sent := 0
	w.net.tap = func(from *end, frame []byte) bool {
		if from.other.owner == late {
			sent += valueBytes(frame)
		}
		return false
	}
	has := func() bool { return late.core.Stats().LiveBytes >= largeSlots*largeValue }
	if !w.runUntil(2*largeSlots*perValue, 10*time.Millisecond, has) {
		w.failf("%v has only %d bytes", late, late.core.Stats().LiveBytes)
	}
	w.runFor(3 * perValue)
	if values := sent / largeValue; values != largeSlots {
		w.failf("%d values were sent for %d", values, largeSlots)
	}
}

func TestACatchUpOverANarrowLinkSendsEachValueOnce(t *testing.T) {
	for _, perValue := range []time.Duration{300 * time.Millisecond, 3 * time.Second} {
		story := func(w *world, n []*process) { w.expectEachValueOnce(perValue, n[2]) }
		tellOfANarrowReturn(t, perValue, story)
		tellOfANarrowReturn(t, perValue, story, withoutLanes)
	}
}

// Other traffic keeps the queue full, so that every answer takes longer than a catch-up would wait on a free link.
func TestACatchUpEndsBehindALongQueue(t *testing.T) {
	tellOfANarrowReturn(t, time.Millisecond, func(w *world, n []*process) {
		for _, r := range w.routesWhere(func(r route) bool { return r.to == n[2].machine }) {
			w.net.lag[r] = 1500 * time.Millisecond
		}
		w.expectEachValueOnce(3*time.Second, n[2])
		w.setRoundTrip(time.Millisecond)
	})
}

// When the owner dies, the heir must either send all values at once or fetch them.
func TestATakeoverOverANarrowLinkSendsEachValueOnce(t *testing.T) {
	for _, perValue := range []time.Duration{300 * time.Millisecond, 3 * time.Second} {
		for heir := 1; heir <= 2; heir++ {
			story := func(w *world, n []*process) {
				w.placeAll(n[0], n[heir], n[3-heir])
				n[0].kill(false)
				w.expectEachValueOnce(perValue, n[2])
			}
			tellOfANarrowReturn(t, perValue, story)
			tellOfANarrowReturn(t, perValue, story, withoutLanes)
		}
	}
}

// Whichever of the others dies, the majority needs the narrow link, and catch-ups that are far back in the queue.
func TestSmallWritesGoOnBesideACatchUpThatTheMajorityNeeds(t *testing.T) {
	withAnyShards(t, writeBesideANeededCatchUp)
}

func writeBesideANeededCatchUp(t *testing.T, shards int) {
	for dead := range 2 {
		// An heir behind the narrow link also waits for what it fetches.
		for heir, perValue := range map[int]time.Duration{1: 250 * time.Millisecond, 2: 150 * time.Millisecond} {
			t.Run(fmt.Sprint(dead, heir), func(t *testing.T) {
				tellOfANarrowReturn(t, perValue, func(w *world, n []*process) {
					w.placeAll(n[0], n[heir], n[3-heir])
					w.runFor(300 * time.Millisecond)
					n[dead].kill(false)
					for i := narrowSlots - 1; i >= largeSlots; i-- {
						w.expect(history.OK, w.ask(n[1-dead], w.keys[i], increment))
						w.runFor(50 * time.Millisecond)
					}
				}, withoutLanes, func(p *profile) { p.sharding.shards = []int{shards} })
			})
		}
	}
}

// writeLarge sends values that no one waits for through a node, each under a new key, at four times the pace of a narrow link.
func (w *world) writeLarge(through *process, slot uint16, length time.Duration) {
	for end := w.now + length; w.now < end; w.runFor(250 * time.Millisecond) {
		w.setWithoutWaiting(through, slot, fmt.Sprint("at", w.now))
	}
}

func (w *world) setWithoutWaiting(through *process, slot uint16, name string) {
	w.setSizeWithoutWaiting(through, slot, name, largeValue)
}

func (w *world) setSizeWithoutWaiting(through *process, slot uint16, name string, size int) {
	o := op.Op{Code: op.Set, Value: make([]byte, size)}
	through.submit(&engine.Request{Slot: slot, Kind: engine.Write, Key: append([]byte{engine.UserSpace}, name...), Op: o.Append(nil), Context: func() {}})
}

func TestLargeWritesDoNotPileUpOnANarrowLink(t *testing.T) {
	tellWith(t, 3, 0, func(p *profile) { p.slots = 2; withoutLanes(p) }, func(w *world) {
		w.addKeys(2)
		n := w.running()
		w.placeAll(n...)
		w.runFor(3 * time.Second)
		w.narrow(time.Second, func(r route) bool { return r.to == n[2].machine })
		w.writeLarge(n[0], 0, 8*time.Second)
		if queue := n[0].links[n[2].id].lastArrival - w.now; queue > 3*time.Second {
			w.failf("the link's queue is %v long", queue)
		}
	})
}

// Its peers' frames are large, because they own other slots. So requests that are forwarded to it wait too long.
func TestANodeWhoseLinksAreCloggedGivesUpItsSlots(t *testing.T) {
	tellWith(t, 3, 0, func(p *profile) { p.slots = 3; withoutLanes(p) }, func(w *world) {
		w.addKeys(3)
		n := w.running()
		w.placeAtOnce(placement{{n[0].id, n[1].id, n[2].id}, {n[1].id, n[0].id, n[2].id}, {n[2].id, n[0].id, n[1].id}})
		w.runFor(3 * time.Second)
		w.narrow(2*time.Second, func(r route) bool { return r.to == n[2].machine })
		for i := range 20 {
			for slot := range uint16(2) {
				w.setWithoutWaiting(n[slot], slot, fmt.Sprint(i))
			}
			if w.runFor(250 * time.Millisecond); i >= 4 {
				w.expect(history.OK, w.ask(n[0], w.keys[2], increment))
			}
		}
	})
}

func TestAPathThatHasGrownLongerIsNoBacklog(t *testing.T) {
	const slots = 8
	tellOfOneOwner(t, slots, func(w *world, n []*process) {
		for range 5 { // in steps, so that no link is taken for a silent one
			for r := range w.net.lag {
				w.net.lag[r] += 30 * time.Millisecond
			}
			w.runFor(200 * time.Millisecond)
		}
		w.placeAll(n[1], n[0], n[2])
		if !w.runUntil(15*time.Second, 10*time.Millisecond, func() bool { return owned(n[1]) == slots }) {
			w.failf("%d of %d slots were handed over", owned(n[1]), slots)
		}
		// The owner must serve at this distance. The last reads go through any node, and two such trips may miss their deadline.
		w.runFor(time.Second)
		w.expect(history.OK, w.askOfEach(n[1], w.keys, read)...)
		w.askOfEach(n[2], w.keys, read) // A forwarder may need a third trip to learn the owner, but then no more.
		w.expect(history.OK, w.askOfEach(n[2], w.keys, read)...)
		w.setRoundTrip(2 * time.Millisecond)
	})
}

func tellOfThreeOwners(t *testing.T, story func(w *world, n []*process), more ...func(*profile)) {
	tellOfOwners(t, 3, story, more...)
}

func between(a, b *process) func(route) bool {
	return func(r route) bool { return r == route{a.machine, b.machine} || r == route{b.machine, a.machine} }
}

// cutBetween leaves two nodes only the way through a relay, until the story ends.
func (w *world) cutBetween(a, b *process) {
	routes := w.routesWhere(between(a, b))
	w.repairs = append(w.repairs, w.net.cut(routes))
	w.net.timeOut(routes)
}

func TestACatchUpFromARelayBehindANarrowLinkSendsEachValueOnce(t *testing.T) {
	tellOfANarrowReturn(t, time.Second, func(w *world, n []*process) {
		w.cutBetween(n[0], n[2])
		w.expectEachValueOnce(time.Second, n[2])
	})
}

func TestATunnelOutlastsAFrameThatIsSlowToReachItsRelay(t *testing.T) {
	tellOfThreeOwners(t, func(w *world, n []*process) {
		w.placeAll(n[2], n[1], n[0])
		w.cutBetween(n[0], n[2])
		w.runFor(5 * time.Second)
		w.narrow(400*time.Millisecond, func(r route) bool { return r == route{n[0].machine, n[1].machine} })
		stored := func() bool { return n[2].core.Stats().LiveBytes >= largeValue }
		w.setWithoutWaiting(n[0], 0, "large")
		if !w.runUntil(time.Second, time.Millisecond, func() bool { return !n[2].core.Hears(n[0].id) || stored() }) || !stored() {
			w.failf("the tunnel has ended")
		}
	})
}

func TestANodeWithANarrowUplinkGivesUpItsSlots(t *testing.T) {
	tellWith(t, 3, 1, func(p *profile) { p.slots = 1024; withoutLanes(p) }, func(w *world) {
		w.setRoundTrip(time.Millisecond)
		n := w.running()
		w.placeAll(n...)
		w.runFor(10 * time.Second)
		w.narrow(time.Second, func(r route) bool { return r.from == n[0].machine })
		w.setWithoutWaiting(n[1], 0, "large")
		if w.runFor(900 * time.Millisecond); owned(n[1])+owned(n[2]) < w.profile.slots {
			w.failf("the others own only %d slots", owned(n[1])+owned(n[2]))
		}
		w.awaitOwning(n[0], 0, 1100*time.Millisecond)
	})
}

func TestNoNodeIsPassedOverIfAllLinksAreNarrow(t *testing.T) {
	tellOfThreeOwners(t, func(w *world, n []*process) {
		w.narrow(time.Second, func(route) bool { return true })
		w.setWithoutWaiting(n[0], 0, "large")
		if w.runFor(20 * time.Second); owned(n[0]) != 1 {
			w.failf("it owns %d slots", owned(n[0]))
		}
	}, withoutLanes)
}

func TestTheLastCheckWaitsForASlowFrameOnlyWhileItCanArrive(t *testing.T) {
	tellWith(t, 3, 0, withoutLanes, func(w *world) {
		n := w.running()
		e := n[0].links[n[1].id]
		w.net.byteCost[route{n[0].machine, n[1].machine}] = time.Minute
		w.net.trickle(e, 1)
		clear(w.net.byteCost)
		if w.net.undrained() == nil {
			w.failf("the route counts as mended with a frame under way")
		}
		w.net.close(e)
		w.net.close(e.other)
		w.awaitHealth()
	})
}
