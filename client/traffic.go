package client

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// One call in sampleEvery is counted, so that callers seldom share a write.
	sampleEvery = 16
	// An owner is busy if it gets busyRate of this client's calls a second, and
	// busyFactor times its share. The rate bounds the clients that connect to one owner.
	busyRate, busyFactor = 200, 4
	// checkEvery is the number of an owner's samples between two checks of whether it is busy.
	checkEvery = 32
)

// traffic tallies calls by owner, to find those worth a connection of their own
// in a cluster too large to connect to every node.
type traffic struct {
	since   time.Time
	total   atomic.Uint64
	samples []atomic.Uint64
}

func newTraffic(nodes int) *traffic {
	return &traffic{since: time.Now(), samples: make([]atomic.Uint64, nodes)}
}

// count notes a call. Now and then it reports that the owner is busy.
func (t *traffic) count(owner int) bool {
	if t == nil || rand.Uint32()%sampleEvery != 0 {
		return false
	}
	t.total.Add(1)
	return t.samples[owner].Add(1)%checkEvery == 0 && t.busyness(owner) >= 1
}

// busyness is at least 1 for a busy owner.
func (t *traffic) busyness(owner int) float64 {
	byRate := time.Since(t.since).Seconds() * busyRate / sampleEvery
	byShare := busyFactor * float64(t.total.Load()) / float64(len(t.samples))
	return float64(t.samples[owner].Load()) / max(byRate, byShare, 1)
}

// busiest returns the addresses of at most limit busy owners.
func (r *routes) busiest(limit int) []string {
	if r.traffic == nil {
		return nil
	}
	var addrs []string
	busyness := map[string]float64{}
	for i, n := range r.table.Nodes {
		b := r.traffic.busyness(i)
		if r.inUse[i] != nil {
			b *= 2 // so that one near the line does not come and go
		}
		if b >= 1 {
			addrs, busyness[n.Addr] = append(addrs, n.Addr), b
		}
	}
	slices.SortFunc(addrs, func(a, b string) int { return cmp.Compare(busyness[b], busyness[a]) })
	return addrs[:min(len(addrs), limit)]
}
