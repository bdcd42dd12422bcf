//go:build linux

package chaos

import (
	"testing"
	"time"
)

func TestWhatCountsAsStarved(t *testing.T) {
	const ms = time.Millisecond
	sample := func(at, ran, waited time.Duration, stolen float64) cpuTimes {
		return cpuTimes{at, map[int]threadTimes{1: {1, ran, waited}, 2: {1, ran, waited}}, map[int64]float64{0: stolen}}
	}
	before := sample(0, time.Second, time.Second, 1)
	for name, test := range map[string]struct {
		now     cpuTimes
		starved bool
	}{
		"busy":            {sample(sampleEvery, 1240*ms, 1010*ms, 1.01), false},
		"waiting":         {sample(sampleEvery, 1050*ms, 1030*ms, 1), true},
		"stolen":          {sample(sampleEvery, 1050*ms, 1000*ms, 1.1), true},
		"sampled late":    {sample(2*sampleEvery, 1050*ms, 1000*ms, 1), true},
		"without figures": {cpuTimes{at: sampleEvery}, true},
	} {
		if got := test.now.starvedSince(before); got != test.starved {
			t.Errorf("%s: got %t", name, got)
		}
	}
}
