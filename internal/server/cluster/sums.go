package cluster

import (
	"context"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/wait"
)

const (
	// sumLife is how long a client may take to get from one node's DBSIZE to the next's.
	sumLife = 2 * time.Second
	// sumWait is how far apart a client's commands may arrive, if it asks all nodes at once.
	sumWait, sumPoll = 500 * time.Millisecond, 5 * time.Millisecond
)

// sums is the steward's note of the counts that client ports have given lately. Each lets every node answer
// one DBSIZE at its cluster port with 0, since that may be a term of the same sum.
type sums struct {
	mu     sync.Mutex
	until  time.Time
	opened int
	joined map[engine.NodeID]int
}

// OpenSum implements keyspace.Sums.
func (a *Agent) OpenSum() (counted func()) {
	tell := func(opens bool) {
		if m := a.currentMap(); m != nil && m.ClusterPorts {
			// If the call fails, so does JoinSum.
			go func() { _, _ = callSteward(context.Background(), a, noteSumCall, callTimeout, opens) }()
		}
	}
	tell(true)
	return func() { tell(false) }
}

// JoinSum implements keyspace.Sums.
func (a *Agent) JoinSum(ctx context.Context) bool {
	if !a.Founded() {
		return false
	}
	joined, err := callSteward(ctx, a, joinSumCall, callTimeout, a.self.ID)
	return err == nil && joined
}

func (s *sums) note(_ context.Context, opens bool) (None, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.joined == nil || opens && time.Now().After(s.until) {
		s.opened, s.joined = 0, map[engine.NodeID]int{}
	}
	if opens {
		s.opened++
	}
	s.until = time.Now().Add(sumLife)
	return None{}, nil
}

func (s *sums) join(ctx context.Context, node engine.NodeID) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, sumWait)
	defer cancel()
	for !s.admit(node) {
		if !wait.For(ctx, sumPoll) {
			return false, nil
		}
	}
	return true, nil
}

func (s *sums) admit(node engine.NodeID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Now().After(s.until) || s.joined[node] >= s.opened {
		return false
	}
	s.joined[node]++
	s.until = time.Now().Add(sumLife)
	return true
}
