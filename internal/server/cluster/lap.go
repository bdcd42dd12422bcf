package cluster

import (
	"math/rand/v2"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
)

// lapPerNode keeps the calls between one node and all the others to 100 a second.
const lapPerNode = 10 * time.Millisecond

// lap is the period over which one call from each node, or to each, is spread. In an outage many
// nodes have the same report at once. If each repeated it at a fixed rate, they would swamp
// the steward and the seeds of a large cluster, which also have slots to serve.
func lap(m *clustermap.Map) time.Duration { return lapPerNode * time.Duration(len(m.Nodes)) }

// turns gives a node one call in each lap. It does no I/O. A lap of up to glanceEvery,
// as in a small cluster, delays nothing.
type turns struct{ asked, next time.Time }

// take reports whether the node may call now. Its first turn, and the first after it has stopped
// asking, comes at a random point of the lap, so that nodes with the same news do not call together.
func (t *turns) take(now time.Time, lap time.Duration) bool {
	if now.Sub(t.asked) > 2*restingPoll {
		t.next = now.Add(rand.N(lap) - glanceEvery)
	}
	t.asked = now
	if now.Before(t.next) {
		return false
	}
	t.next = now.Add(lap - glanceEvery)
	return true
}
