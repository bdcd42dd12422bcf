package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/paxos/msg"
)

// Members whose disks are stalled are heard, but can promise nothing.
func TestANodeRefusesAtOnceWhileAMajoritysDisksAreStalled(t *testing.T) {
	for sound := range 3 {
		tell(t, 3, 1, func(w *world) {
			stall := func(by int) {
				for i, m := range w.machines {
					if i != sound {
						m.stalls += by
					}
				}
			}
			via := w.machines[sound].process
			stall(1)
			for range 8 {
				w.ask(via, w.keys[0], increment)
				w.runFor(time.Second)
			}
			w.expectWithin(time.Millisecond, history.Refused, w.ask(via, w.keys[0], increment))
			stall(-1)
			w.runFor(3 * time.Second)
			w.expect(history.OK, w.ask(via, w.keys[0], increment))
		})
	}
}

// The others promise to the new owner at once, and then turn each other away for as long as they hear it.
func TestADiskThatStallsAsItIsGivenASlotCausesNoError(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		tell(t, nodes, 1, func(w *world) {
			n := w.running()
			w.placeAll(n...)
			w.runFor(3 * time.Second)
			n[1].stalls++
			w.placeAll(slices.Concat(n[1:], n[:1])...)
			w.runUntil(time.Second, time.Millisecond, func() bool { return !n[0].seen[0].serving })
			for range 10 {
				w.expectWithin(500*time.Millisecond, history.OK, w.ask(n[2], w.keys[0], increment))
				w.runFor(200 * time.Millisecond)
			}
			n[1].stalls--
		})
	}
}

// The members are in touch only with a hub, which relays nothing, and whose commits take 400 ms.
func TestASlowDiskStillWinsIfNoOtherMemberCan(t *testing.T) {
	tell(t, 5, 1, func(w *world) {
		owner, hub := w.owner(), w.follower()
		w.cut(w.routesWhere(func(r route) bool { return r.from != hub.machine && r.to != hub.machine }))
		w.lose(hub, ofKind(msg.KindRelayed))
		owner.kill(false)
		for range 20 {
			hub.stalls++
			w.runUntil(time.Second, time.Millisecond, func() bool { return hub.commit != nil })
			w.runFor(400 * time.Millisecond)
			hub.stalls--
			commit := hub.commit
			w.runUntil(time.Second, 10*time.Microsecond, func() bool { return hub.commit != commit })
		}
		if !hub.seen[0].serving {
			t.Error("the hub does not serve")
		}
	})
}

// A new owner has had no answer from it, which says nothing against its vote.
func TestAMemberWhoseDiskStallsThroughATakeoverIsNotReportedAsUntrusted(t *testing.T) {
	tell(t, 5, 1, func(w *world) {
		slow, rebooted := w.follower(), w.owner().machine
		slow.stalls++
		rebooted.powerOff()
		w.awaitOwner()
		rebooted.boot()
		rebooted.stalls++
		w.runFor(100 * time.Millisecond)
		untrusted := map[engine.NodeID]bool{}
		w.owner().core.Report(func(r *engine.SlotReport) {
			for _, m := range r.Members {
				untrusted[m.ID] = !m.Trusted && !m.Awaited
			}
		})
		if len(untrusted) != 5 || untrusted[slow.id] || !untrusted[rebooted.id] {
			w.failf("%v is slow and %v has rebooted, and the untrusted are %v", slow, rebooted, untrusted)
		}
		slow.stalls--
		rebooted.stalls--
	})
}
