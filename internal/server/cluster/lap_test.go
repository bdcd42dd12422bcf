package cluster

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/slotset"
)

// The bounds are over ten standard deviations from the mean, so no draw fails.
func TestAnOutageDoesNotSwampTheSteward(t *testing.T) {
	const nodes, seconds = 2000, 60
	lap, start := nodes*lapPerNode, time.Now()
	var calls [seconds]int
	for range nodes {
		var turns turns
		last := 0
		for second := range seconds {
			if turns.take(start.Add(time.Duration(second)*time.Second), lap) {
				calls[second]++
				last = second
			}
			if time.Duration(second-last)*time.Second > lap {
				t.Fatalf("a node has had no turn from second %d to %d", last, second)
			}
		}
	}
	for second, n := range calls {
		if n > 300 {
			t.Errorf("%d of %d nodes called in second %d", n, nodes, second)
		}
	}
}

func TestASmallClusterWaitsForNoTurn(t *testing.T) {
	var turns turns
	now := time.Now()
	for _, pause := range []time.Duration{0, 0, glanceEvery, time.Hour, 0} {
		now = now.Add(pause)
		if !turns.take(now, 50*lapPerNode) {
			t.Errorf("no turn after a pause of %v", pause)
		}
	}
}

func TestAPulseLastsUntilItsSendersNextTurn(t *testing.T) {
	var b board
	var slots slotset.Set
	slots.Add(1)
	for _, p := range []pulse{{From: 1, StandIn: slots}, {From: 2, StandIn: slots, Gap: 20 * time.Second}} {
		_, err := b.post(t.Context(), p)
		must(t, err)
		b.posted[p.From] = posted{p, time.Now().Add(-30 * time.Second)}
	}
	if fresh := b.pulses(); len(fresh) != 1 || fresh[0].From != 2 {
		t.Errorf("after 30 s the board has %v", fresh)
	}
}
