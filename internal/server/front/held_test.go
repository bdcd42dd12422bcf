package front

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/server/front/stats"
)

const beyondTheKernel = 16 * op.MaxValue

func TestValuesThatStalledSubscribersKeepCountOnceEach(t *testing.T) {
	const subscribers = 4
	// A kernel goes on taking a few bytes at times, and a client whose socket has just done so counts as one that reads.
	var stalled atomic.Bool
	r := startRig(t, Config{stallTime: time.Millisecond, write: func(s *poll.Socket, p []byte) (int, bool, error) {
		if stalled.Load() && len(p) > op.MaxValue {
			return takesNothing(s, p)
		}
		return s.Write(p)
	}})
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
	stalled.Store(true)
	time.Sleep(10 * time.Millisecond)

	r.server.SetBufferLimit(heldPart * (beyondTheKernel + op.MaxValue))
	r.await("the one that shares with no other to be closed", func(s stats.Stats) bool { return s.Evicted == 1 && holds(1)(s) })
}

func TestATransactionsStepsCountAtTheirRealSize(t *testing.T) {
	r := startRig(t, Config{})
	r.dial().converse("MULTI -> OK" + strings.Repeat("\nGET k -> QUEUED", op.MaxSteps))
	const twoSlices = 2 * 24
	r.await("the steps to count", func(s stats.Stats) bool { return s.BufferedBytes > op.MaxSteps*twoSlices })
}
