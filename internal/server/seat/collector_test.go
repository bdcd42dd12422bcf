package seat

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

// It would hang, were a version of Go to count pauses or cycles otherwise.
func TestMarkingIsSeenAndEnds(t *testing.T) {
	// Marking must take long enough for the looks to settle.
	var live *[2]any
	for range 1 << 20 {
		live = &[2]any{live}
	}
	var c collector
	var seen atomic.Bool
	var collecting sync.WaitGroup
	collecting.Go(func() {
		for !seen.Load() {
			runtime.GC()
		}
	})
	for !c.marking() {
		runtime.Gosched()
	}
	seen.Store(true)
	collecting.Wait()
	runtime.KeepAlive(live)
	runtime.GC()
	if c.marking() {
		t.Error("still marking after the last cycle")
	}
}
