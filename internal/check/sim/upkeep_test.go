package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
)

// New keys come five times as fast as ticks alone would collect them, and their owner dies meanwhile.
func TestCollectionKeepsUpThroughAFailover(t *testing.T) {
	const keys, perSecond, batch = 20_000, 1000, 10
	tell(t, 3, keys, func(w *world) {
		w.profile.withoutID = 1
		set, most := history.Command{Kind: history.Set, Value: 1, TTL: 100 * time.Millisecond}, int64(0)
		for some := range slices.Chunk(w.keys, batch) {
			if some[0] == w.keys[keys/2] {
				w.awaitAnswers()
				w.owner().kill(false)
				w.runFor(time.Second)
			}
			w.askOfEach(w.owner(), some, set)
			w.runFor(batch * time.Second / perSecond)
			for _, p := range w.running() {
				most = max(most, p.core.Stats().Records)
			}
		}
		w.awaitAnswers()
		if most > 5*perSecond {
			t.Errorf("a node held %d records, of which %d were alive", most, perSecond/10)
		}
	})
}
