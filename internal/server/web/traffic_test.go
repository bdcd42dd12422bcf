package web

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/front/stats"
)

func TestWindowForgetsOldTraffic(t *testing.T) {
	start := time.Unix(0, 0)
	w := windowFrom(start)
	var seen stats.Stats
	seen.Writes.Buckets[len(stats.LatencyBounds)], seen.Writes.Count = 100, 100
	first := w.advance(sample{start.Add(windowStep), seen})
	if want := (latencyRow{"Writes", 10, "> 2097.2 ms", "> 2097.2 ms", "> 2097.2 ms"}); first.Rows[1] != want {
		t.Errorf("got %v, want %v", first.Rows[1], want)
	}

	seen.Writes.Buckets[3], seen.Writes.Buckets[6], seen.Writes.Count = 990, 10, 1100
	second := w.advance(sample{start.Add(2 * windowStep), seen})
	if want := (latencyRow{"Writes", 100, "≤ 0.5 ms", "≤ 0.5 ms", "≤ 4.1 ms"}); second.Rows[1] != want {
		t.Errorf("got %v, want %v", second.Rows[1], want)
	}
	if got := second.Rows[0].P99; got != "–" {
		t.Errorf("with no reads, the p99 is %q", got)
	}
}
