package node

import (
	"runtime/debug"
	"testing"
	"time"
)

var ballast []byte

func TestWorkersWaitForGarbageButNotForWhatIsLive(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // as when the runtime has given up
	debug.FreeOSMemory()
	atRest := runtimeBytes()
	size := 2*atRest + 64<<20
	c := collector{started: time.Now()}
	c.most.Store(atRest + size/2)
	waits := func() int64 {
		before := runtimeGauge("/gc/cycles/forced:gc-cycles")
		for range 3 {
			c.await(time.Now().Add(weighEvery))
		}
		return runtimeGauge("/gc/cycles/forced:gc-cycles") - before
	}
	if n := waits(); n != 0 {
		t.Errorf("%d waits with room to spare", n)
	}
	for range 2 {
		ballast = make([]byte, size)
		ballast = nil
		if n, held := waits(), runtimeBytes(); n != 1 || held > c.most.Load() {
			t.Errorf("%d waits for garbage leave %d bytes of %d", n, held, c.most.Load())
		}
		ballast = make([]byte, size)
		if n := waits(); n != 1 {
			t.Errorf("%d waits for what is live", n)
		}
		ballast = nil
		debug.FreeOSMemory()
		waits()
	}
}
