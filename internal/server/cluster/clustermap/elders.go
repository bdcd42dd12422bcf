package clustermap

import (
	"slices"

	"github.com/regrid/regrid/internal/server/engine"
)

// maxElders bounds the restarts that a power cut writes into the map.
const maxElders = 8

// Seniority returns the first few nodes, in the order in which they last began to serve.
func (c *Contents) Seniority() []engine.NodeID { return c.seniority(nil) }

// Demote puts nodes last in Seniority.
func (d *Editor) Demote(ids ...engine.NodeID) { d.Elders = d.seniority(ids) }

func (c *Contents) seniority(last []engine.NodeID) []engine.NodeID {
	var all, order []engine.NodeID
	for _, n := range c.Nodes {
		all = append(all, n.ID)
	}
	first := slices.DeleteFunc(slices.Concat(c.Elders, all), func(id engine.NodeID) bool { return slices.Contains(last, id) })
	for _, id := range append(first, last...) {
		if len(order) < maxElders && slices.Contains(all, id) && !slices.Contains(order, id) {
			order = append(order, id)
		}
	}
	return order
}
