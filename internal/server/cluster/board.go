package cluster

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
)

const (
	// pulseLife lets one pulse be missed.
	pulseLife = 3 * scanEvery
	// passOverFor is how long a steward that did not answer is not asked again.
	passOverFor = 3 * time.Second
)

// board holds each node's latest pulse. Only the steward's has any.
type board struct {
	mu     sync.Mutex
	posted map[engine.NodeID]posted
}

type posted struct {
	pulse
	at time.Time
}

func (b *board) post(_ context.Context, p pulse) (None, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.posted == nil {
		b.posted = map[engine.NodeID]posted{}
	}
	delete(b.posted, p.From)
	if !p.empty() && len(b.posted) < clustermap.MaxNodes {
		b.posted[p.From] = posted{p, time.Now()}
	}
	return None{}, nil
}

// pulses returns those that are still fresh, oldest first.
func (b *board) pulses() []posted {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.posted, func(_ engine.NodeID, p posted) bool { return time.Since(p.at) > pulseLife+2*p.Gap })
	return slices.SortedFunc(maps.Values(b.posted), func(x, y posted) int { return x.at.Compare(y.at) })
}

func (b *board) standIns(context.Context, None) (map[engine.NodeID]slotset.Set, error) {
	slots := map[engine.NodeID]slotset.Set{}
	for _, p := range b.pulses() {
		if !p.StandIn.IsZero() {
			slots[p.From] = p.StandIn
		}
	}
	return slots, nil
}

// stewards remembers which candidates for steward have not answered lately.
//
// The steward is the first node on the ring that answers. It is not elected, and
// two at once do no harm, since all it does is gather pulses and joins and swap
// the map. There is one only so that changes are batched and do not undo each other.
type stewards struct {
	mu       sync.Mutex
	failedAt map[engine.NodeID]time.Time
}

// stewardCandidates bounds the nodes that are tried. A slot's members are as many
// and as well spread, so if all are down the map is likely to be too.
const stewardCandidates = 5

func candidates(m *clustermap.Map) []engine.NodeID {
	return m.Layout.Ring[:min(len(m.Layout.Ring), stewardCandidates)]
}

func (s *stewards) passedOver(id engine.NodeID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.failedAt, func(_ engine.NodeID, at time.Time) bool { return time.Since(at) > passOverFor })
	_, failed := s.failedAt[id]
	return failed
}

func (s *stewards) passOver(id engine.NodeID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failedAt == nil {
		s.failedAt = map[engine.NodeID]time.Time{}
	}
	s.failedAt[id] = time.Now()
}

// callSteward calls the steward. With none in reach this node stands in.
func callSteward[In, Out any](ctx context.Context, a *Agent, method peerMethod[In, Out], timeout time.Duration, in In) (Out, error) {
	for _, id := range candidates(a.currentMap()) {
		if a.stewards.passedOver(id) {
			continue
		}
		out, err := method.call(ctx, a, id, timeout, in)
		if !unreachable(err) || errors.Is(err, context.Canceled) {
			return out, err
		}
		a.stewards.passOver(id)
	}
	return method.call(ctx, a, a.self.ID, timeout, in)
}
