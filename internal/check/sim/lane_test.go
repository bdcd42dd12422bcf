package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
)

// These stories are of large values that share narrow links with small requests.

func takeoversOf(s engine.Stats) uint64 { return s.Takeovers }

// expectPrompt adds to a counter, which must take no longer than the limit.
func (w *world) expectPrompt(through *process, k *key, limit time.Duration) {
	began := w.now
	if w.expect(history.OK, w.ask(through, k, increment)); w.now-began > limit {
		w.failf("a small write took %v", w.now-began)
	}
}

// The second node also forwards the values, so they pass every kind of link.
func TestLargeWritesHoldUpNoOtherSlotAndUnseatNobody(t *testing.T) {
	tellOfThreeOwners(t, func(w *world, n []*process) {
		w.placeAll(n...)
		w.runFor(3 * time.Second)
		w.narrow(300*time.Millisecond, func(route) bool { return true })
		before := w.sum(takeoversOf)
		for i := range 200 {
			if i%40 == 0 {
				w.setWithoutWaiting(n[1], 0, fmt.Sprint(i))
			}
			w.expectPrompt(n[i%3], w.keys[1], 50*time.Millisecond)
			w.runFor(20 * time.Millisecond)
		}
		if moved, has := w.sum(takeoversOf)-before, n[0].core.Stats().LiveBytes; moved > 0 || has < 5*largeValue {
			w.failf("there were %d takeovers, and %d bytes were written", moved, has)
		}
	})
}

func TestAMemberThatIsFarBehindInASlotStillForwardsToIt(t *testing.T) {
	tellOfThreeOwners(t, func(w *world, n []*process) {
		w.narrow(2*time.Second, between(n[0], n[1]))
		for i := range 40 {
			for slot := range uint16(2) {
				w.setWithoutWaiting(n[slot], slot, fmt.Sprint(i))
			}
			w.expect(history.OK, w.ask(n[1], w.keys[0], increment), w.ask(n[0], w.keys[1], increment))
			w.runFor(250 * time.Millisecond)
		}
	})
}

func TestANodeWhoseLinksAreFullOfValuesServesItsOwnSlots(t *testing.T) {
	tellOfThreeOwners(t, func(w *world, n []*process) {
		w.narrow(2*time.Second, func(r route) bool { return r.to == n[2].machine })
		for i := range 20 {
			for slot := range uint16(2) {
				w.setWithoutWaiting(n[slot], slot, fmt.Sprint(i))
			}
			w.runFor(250 * time.Millisecond)
			w.expectPrompt(n[0], w.keys[2], 200*time.Millisecond)
		}
	})
}

func TestSmallWritesPassValuesThatEachTakeASecond(t *testing.T) {
	for dead := range 2 {
		for heir := 1; heir <= 2; heir++ {
			tellOfANarrowReturn(t, time.Second, func(w *world, n []*process) {
				w.placeAll(n[0], n[heir], n[3-heir])
				w.runFor(300 * time.Millisecond)
				n[dead].kill(false)
				for _, k := range w.keys[largeSlots:] {
					w.expectPrompt(n[1-dead], k, 500*time.Millisecond)
					w.runFor(200 * time.Millisecond)
				}
			})
		}
	}
}

// The first value goes out in one burst, which shows that the link has changed.
func TestALaneFollowsALinkThatNarrows(t *testing.T) {
	tellOfThreeOwners(t, func(w *world, n []*process) {
		for i := range 10 {
			w.setIn(0, fmt.Sprint("wide", i), largeValue)
		}
		w.narrow(100*time.Millisecond, func(route) bool { return true })
		for i := range 8 {
			w.setWithoutWaiting(w.owner(), 0, fmt.Sprint("narrow", i))
			if w.runFor(time.Millisecond); i >= 4 {
				w.expectPrompt(w.owner(), w.keys[1], 30*time.Millisecond)
			}
			w.runFor(5 * time.Second)
		}
	})
}

// Long round trips are what a peer that waits for a CPU has too.
func TestALongWideLinkTakesAValueInOneTrip(t *testing.T) {
	tellOfThreeOwners(t, func(w *world, _ []*process) {
		const trip = 20 * time.Millisecond
		w.setRoundTrip(trip)
		for i := range 10 {
			began := w.now
			if w.setIn(0, fmt.Sprint(i), largeValue); i >= 5 && w.now-began >= 2*trip {
				w.failf("value %d took %v", i, w.now-began)
			}
		}
	})
}

func TestAValueThatTakesLongGoesToAMajorityFirst(t *testing.T) {
	tellWith(t, 5, 0, func(*profile) {}, func(w *world) {
		w.narrow(200*time.Millisecond, func(route) bool { return true })
		w.placeAll(w.running()...)
		w.runFor(3 * time.Second)
		w.setIn(0, "first", largeValue)
		w.runFor(2 * time.Second)
		sent := 0
		w.net.onSend = func(f engine.Frame) { sent += len(f.Data) }
		if w.setIn(0, "second", largeValue); sent/largeValue != 2 {
			w.failf("%d copies had left before the reply", sent/largeValue)
		}
	})
}

// TestMain has each buffer wiped as it goes back to the pool.
func TestLargeValuesSurviveEveryBufferOnTheirWay(t *testing.T) {
	for _, lanes := range []func(*profile){func(*profile) {}, withoutLanes} {
		tellOfThreeOwners(t, func(w *world, n []*process) {
			value := func(i int) []byte { return bytes.Repeat([]byte{byte(1 + i)}, (20+i*i)<<10) }
			const values = 18
			for i := range values {
				if i == values/2 {
					w.cutBetween(n[0], n[1])
					w.runFor(5 * time.Second)
				}
				w.setWithoutWaiting(n[i%3], uint16(i%2), "beside")
				w.doIn(uint16(i/3%3), n[i%3], fmt.Sprint(i), engine.Write, op.Op{Code: op.Set, Value: value(i)})
			}
			w.interrupt(kill, w.machines...)
			w.runFor(5 * time.Second)
			for i := range values {
				if got := w.doIn(uint16(i/3%3), w.running()[i%3], fmt.Sprint(i), engine.Read, op.Op{Code: op.Get, Shape: op.OldValue}); !bytes.Equal(got.Text, value(i)) {
					w.failf("%w: value %d has changed", ErrUnsafe, i)
				}
			}
		}, lanes)
	}
}

// The answer to its batch comes long before.
func TestALargeWriteIsConfirmedOnlyOnceItsPiecesHaveReachedAMajority(t *testing.T) {
	tellOfThreeOwners(t, func(w *world, n []*process) {
		w.narrow(200*time.Millisecond, func(route) bool { return true })
		w.setIn(0, "large", largeValue)
		if max(n[1].core.Stats().LiveBytes, n[2].core.Stats().LiveBytes) < largeValue {
			w.failf("%w: only the owner has a value that was confirmed", ErrUnsafe)
		}
	})
}
