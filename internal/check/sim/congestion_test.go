package sim

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
)

// readEvery reads the first key through each of some nodes, again and again.
func (w *world) readEvery(pause, length time.Duration, through ...*process) (attempts []*attempt) {
	for end := w.now + length; w.now < end; w.runFor(pause) {
		for _, p := range through {
			attempts = append(attempts, w.ask(p, w.keys[0], read))
		}
	}
	return attempts
}

// Unpaced, each read costs eight frames, which is four times what the network carries.
func TestASaturatedNetworkMakesLargerFramesAndNoFailover(t *testing.T) {
	tell(t, 5, 1, func(w *world) {
		before := w.sum(takeovers)
		w.net.frameCost = time.Millisecond
		w.expect(history.OK, w.readEvery(2*time.Millisecond, 3*time.Second, w.owner())...)
		if extra := w.sum(takeovers) - before; extra != 0 {
			t.Errorf("%d takeovers", extra)
		}
	})
}

func TestForwardsToACrowdedOwnerShareFrames(t *testing.T) {
	tellWith(t, 13, 1, replicas(3), func(w *world) {
		var strangers []*process
		for _, p := range w.running() {
			if !p.seen[0].held {
				strangers = append(strangers, p)
			}
		}
		w.expect(history.OK, w.readEvery(400*time.Microsecond, 100*time.Millisecond, strangers...)...)
		before := w.totals.Frames
		attempts := w.readEvery(400*time.Microsecond, 100*time.Millisecond, strangers...)
		w.expect(history.OK, attempts...)
		// Each would otherwise cost a forward, a reply and a share of the confirms.
		if frames := w.totals.Frames - before; frames > len(attempts) {
			t.Errorf("%d reads took %d frames", len(attempts), frames)
		}
	})
}

func TestAStallInABareMajorityCostsNoFailover(t *testing.T) {
	tell(t, 5, 1, func(w *world) {
		w.follower().crash()
		w.follower().crash()
		w.runFor(time.Second)
		before, stalled := w.sum(takeovers), w.follower()
		stalled.paused = true
		waiting := w.ask(w.owner(), w.keys[0], increment)
		w.runFor(300 * time.Millisecond)
		stalled.resume()
		w.expect(history.OK, waiting)
		if w.sum(takeovers) != before {
			t.Errorf("%d takeovers", w.sum(takeovers)-before)
		}
	})
}

func TestAPathThatGrowsUnderLoadIsNoQueue(t *testing.T) {
	tell(t, 5, 1, func(w *world) {
		owner := w.owner()
		w.readEvery(2*time.Millisecond, time.Second, owner)
		for r := range w.net.lag {
			w.net.lag[r] = 3 * oneWay
		}
		w.readEvery(2*time.Millisecond, time.Second, owner)
		attempts := w.readEvery(2*time.Millisecond, 4*time.Second, owner)
		w.expect(history.OK, attempts...)
		for _, a := range attempts {
			if took := a.record.Return - a.record.Call; took > 7*oneWay {
				t.Fatalf("a read at %v took %v", a.record.Call, took)
			}
		}
	})
}
