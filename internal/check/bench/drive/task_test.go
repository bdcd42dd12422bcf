//go:build linux

package drive

import (
	"testing"
	"time"
)

func TestOnlyAPreloadsTaskOutlastsItsTimeoutWhileOthersAreAnswered(t *testing.T) {
	for _, stage := range []Stage{Preload, Load, Audit} {
		patient := stage == Preload
		l := &loop{cfg: Config{Timeout: 10 * time.Second}, now: 8 * time.Second}
		if l.phase.Stage = stage; stage != Load {
			l.widest = bulkOps
		}
		refused := &task{second: NewSecond(0, 1), client: new(client)}
		l.pace(time.Millisecond) // Another task is answered.
		if l.now = 15 * time.Second; l.gaveUp(refused) == patient {
			t.Errorf("after 15 s in stage %v, it is given up: %t", stage, patient)
		}
		if l.now = 19 * time.Second; patient && !l.gaveUp(refused) {
			t.Error("it is kept though nothing has been answered for 11 s")
		}
	}
}

func TestImpatientClientsDoNotShortenTheTimeForReadingBack(t *testing.T) {
	for _, stage := range []Stage{Preload, Load, Audit} {
		l := &loop{cfg: Config{Timeout: 300 * time.Millisecond, BulkTimeout: 10 * time.Second}, now: time.Second}
		if l.phase.Stage = stage; l.gaveUp(&task{second: NewSecond(0, 1), client: new(client)}) != (stage == Load) {
			t.Errorf("after a second in stage %v, it is given up: %t", stage, stage != Load)
		}
	}
}
