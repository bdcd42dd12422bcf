package cluster

import (
	"maps"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/engine"
)

// contactLife is several times the pause between a node's attempts to get its
// entry into the map, each of which renews its contact.
const contactLife = 10 * time.Second

// contact is a node's own word on where it is. It carries an age and no time,
// so that wall clocks play no part.
type contact struct {
	Node clustermap.Node `json:"node"`
	Age  time.Duration   `json:"age,omitempty"`
}

// contacts holds the nodes that the map lacks or has at another address. Nodes need them to
// find each other when the map's own slot has no majority, since the map cannot then be
// changed.
type contacts struct {
	mu    sync.Mutex
	heard map[engine.NodeID]sighting
}

type sighting struct {
	node clustermap.Node
	at   time.Time
}

func (s sighting) stale() bool { return time.Since(s.at) > contactLife }

// note keeps a contact if it is the latest word of its node and adds to m.
func (c *contacts) note(m *clustermap.Map, word contact) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := sighting{word.Node, time.Now().Add(-word.Age)}
	old, known := c.heard[s.node.ID]
	switch {
	case word.Age < 0 || s.stale() || s.node.Validate() != nil:
	case known && old.at.After(s.at):
	case !known && (listed(m, s.node) || len(c.heard) >= clustermap.MaxNodes):
	case c.heard == nil:
		c.heard = map[engine.NodeID]sighting{s.node.ID: s}
	default:
		c.heard[s.node.ID] = s
	}
}

func (c *contacts) find(id engine.NodeID) (clustermap.Node, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s, ok := c.heard[id]
	return s.node, ok && !s.stale()
}

// unlisted returns the contacts that m does not agree with yet: those of nodes
// that it has elsewhere, and those of nodes that it lacks.
func (c *contacts) unlisted(m *clustermap.Map) (moved []contact, joining []clustermap.Node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.heard, func(_ engine.NodeID, s sighting) bool { return s.stale() || listed(m, s.node) })
	for _, s := range c.heard {
		if _, ok := m.Node(s.node.ID); ok {
			moved = append(moved, contact{s.node, time.Since(s.at)})
		} else {
			joining = append(joining, s.node)
		}
	}
	return moved, joining
}

// listed reports whether m has nothing to learn about where n is.
func listed(m *clustermap.Map, n clustermap.Node) bool {
	entry, ok := m.Node(n.ID)
	return m.WasRemoved(n.ID) || ok && entry.PeerAddr == n.PeerAddr && entry.ClientAddr == n.ClientAddr
}
