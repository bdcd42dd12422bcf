package client

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/hangup"
	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/wait"
)

// Relays makes the Relays of one cluster: the one that any of them reaches first. It is safe for concurrent use.
type Relays struct {
	cluster clusterPin

	mu     sync.Mutex
	config Config
}

// Relay is a Client for programs that pass on the commands of others, as `regrid agent` and the go-redis package do.
// It takes commands as words, and gives replies in RESP. It is safe for concurrent use.
type Relay struct {
	client *Client
	// ready is closed once it has routes, or has tried each node for them.
	ready chan struct{}
}

// Login says how a Relay's connections are set up.
type Login struct {
	// Username and Password are empty for no login. A command ends as soon as the nodes refuse them.
	Username, Password string
	// Provider, if set, gives those for each connection instead. A command then waits for it to give better ones.
	Provider func(context.Context) (username, password string, err error)
	RESP3    bool
}

// NewRelays ignores the login in config. If dial is set, it opens the connections, and no datagrams are sent.
func NewRelays(config Config, dial func(ctx context.Context, network, addr string) (net.Conn, error)) (*Relays, error) {
	config = config.withDefaults()
	if err := config.check(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	config.dial, config.NoDatagrams, config.PasswordFunc, config.relays = dial, config.NoDatagrams || dial != nil, nil, true
	return &Relays{config: config}, nil
}

// Cluster returns the cluster's id, or "" until a node has given it.
func (rs *Relays) Cluster() string {
	if id := rs.cluster.id.Load(); id != nil {
		return *id
	}
	return ""
}

// AddAddrs adds to Config.Addrs, for the Relays that are opened from now on.
func (rs *Relays) AddAddrs(addrs []string) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.config.Addrs = joined(rs.config.Addrs, addrs)
}

// AddAddrs adds to Config.Addrs.
func (r *Relay) AddAddrs(addrs []string) {
	c := r.client
	c.installing.Lock()
	defer c.installing.Unlock()
	c.addrs = joined(c.addrs, addrs)
	c.replaceRoutes(c.routes.Load().table)
}

func joined(addrs, more []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(addrs, more))))
}

// Open returns a Relay at once, which starts from the nodes that earlier ones have learned of.
func (rs *Relays) Open(login Login) *Relay {
	rs.mu.Lock()
	config := rs.config
	rs.mu.Unlock()
	config.Username, config.Password, config.credentials, config.resp3 = login.Username, login.Password, login.Provider, login.RESP3
	r := &Relay{client: newClient(config, &rs.cluster), ready: make(chan struct{})}
	go r.start()
	return r
}

// start tries again only while commands come, so that an idle Relay with a bad login costs the nodes nothing.
func (r *Relay) start() {
	c := r.client
	err := c.reach(c.life)
	if err == nil {
		c.startCourier(c.life)
	}
	close(r.ready)
	for failures := 0; err != nil; failures++ {
		if !wait.For(c.life, routing.Doubled(routing.FirstRedial, failures, routing.LastRedial)) {
			return
		}
		if !c.used.Swap(false) {
			continue
		}
		if err = c.reach(c.life); err == nil {
			c.startCourier(c.life)
		}
	}
	if !c.config.NoDiscovery {
		c.keepRoutes()
	}
}

// awaitStart spares the first commands a way round. It does not wait out a node that is silent.
func (r *Relay) awaitStart(ctx context.Context) {
	select {
	case <-r.ready:
		return
	default:
	}
	select {
	case <-r.ready:
	case <-ctx.Done():
	case <-time.After(time.Until(r.client.born.Add(replaceAfter * r.client.config.Silence))):
	}
}

// Welcome reports whether the last node that has judged the login has taken it.
func (r *Relay) Welcome() bool { return r.client.welcomed.Load() && !r.Denied() }

// Denied reports whether that node has refused it. Until one has judged it, it is neither.
func (r *Relay) Denied() bool { return r.client.denied.Load() }

// Withdrawn reports whether it is denied, and has been welcome.
func (r *Relay) Withdrawn() bool { return r.client.welcomed.Load() && r.Denied() }

// Partings rises whenever a node ends a connection, as it does when the password is retired.
func (r *Relay) Partings() uint64 { return r.client.catalogs.partings.Load() }

// IsParting reports whether a node has ended a connection that Partings may have yet to count.
func (r *Relay) IsParting() bool {
	return slices.ContainsFunc(r.client.routes.Load().nodes, func(n *node) bool {
		c := n.shared.Load()
		return c != nil && c.greeted.Load() && c.life.Err() == nil && hangup.Of(c.socket)()
	})
}

// Close ends the commands in progress and closes the connections.
func (r *Relay) Close() { r.client.Close() }
