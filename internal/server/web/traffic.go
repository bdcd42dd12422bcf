package web

import (
	"fmt"
	"math"
	"time"

	"github.com/regrid/regrid/internal/server/front/stats"
)

// windowStep makes an open page show the last 10 to 20 seconds.
const windowStep = 10 * time.Second

type sample struct {
	at    time.Time
	stats stats.Stats
}

// window turns counters into recent figures. It is sampled only when the page
// is viewed, so a node that nobody watches does no work for it.
type window struct {
	older, newer sample
}

func windowFrom(start time.Time) window {
	return window{older: sample{at: start}, newer: sample{at: start}}
}

// traffic is what this node's clients saw during Span.
type traffic struct {
	Span    time.Duration
	Clients int
	Rows    []latencyRow
}

type latencyRow struct {
	Kind           string
	PerSecond      float64
	P50, P99, P999 string
}

func (w *window) advance(now sample) traffic {
	if now.at.Sub(w.newer.at) >= windowStep {
		w.older, w.newer = w.newer, now
	}
	span := now.at.Sub(w.older.at)
	return traffic{Span: span.Round(time.Second), Clients: now.stats.Clients, Rows: []latencyRow{
		newLatencyRow("Reads", now.stats.Reads, w.older.stats.Reads, span),
		newLatencyRow("Writes", now.stats.Writes, w.older.stats.Writes, span),
	}}
}

func newLatencyRow(kind string, h, before stats.Histogram, span time.Duration) latencyRow {
	h.Count -= before.Count
	for i := range h.Buckets {
		h.Buckets[i] -= before.Buckets[i]
	}
	return latencyRow{kind, float64(h.Count) / span.Seconds(), quantile(h, 0.5), quantile(h, 0.99), quantile(h, 0.999)}
}

// quantile names the bound of the bucket that q falls in.
func quantile(h stats.Histogram, q float64) string {
	if h.Count == 0 {
		return "–"
	}
	rank, seen := uint64(math.Ceil(q*float64(h.Count))), uint64(0)
	for i, bound := range stats.LatencyBounds {
		seen += h.Buckets[i]
		if seen >= rank {
			return "≤ " + milliseconds(bound)
		}
	}
	return "> " + milliseconds(stats.LatencyBounds[len(stats.LatencyBounds)-1])
}

func milliseconds(d time.Duration) string {
	return fmt.Sprintf("%.1f ms", d.Seconds()*1000)
}
