package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
)

func withoutIDs(p *profile) { p.withoutID = 1 }

// The owner fails in every way, at every stage of three pipelined writes. One of the two
// forwarders becomes its successor.
func TestForwardedWritesWithoutIDsRideOutAFailover(t *testing.T) {
	for _, fail := range []func(*machine){kill, (*machine).powerOff, (*machine).pause} {
		for after := time.Duration(0); after < 6*oneWay; after += oneWay / 2 {
			for forwarder := range 2 {
				tellWith(t, 3, 1, withoutIDs, func(w *world) {
					owner := w.owner()
					w.after(after, func() { fail(owner.machine) })
					w.addThrice(slices.DeleteFunc(w.running(), func(p *process) bool { return p == owner })[forwarder])
					w.runFor(time.Second)
				})
			}
		}
	}
}

func (w *world) addThrice(to *process) {
	c := &client{world: w}
	c.connect(to)
	var attempts []*attempt
	for range 3 {
		attempts = append(attempts, c.send(c.newOperation(w.keys[0], increment), false))
		w.runFor(oneWay / 2)
	}
	w.awaitAnswers()
	for i, a := range attempts {
		if a.number != 0 || a.record.Outcome != history.OK || a.record.Seen != int64(i+1) {
			w.failf("%w: write %d: %v", ErrUnsafe, i+1, a.record)
		}
	}
}
