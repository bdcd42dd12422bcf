package sim

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
)

func withoutIDs(p *profile) { p.withoutID = 1 }

// The owner fails at every stage of three pipelined writes, and in every way.
func TestForwardedWritesWithoutIDsRideOutAFailover(t *testing.T) {

	for _, fail := range []func(*machine){kill, (*machine).powerOff, (*machine).pause} {
		for after := time.Duration(0); after < 6*oneWay; after += oneWay / 2 {
			tellWith(t, 3, 1, withoutIDs, func(w *world) {
				k, owner, c := w.keys[0], w.owner(), &client{world: w}
				c.connect(w.follower())
				var attempts []*attempt
				w.after(after, func() { fail(owner.machine) })
				for range 3 {
					attempts = append(attempts, c.send(c.newOperation(k, increment), false))
					w.runFor(oneWay / 2)
				}
				w.awaitAnswers()
				for i, a := range attempts {
					if a.number != 0 || a.record.Outcome != history.OK || a.record.Seen != int64(i+1) {
						w.failf("%w: write %d, with a fault after %v: %v", ErrUnsafe, i+1, after, a.record)
					}
				}
				w.runFor(time.Second)
			})
		}
	}
}
