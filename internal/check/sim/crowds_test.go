package sim

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/server/engine"
)

// These stories ask what all the nodes of a large cluster do to the five that hold a hot slot.

const crowdNodes, crowdWidth, crowdMembers = 256, 16, 5

// tellOfCrowd fails if more nodes dial any one than its row, its column and the slot have.
func tellOfCrowd(t *testing.T, story func(w *world, members, strangers []*process)) {
	tellWith(t, crowdNodes, 1, replicas(crowdMembers), func(w *world) {
		w.setRoundTrip(2 * time.Millisecond)
		var members []*process
		for _, p := range w.running() {
			if p.seen[0].held {
				members = append(members, p)
			}
		}
		callers := map[engine.NodeID]map[*machine]bool{}
		w.net.onDial = func(from *process, to engine.NodeID) {
			if callers[to] == nil {
				callers[to] = map[*machine]bool{}
			}
			if callers[to][from.machine] = true; len(callers[to]) > 2*crowdWidth+crowdMembers {
				w.failf("%d nodes have dialled node %d", len(callers[to]), to)
			}
		}
		story(w, members, w.strangers())
	})
}

// pester reads through each node every 100 ms.
func (w *world) pester(length time.Duration, through []*process) []*attempt {
	attempts := w.readEvery(100*time.Millisecond, length, through...)
	w.awaitAnswers()
	return attempts
}

func TestAHotSlotComesBackFromAPowerCutWhileAllNodesAskForIt(t *testing.T) {
	tellOfCrowd(t, func(w *world, members, strangers []*process) {
		for _, p := range members {
			p.powerOff()
		}
		w.pester(2*time.Second, strangers)
		for _, p := range members {
			p.boot()
		}
		w.pester(1500*time.Millisecond, strangers)
		w.expect(history.OK, w.pester(100*time.Millisecond, strangers)...)
	})
}

func TestAnOwnerThatIsCutOffFromAllButItsMembersGetsNoMoreCallers(t *testing.T) {
	tellOfCrowd(t, func(w *world, _, strangers []*process) {
		owner := w.owner()
		w.askThroughAll(read)
		for _, p := range strangers {
			w.block(owner.machine, p.machine)
			w.block(p.machine, owner.machine)
		}
		w.expectWithin(500*time.Millisecond, history.OK, w.pester(time.Second, strangers)...)
	})
}

// Two members are left, and every other node wants the slot. Asking at every heartbeat would
// cost each of them 20 frames a second for each node.
func TestMembersWithoutAMajorityAreLeftAlone(t *testing.T) {
	tellOfCrowd(t, func(w *world, members, strangers []*process) {
		for _, p := range members[2:] {
			p.powerOff()
		}
		w.pester(2*time.Second, strangers)
		frames := 0
		w.net.tap = func(from *end, _ []byte) bool {
			if from.other.owner == members[0] {
				frames++
			}
			return false
		}
		w.expectWithin(200*time.Millisecond, history.Refused, w.pester(time.Second, strangers)...)
		if w.net.tap = nil; frames > 9*crowdNodes/2 {
			t.Errorf("a member got %d frames in a second", frames)
		}
	})
}

// Each read costs a confirm and its answer for each of four members. Brisk heartbeats would
// add four times as many frames.
func TestATrickleOfRequestsInALargeClusterBringsNoFloodOfHeartbeats(t *testing.T) {
	tellWith(t, 70, 1, replicas(crowdMembers), func(w *world) {
		w.setRoundTrip(2 * time.Millisecond)
		framesIn := func(second func()) int {
			before := w.totals.Frames
			second()
			return w.totals.Frames - before
		}
		atRest := framesIn(func() { w.runFor(time.Second) })
		const reads = 20
		if extra := framesIn(func() { w.readEvery(time.Second/reads, time.Second, w.owner()) }) - atRest; extra > 8*reads {
			t.Errorf("%d reads took %d frames", reads, extra)
		}
	})
}
