package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
)

// These stories are of one link that works, but too slowly, while a third node could relay.

func (w *world) expectNoRelay() {
	before := w.sum(relayed)
	if w.runFor(time.Second); w.sum(relayed) != before {
		w.failf("the relay is still used")
	}
}

// The direct link is tried again several times in this story, and is taken for good once it is wide.
func TestANarrowLinkIsGoneRound(t *testing.T) {
	for writers := 1; writers <= 2; writers++ {
		tellOfThreeOwners(t, func(w *world, n []*process) {
			w.narrow(2*time.Second, between(n[0], n[1]))
			for i := range 40 {
				for slot := range uint16(writers) {
					w.setWithoutWaiting(n[slot], slot, fmt.Sprint(i))
				}
				w.expect(history.OK, w.ask(n[1], w.keys[0], increment), w.ask(n[0], w.keys[1], increment))
				w.runFor(250 * time.Millisecond)
			}
			clear(w.net.byteCost)
			w.runFor(time.Minute)
			w.expectNoRelay()
		}, withoutLanes)
	}
}

func TestALinkThatNoRequestCanWaitForIsGoneRound(t *testing.T) {
	tellOfThreeOwners(t, func(w *world, n []*process) {
		for range 150 { // So it is never silent.
			w.net.lag[route{n[1].machine, n[0].machine}] += 10 * time.Millisecond
			w.runFor(10 * time.Millisecond)
		}
		w.runFor(2 * time.Second)
		for range 100 {
			w.expect(history.OK, w.ask(n[1], w.keys[0], increment), w.ask(n[0], w.keys[1], increment))
			w.runFor(250 * time.Millisecond)
		}
		w.setRoundTrip(time.Millisecond)
		w.runFor(time.Minute)
		w.expectNoRelay()
	})
}

// Too few neighbours complain for the owner to be benched. The direct links are tried again several times.
func TestLinksThatLosePacketsAreGoneRound(t *testing.T) {
	for seed := range uint64(6) {
		tellOfOwnersSeeded(t, seed, 5, func(w *world, n []*process) {
			w.expectDetoursRoundLoss([]float64{0.1, 0.3, 0.5}[seed%3], n[0], n[1:3]...)
		})
	}
}

// After a pause, all links seem stuck for a moment.
func TestFalseAlarmsDoNotPutADetourOff(t *testing.T) {
	tellOfOwners(t, 3, func(w *world, n []*process) {
		for i := range 60 {
			n[i%2].paused = true
			w.runFor(300 * time.Millisecond)
			n[i%2].resume()
			w.runFor(710 * time.Millisecond)
		}
		w.awaitOwning(n[0], 1, 20*time.Second)
		w.expectDetoursRoundLoss(0.3, n[0], n[1])
	})
}

func (w *world) expectDetoursRoundLoss(share float64, owner *process, others ...*process) {
	for _, p := range others {
		for _, r := range w.routesWhere(between(owner, p)) {
			w.net.loss[r] = share
		}
	}
	var writes []*attempt
	for i := range 200 {
		writes = append(writes, w.ask(others[i%len(others)], w.keys[0], increment))
		w.runFor(100 * time.Millisecond)
	}
	w.expect(history.OK, writes...)
	clear(w.net.loss)
	w.runFor(time.Minute)
	w.expectNoRelay()
}

func TestADetourEndsWithItsRelay(t *testing.T) {
	tellOfThreeOwners(t, func(w *world, n []*process) {
		w.narrow(2*time.Second, between(n[0], n[1]))
		w.setWithoutWaiting(n[0], 0, "large")
		w.runFor(time.Second)
		if w.sum(relayed) == 0 {
			w.failf("there is no detour")
		}
		n[2].kill(false)
		w.expect(history.OK, w.ask(n[1], w.keys[0], increment), w.ask(n[0], w.keys[1], increment))
	}, withoutLanes)
}
