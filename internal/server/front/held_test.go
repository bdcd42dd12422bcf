package front

import (
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/front/stats"
)

const beyondTheKernel = 16 * op.MaxValue

func TestValuesThatStalledSubscribersKeepCountOnceEach(t *testing.T) {
	const subscribers = 4
	r := startRig(t, Config{stallTime: time.Millisecond})
	w := watch(r, 1, strings.Repeat("x", beyondTheKernel))
	stall := func() {
		sent := r.server.Stats().Messages
		r.dial().sendRaw("SUBSCRIBE k\r\n")
		r.await("the message", func(s stats.Stats) bool { return s.Messages > sent })
	}
	holds := func(values int64) func(stats.Stats) bool {
		return func(s stats.Stats) bool { return s.BufferedBytes/beyondTheKernel == values }
	}
	for range subscribers {
		stall()
	}
	r.await("one value to count", holds(1))
	w.set(2, strings.Repeat("y", beyondTheKernel))
	r.dial().do("REG.WAIT k 1 3600000") // so the node has it
	stall()
	r.await("two values to count", holds(2))

	// Of six clients, one with a quarter of a value is then within its share. Otherwise any visit could rightly close it first.
	r.server.SetBufferLimit(heldPart * beyondTheKernel * 7 / 4)
	r.await("the one that shares with no other to be closed", func(s stats.Stats) bool { return s.Evicted == 1 && holds(1)(s) })
}

func TestATransactionsStepsCountAtTheirRealSize(t *testing.T) {
	r := startRig(t, Config{})
	r.dial().converse("MULTI -> OK" + strings.Repeat("\nGET k -> QUEUED", op.MaxSteps))
	const twoSlices = 2 * 24
	r.await("the steps to count", func(s stats.Stats) bool { return s.BufferedBytes > op.MaxSteps*twoSlices })
}
