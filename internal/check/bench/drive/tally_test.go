//go:build linux

package drive

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestPercentilesAreAtMostOnePercentHigh(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var (
		parts [3]Tally
		all   Tally
		waits []time.Duration
	)
	for i := range 1000 {
		wait := time.Duration(random.Int64N(1<<random.IntN(32))) * time.Microsecond
		parts[i%3].Record(wait)
		waits = append(waits, wait)
	}
	for i := range parts {
		all.Merge(&parts[i])
	}
	slices.Sort(waits)
	for i, want := range waits {
		if got, finite := all.Percentile(float64(i+1) / 10); !finite || got < want || got > want+want/100 {
			t.Fatalf("wait %d of 1000 is %v, and is given as %v", i+1, want, got)
		}
	}
}

func TestFailuresAreInfinitelySlow(t *testing.T) {
	var tally Tally
	if _, finite := tally.Percentile(99); !finite {
		t.Error("an empty tally has an infinite wait")
	}
	for range 99 {
		tally.Record(time.Microsecond)
	}
	tally.Merge(&Tally{Failed: 1})
	for p, want := range map[float64]bool{99: true, 99.1: false, 100: false} {
		if _, finite := tally.Percentile(p); finite != want {
			t.Errorf("with one failure in 100, p%v is finite: %v", p, finite)
		}
	}
}
