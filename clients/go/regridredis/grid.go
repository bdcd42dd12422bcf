package regridredis

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// grid is what all the connections share that are made from one set of options.
type grid struct {
	settings Settings
	// own are the addresses in the options. Only they are taken to be of one cluster with each other and with Settings.Nodes.
	own       []string
	cluster   bool   // whether a cluster client can be made from the options
	ownDialer dialer // the program's, if it has one
	provider  provider
	timeout   time.Duration

	mu      sync.Mutex
	nodes   map[string]*nodes // by the address that go-redis dials, or "" for the options' own
	entries map[string]string // by the cluster's id
}

// at returns what is known of the cluster at an address. A copy of the options may name another than the original.
func (g *grid) at(addr string) *nodes {
	g.mu.Lock()
	defer g.mu.Unlock()
	var seeds []string
	if len(g.own) == 0 {
		g.own = []string{addr} // which go-redis has filled in
	}
	if slices.Contains(g.own, addr) {
		addr, seeds = "", slices.Concat(g.settings.Nodes, g.own)
	}
	if g.nodes[addr] == nil {
		g.nodes[addr] = newNodes(seeds, !g.settings.NoDiscovery)
	}
	return g.nodes[addr]
}

// entry returns the address at which a cluster was reached first.
func (g *grid) entry(cluster, addr string) string {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.entries[cluster] = cmp.Or(g.entries[cluster], addr)
	return g.entries[cluster]
}

// entryOf returns the one address that a cluster client is shown. It is "" until a node has told which cluster
// it is of, but for the options' own addresses, which stand in for each other.
func (g *grid) entryOf(known *nodes, home string) string {
	const own = "own" // which is no cluster's id
	cluster := known.identity()
	switch {
	case known == g.at(g.own[0]):
		home = g.entry(own, home)
	case cluster == "":
		return ""
	}
	if cluster == "" {
		return home
	}
	return g.entry(cluster, home)
}
