//go:build linux

package drive

import (
	"testing"
	"time"
)

func TestOnlyABulkTaskOutlastsItsTimeoutWhileOthersAreAnswered(t *testing.T) {
	for _, bulk := range []bool{true, false} {
		l := &loop{cfg: Config{Timeout: 10 * time.Second}, now: 8 * time.Second}
		if bulk {
			l.widest = bulkOps
		}
		refused := &task{second: NewSecond(0, 1)}
		l.pace(time.Millisecond) // Another task is answered.
		if l.now = 15 * time.Second; l.gaveUp(refused) == bulk {
			t.Errorf("after 15 s, in bulk %t, it is given up: %t", bulk, bulk)
		}
		if l.now = 19 * time.Second; bulk && !l.gaveUp(refused) {
			t.Error("it is kept though nothing has been answered for 11 s")
		}
	}
}
