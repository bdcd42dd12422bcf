package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
)

// countEnds lie far enough apart that each has a header of its own.
var countEnds = []time.Duration{10 * time.Second, 40 * time.Second}

// countUntil adds to a count that lasts until a time of day.
func (w *world) countUntil(end time.Duration) error {
	add := op.Op{Code: op.Add, Number: 1, Expiry: op.ExpireAt, Millis: epoch.Add(end).UnixMilli()}
	return w.tryIn(0, w.owner(), fmt.Sprint("count", end), engine.Write, add).Err()
}

// outliveCounts returns at the moment when the owner has removed the last one's record.
func (w *world) outliveCounts() {
	for _, end := range countEnds {
		if err := w.countUntil(end); err != nil {
			w.failf("a first count: %v", err)
		}
		w.runFor(end - time.Second - w.now)
		owner := w.owner()
		held := owner.core.Stats().LiveBytes
		stays := func() bool { return owner.core.Stats().LiveBytes >= held }
		if w.runWhile(20*time.Second, stays); stays() {
			w.failf("the count's record has stayed")
		}
	}
}

// expectCountsEnded steps all clocks back to before the ends.
func (w *world) expectCountsEnded() {
	w.awaitHealth()
	for _, m := range w.machines {
		m.clock.skew = -time.Hour
	}
	w.runFor(5 * time.Second)
	for _, end := range countEnds {
		if err := w.countUntil(end); err == nil {
			w.failf("%w: the count that ended at %v has started again", ErrUnsafe, end)
		} else if !strings.Contains(err.Error(), "may have expired already") {
			w.failf("an ended count: %v", err)
		}
		if err := w.countUntil(end + time.Second); err != nil {
			w.failf("a count with a new end: %v", err)
		}
	}
}

// Only the slot's header knows of the counts by the time of each event.
func TestAnEndedCountStaysEnded(t *testing.T) {
	for name, event := range map[string]func(*world){
		"alone":    func(*world) {},
		"takeover": func(w *world) { w.interrupt(kill, w.owner().machine) },
		"restart":  func(w *world) { w.interrupt(kill, w.machines...) },
		"outage":   func(w *world) { w.interrupt((*machine).powerOff, w.machines...) },
		"move":     func(w *world) { w.replace(func(engine.NodeID) bool { return true }) },
	} {
		t.Run(name, func(t *testing.T) {
			tellWith(t, 6, 0, replicas(3), func(w *world) {
				before := w.owner().core.Stats().Records
				w.outliveCounts()
				if w.runFor(30 * time.Second); w.owner().core.Stats().Records != before {
					w.failf("a record has stayed")
				}
				event(w)
				w.expectCountsEnded()
			})
		})
	}
}

// The owner dies while the header or the tombstone is on its way, and one of the others has missed both.
func TestACountStaysEndedIfItsOwnerDiesWhileRemovingIt(t *testing.T) {
	for delay := time.Duration(0); delay <= 5*oneWay; delay += oneWay / 2 {
		tell(t, 3, 0, func(w *world) {
			away := w.follower().machine
			away.kill(false)
			w.outliveCounts()
			w.runFor(delay)
			owner := w.owner().machine
			owner.kill(false)
			away.boot()
			w.awaitOwner()
			owner.boot()
			w.expectCountsEnded()
		})
	}
}
