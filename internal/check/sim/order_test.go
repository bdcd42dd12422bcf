package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
)

func (w *world) clientOf(p *process) *client {
	c := &client{world: w}
	w.clients = append(w.clients, c)
	c.connect(p)
	return c
}

// expectUnseen is for a read and the write that was sent after it, on a counter that stood at 1.
func (w *world) expectUnseen(first *attempt) {
	w.awaitAnswers()
	if first.record.Outcome == history.OK && first.record.Seen != 1 {
		w.failf("%w: the read has seen the write that was sent after it: %v", ErrUnsafe, first.record)
	}
}

// The write reaches only its owner's disk. The next owner knows nothing of it, takes the read,
// has no room for the write, and dies before its takeover is chosen. The third finds the write.
func TestAResentReadDoesNotSeeALaterWriteThatWasGivenUp(t *testing.T) {
	adjust := func(p *profile) { p.replicas, p.limits.Waiting = 3, 1 }
	tellWith(t, 4, 1, adjust, func(w *world) {
		former, k := w.owner(), w.keys[0]
		forwarder := w.find(func(p *process) bool { return p.core.Stats().HeldSlots == 0 })
		w.expect(history.OK, w.ask(forwarder, k, increment))
		c, muted := w.clientOf(forwarder), []*process{forwarder}
		w.net.tap = func(from *end, _ []byte) (lost bool) {
			if from.owner == former {
				return slices.Contains(muted, from.other.owner)
			}
			return from.owner.core.Stats().OwnedSlots > 0 && from.other.owner != forwarder
		}
		first := c.send(c.newOperation(k, read), false)
		w.runFor(3 * oneWay)
		muted = w.running()
		second := c.send(c.newOperation(k, increment), false)
		w.runFor(2 * oneWay)
		former.kill(false)

		w.runWhile(time.Second, func() bool { return second.pending > 0 })
		if second.record.Outcome != history.Unknown || first.pending == 0 {
			w.failf("the story has gone astray: %v, %v", first.record, second.record)
		}
		w.owner().kill(false)
		w.net.tap = nil
		former.boot()
		w.expectUnseen(first)
	})
}
