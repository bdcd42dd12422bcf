package node

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
)

func TestChurnLastsWhileThingsChangeHandsOrANeighbourIsUnfit(t *testing.T) {
	var u churn
	var stats engine.Stats
	now, fitness := time.Unix(1, 0), []engine.Fitness{{ID: 1, Fit: true}, {ID: 2, Fit: true}}
	expect := func(when string, want bool) {
		t.Helper()
		now = now.Add(joinEvery)
		for range 2 { // The second comes too soon for another look.
			if u.underWay(now, func() engine.Stats { return stats }, &fitness) != want {
				t.Fatalf("%s: under way is %t", when, !want)
			}
		}
	}
	expect("at rest", false)
	for name, counter := range map[string]*uint64{"takeover": &stats.Takeovers, "hand-over": &stats.Handovers, "catch-up": &stats.CatchUps, "page": &stats.CaughtUp} {
		*counter++
		expect("after a "+name, true)
		stats.Operations++
		expect("once that is over", false)
	}
	fitness[1].Fit = false
	expect("beside a silent node", true)
}
