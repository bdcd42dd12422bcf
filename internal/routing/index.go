package routing

import (
	"slices"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/keyslot"
)

// Index is a Table with what a Sender looks up in it. It never changes, so any number of clients may share one.
type Index struct {
	*Table
	// Roster changes when a node comes, goes or gets another address.
	Roster datagram.Name
	runOf  [keyslot.Count]uint16
	// choices has Table.Choices for each run.
	choices [][]int
	// named has the nodes that each name in a hint stands for.
	named map[datagram.Name][]int
	all   []int
}

// NewIndex takes a table that has runs.
func NewIndex(t *Table) *Index {
	x := &Index{Table: t, named: map[datagram.Name][]int{}}
	for i, run := range t.Runs {
		x.choices = append(x.choices, slices.Collect(t.Choices(run)))
		for slot := run.First; slot <= run.Last; slot++ {
			x.runOf[slot] = uint16(i)
		}
	}
	for i, n := range t.Nodes {
		x.all = append(x.all, i)
		x.Roster += datagram.NodeName(n.Addr)
		for _, name := range []datagram.Name{datagram.NodeName(n.Addr), datagram.ZoneName(n.Zone)} {
			x.named[name] = append(x.named[name], i)
		}
	}
	return x
}

// Members returns a slot's nodes, in the order of Table.Choices. The caller must not change the slice.
func (x *Index) Members(slot uint16) []int { return x.choices[x.runOf[slot]] }

// Among up to fewNodes, most nodes have links to each other.
const fewNodes = 16

// Sparse reports whether a call that goes to no member of its slot costs far more than one that does. The node must open
// paths to the members and keep them up. If clients took that way whenever members are slow, it would keep them slow.
func (x *Index) Sparse() bool { return len(x.Nodes) > fewNodes }

// RunOf returns the one that has a slot.
func (x *Index) RunOf(slot uint16) *Run { return &x.Runs[x.runOf[slot]] }

// PlaceOf counts the nodes that have an address, and returns the last of them.
func (x *Index) PlaceOf(addr string) (place, count int) {
	for _, i := range x.named[datagram.NodeName(addr)] {
		if x.Nodes[i].Addr == addr {
			place, count = i, count+1
		}
	}
	return place, count
}
