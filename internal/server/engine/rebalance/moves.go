package rebalance

import (
	"slices"
	"sync"

	"github.com/regrid/regrid/internal/server/engine/hub"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// firstMoves is how many slots may be on their way to a node before one has arrived.
const firstMoves = 8

// Intakes count a node's moves under way, of all its shards. A move toward a node that stores nothing never ends, whatever
// the reason. So a node gets more as it takes them, and never the room that others need. The zero value has none,
// and it is safe for concurrent use.
type Intakes struct {
	mu     sync.Mutex
	open   int
	toward map[quorum.NodeID]intake
	// moving are the shards with slots to move.
	moving hub.Mask
}

// intake counts the moves toward one node, since there was last nothing to move.
type intake struct{ open, ended int }

// admits reports whether the newcomers can each take one more slot, within a limit for all moves.
func (m *Intakes) admits(newcomers []quorum.NodeID, limit int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.open < limit && !slices.ContainsFunc(newcomers, func(id quorum.NodeID) bool {
		in := m.toward[id]
		return in.open >= min(firstMoves+in.ended, limit-m.open)
	})
}

func (m *Intakes) count(newcomers []quorum.NodeID, open, ended int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.toward == nil {
		m.toward = map[quorum.NodeID]intake{}
	}
	m.open += open
	for _, id := range newcomers {
		m.toward[id] = intake{m.toward[id].open + open, m.toward[id].ended + ended}
	}
}

func (m *Intakes) noteMoving(shard int, moving bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.moving = m.moving.With(shard, moving); m.moving == 0 && m.open == 0 {
		clear(m.toward)
	}
}

// moves are a shard's own.
type moves struct {
	*Intakes
	list []move
}

type move struct {
	leader    *paxos.Leader
	newcomers []quorum.NodeID
}

func (m *moves) add(l *paxos.Leader, newcomers []quorum.NodeID) {
	m.list = append(m.list, move{l, newcomers})
	m.count(newcomers, 1, 0)
}

func (m *moves) dropEnded() {
	m.list = slices.DeleteFunc(m.list, func(one move) bool {
		ended := !one.leader.Moving()
		if ended {
			m.count(one.newcomers, -1, 1)
		}
		return ended
	})
}
