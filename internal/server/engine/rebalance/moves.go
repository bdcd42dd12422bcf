package rebalance

import (
	"slices"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/server/engine/hub"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

const (
	// firstMoves is how many slots may be on their way to a node before one has arrived, and each that has earns it more.
	firstMoves, movesEarned = 8, 64
	// An owner fills mostNewcomers at a time, beside any whose moves have stood still for hungAfter.
	mostNewcomers, hungAfter = 5, 5 * time.Second
)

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
type intake struct {
	open, ended int
	// changedAt is when one last began or ended.
	changedAt time.Duration
}

// admits reports whether the newcomers can each take one more slot, within a limit for all moves.
func (m *Intakes) admits(newcomers []quorum.NodeID, limit int, now time.Duration) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.open < limit && m.fewAtATime(newcomers, now) && !slices.ContainsFunc(newcomers, func(id quorum.NodeID) bool {
		in := m.toward[id]
		return in.open >= min(firstMoves+movesEarned*in.ended, limit-m.open)
	})
}

// fewAtATime reports whether a move may involve these newcomers. Each step of a batch of moves costs every node in it a waking,
// a frame and a sync, however many slots it has. So an owner fills a few nodes at a time, and not all of them a little.
func (m *Intakes) fewAtATime(newcomers []quorum.NodeID, now time.Duration) bool {
	others := 0
	for id, in := range m.toward {
		if in.open > 0 && now-in.changedAt < hungAfter && !slices.Contains(newcomers, id) {
			others++
		}
	}
	return others == 0 || others+len(newcomers) <= mostNewcomers
}

func (m *Intakes) count(newcomers []quorum.NodeID, open, ended int, now time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.toward == nil {
		m.toward = map[quorum.NodeID]intake{}
	}
	m.open += open
	for _, id := range newcomers {
		m.toward[id] = intake{m.toward[id].open + open, m.toward[id].ended + ended, now}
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

func (m *moves) add(l *paxos.Leader, newcomers []quorum.NodeID, now time.Duration) {
	m.list = append(m.list, move{l, newcomers})
	m.count(newcomers, 1, 0, now)
}

func (m *moves) dropEnded(now time.Duration) {
	m.list = slices.DeleteFunc(m.list, func(one move) bool {
		ended := !one.leader.Moving()
		if ended {
			m.count(one.newcomers, -1, 1, now)
		}
		return ended
	})
}
