package regridredis

import (
	"cmp"
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/session"
)

// grid is what all the connections share that are made from one set of options.
type grid struct {
	settings  Settings
	cluster   bool   // whether a cluster client can be made from the options
	ownDialer dialer // the program's, if it has one
	provider  provider
	timeout   time.Duration

	mu sync.Mutex
	// own are the addresses in the options. Only they are taken to be of one cluster with each other and with Settings.Nodes.
	own []string
	// hubs and mapped are by the address that go-redis dials, or "" for the options' own. mapped has further addresses of that cluster.
	hubs    map[string]*hub
	mapped  map[string][]string
	entries map[string]string // by the cluster's id
}

// hub is what the connections to one cluster share.
type hub struct {
	*session.Hub
	carryover carryover
	isOwn     bool
}

// keyOf needs mu.
func (g *grid) keyOf(addr string) string {
	if len(g.own) == 0 {
		g.own = []string{addr} // which go-redis has filled in
	}
	if slices.Contains(g.own, addr) {
		return ""
	}
	return addr
}

// at returns the hub of the cluster at an address. A copy of the options may name another than the original.
func (g *grid) at(from origin, addr string) (*hub, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	key := g.keyOf(addr)
	if h := g.hubs[key]; h != nil {
		return h, nil
	}
	addrs := append([]string{addr}, g.mapped[key]...)
	if key == "" {
		addrs = slices.Concat(addrs, g.own, g.settings.Nodes)
	}
	config := session.Config{
		Client:   client.Config{Addrs: addrs, RetryFor: g.timeout, NoDiscovery: g.settings.NoDiscovery, NoDatagrams: g.settings.NoDatagrams},
		Provider: g.provider, Linger: time.Nanosecond, // go-redis does not say when the client is closed
	}
	if g.ownDialer == nil {
		config.Client.TLS = from.options.TLSConfig
	} else {
		config.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			return g.dial(context.WithValue(ctx, originKey{}, from), network, addr)
		}
	}
	shared, err := session.NewHub(config)
	if err != nil {
		return nil, err
	}
	g.hubs[key] = &hub{Hub: shared, isOwn: key == ""}
	return g.hubs[key], nil
}

// addAddrs gives the cluster at an address some more.
func (g *grid) addAddrs(addr string, more []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	key := g.keyOf(addr)
	if g.mapped[key] = more; g.hubs[key] != nil {
		g.hubs[key].AddAddrs(more)
	}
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
func (g *grid) entryOf(h *hub, dialled string) string {
	const own = "own" // which is no cluster's id
	cluster := h.Cluster()
	switch {
	case h.isOwn:
		dialled = g.entry(own, dialled)
	case cluster == "":
		return ""
	}
	if cluster == "" {
		return dialled
	}
	return g.entry(cluster, dialled)
}
