package rebalance

import (
	"slices"

	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// firstMoves is how many slots may be on their way to a node before one has arrived.
const firstMoves = 8

// moves are those under way. A move toward a node that stores nothing never ends, whatever
// the reason. So a node gets more as it takes them, and never the room that others need.
type moves struct {
	list    []move
	intakes map[quorum.NodeID]intake
}

type move struct {
	leader    *paxos.Leader
	newcomers []quorum.NodeID
}

// intake counts the moves toward one node, since there was last nothing to move.
type intake struct{ open, ended int }

// admits reports whether the newcomers can each take one more slot, within a limit for all moves.
func (m *moves) admits(newcomers []quorum.NodeID, limit int) bool {
	return !slices.ContainsFunc(newcomers, func(id quorum.NodeID) bool {
		in := m.intakes[id]
		return in.open >= min(firstMoves+in.ended, limit-len(m.list))
	})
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

func (m *moves) count(newcomers []quorum.NodeID, open, ended int) {
	for _, id := range newcomers {
		m.intakes[id] = intake{m.intakes[id].open + open, m.intakes[id].ended + ended}
	}
}
