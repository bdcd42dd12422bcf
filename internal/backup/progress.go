package backup

import (
	"fmt"
	"io"
	"sync"
	"time"
)

// Progress is told how far a phase has come. total is zero if it is not known.
// It may be called for every register, from any goroutine.
type Progress func(phase string, done, total int64)

// Report returns a Progress that writes a line to w at most once an interval.
func Report(w io.Writer, interval time.Duration) Progress {
	var mu sync.Mutex
	last := time.Now()
	return func(phase string, done, total int64) {
		if !mu.TryLock() {
			return
		}
		defer mu.Unlock()
		if time.Since(last) < interval {
			return
		}
		last = time.Now()
		if total > 0 {
			fmt.Fprintf(w, "%s: %d of %d (%d%%)\n", phase, done, total, 100*done/total)
		} else {
			fmt.Fprintf(w, "%s: %d\n", phase, done)
		}
	}
}
