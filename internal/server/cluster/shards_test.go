package cluster

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
)

func TestOnlyLastingSaturationByManySlotsAsksForShards(t *testing.T) {
	type glance struct {
		behind          time.Duration
		rounds, records int
	}
	const operations, mostly = 60_000, glanceEvery * 9 / 10
	spread := glance{mostly, operations, 0}
	for name, c := range map[string]struct {
		glances []glance
		want    bool
	}{
		"spread writes":       {[]glance{spread, spread}, true},
		"a pipelined rush":    {[]glance{{mostly, operations / 5, 0}, {mostly, operations / 5, 0}}, true},
		"a burst":             {[]glance{spread, {0, operations, 0}, spread}, false},
		"time to spare":       {[]glance{spread, spread, {glanceEvery / 2, operations, 0}}, false},
		"a few hot registers": {[]glance{spread, spread, {mostly, operations / 100, 0}}, false},
		"a bulk load":         {[]glance{spread, spread, {mostly, operations, 5 * operations}}, false},
	} {
		now, behind, stats := time.Unix(1<<30, 0), time.Duration(0), engine.Stats{}
		s, got := strain{at: now}, false
		for _, g := range c.glances {
			now, behind = now.Add(glanceEvery), behind+g.behind
			stats.Operations, stats.Accepts = stats.Operations+operations, stats.Accepts+5*uint64(g.rounds)
			stats.Rounds, stats.Records = stats.Rounds+uint64(g.rounds), stats.Records+int64(g.records)
			got = s.observe(now, 4, Effort{Behind: behind}, stats)
		}
		if got != c.want {
			t.Errorf("%s: %t", name, got)
		}
	}
}

func TestFewCoresAskForShardsOnlyIfTheSocketsLeaveRoom(t *testing.T) {
	const engineTime = glanceEvery * 8 / 10
	for _, c := range []struct {
		cores   int
		sockets time.Duration
		want    bool
	}{{1, 0, false}, {2, glanceEvery / 2, true}, {2, glanceEvery, false}, {3, 2 * glanceEvery, true}} {
		now, effort, stats := time.Unix(1<<30, 0), Effort{}, engine.Stats{}
		s, got := strain{at: now}, false
		for range strainedGlances {
			now, effort.Behind = now.Add(glanceEvery), effort.Behind+engineTime
			effort.Busy += (engineTime + c.sockets) / time.Duration(c.cores)
			stats.Operations, stats.Rounds = stats.Operations+60_000, stats.Rounds+60_000
			got = s.observe(now, c.cores, effort, stats)
		}
		if got != c.want {
			t.Errorf("with %d cores and %v for the sockets: %t", c.cores, c.sockets, got)
		}
	}
}
