//go:build linux

package drive

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"
)

func TestOtherWorkersTakeTheArrivalsOfOneThatStalls(t *testing.T) {
	const rate, turn = 100_000, 100 * time.Microsecond
	var next atomic.Int64
	workers := []arrivals{{&next, rand.New(rand.NewPCG(1, 0))}, {&next, rand.New(rand.NewPCG(1, 1))}}
	for _, start := range []time.Duration{time.Hour, time.Hour + 2*time.Second} {
		phase := Phase{Start: start, Length: time.Second, Rate: rate}
		taken, last := 0, start
		for now := start - time.Millisecond; now < start+phase.Length+time.Millisecond; now += turn {
			worker := workers[int(now/turn)%2]
			if now > start+phase.Length/2 {
				worker = workers[0]
			}
			var due [64]time.Duration
			for _, at := range due[:worker.take(&phase, now, due[:])] {
				if at < last || at > now || now-at > turn || at >= start+phase.Length {
					t.Fatalf("at %v, one that was due at %v followed %v", now, at, last)
				}
				taken, last = taken+1, at
			}
		}
		if math.Abs(float64(taken-rate)) > 4*math.Sqrt(rate) || workers[1].frontier(&phase) != start+phase.Length {
			t.Errorf("%d arrivals, up to %v", taken, workers[1].frontier(&phase)-start)
		}
	}
}
