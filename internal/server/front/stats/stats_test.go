package stats

import (
	"testing"

	"github.com/regrid/regrid/internal/server/engine"
)

func TestLatencyBuckets(t *testing.T) {
	for i, bound := range LatencyBounds {
		var c Counters
		c.Observe(engine.Read, bound, 1)
		c.Observe(engine.Read, bound+1, 1)
		if c.reads.Buckets[i] != 1 || c.reads.Buckets[i+1] != 1 {
			t.Errorf("around %v: %v", bound, c.reads.Buckets)
		}
	}
}
