package reach

import (
	"math"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// grid lays a large cluster's nodes out in a square. A node reaches any other through a corner:
// the node in its own row and the other's column, or the other way round. It dials only along its
// row and column, and the nodes with which it shares slots. So whatever the others believe of a
// node, about 60 in a cluster of 1,000 ever dial it. The zero value has every pair in line.
type grid struct {
	ids   []quorum.NodeID
	place map[quorum.NodeID]int
	width int
}

func newGrid(ids []quorum.NodeID) grid {
	g := grid{ids, make(map[quorum.NodeID]int, len(ids)), int(math.Ceil(math.Sqrt(float64(len(ids)))))}
	for i, id := range ids {
		g.place[id] = i
	}
	return g
}

// inLine reports whether two nodes are to have a link of their own.
func (g *grid) inLine(from, to quorum.NodeID) bool {
	a, listed := g.place[from]
	b, alsoListed := g.place[to]
	return !listed || !alsoListed || a/g.width == b/g.width || a%g.width == b%g.width
}

// corner returns a relay between two nodes that are not in line. Even and odd turns give different ones.
//
// In a short last row, a node may have no corner in its own row. Its other one is the same toward a whole row, which may
// hold all of a slot's members. So a further node of the far one's column stands in. The other way round there is only one.
func (g *grid) corner(from, to quorum.NodeID, turn int) quorum.NodeID {
	a, b := g.place[from], g.place[to]
	corners := [2]int{a - a%g.width + b%g.width, b - b%g.width + a%g.width}
	if corners[0] >= len(g.ids) {
		inFullRows := len(g.ids) - len(g.ids)%g.width
		corners = [2]int{corners[1], (b + g.width) % inFullRows}
	}
	if corners[turn%2] >= len(g.ids) || corners[turn%2] == b {
		turn++
	}
	return g.ids[corners[turn%2]]
}
