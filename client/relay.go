package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/hangup"
	"github.com/regrid/regrid/internal/relay"
	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/wait"
)

// relayCluster implements relay.Cluster.
type relayCluster struct {
	cluster clusterPin

	mu     sync.Mutex
	config Config
}

// relayClient implements relay.Relay.
type relayClient struct {
	client *Client
	// ready is closed once it has routes, or has tried each node for them. It is nil if the client had them from the start.
	ready chan struct{}
}

// ForAgent is for regrid's own agent and go-redis package, and may change with any release.
// It ignores the login in config. If dial is set, it opens the connections, and no datagrams are sent.
func ForAgent(config Config, dial relay.Dial) (relay.Cluster, error) {
	config = config.withDefaults()
	if err := config.check(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	config.dial, config.NoDatagrams, config.PasswordFunc, config.relays = dial, config.NoDatagrams || dial != nil, nil, true
	return &relayCluster{config: config}, nil
}

func (rs *relayCluster) ID() string {
	if id := rs.cluster.id.Load(); id != nil {
		return *id
	}
	return ""
}

func (rs *relayCluster) AddAddrs(addrs []string) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.config.Addrs = joined(rs.config.Addrs, addrs)
}

func (r *relayClient) AddAddrs(addrs []string) {
	c := r.client
	c.installing.Lock()
	defer c.installing.Unlock()
	c.addrs = joined(c.addrs, addrs)
	c.replaceRoutes(c.routes.Load().table)
}

func joined(addrs, more []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(addrs, more))))
}

func (rs *relayCluster) Open(login relay.Login) relay.Relay {
	rs.mu.Lock()
	config := rs.config
	rs.mu.Unlock()
	config.Username, config.Password, config.credentials, config.resp3 = login.Username, login.Password, login.Provider, login.RESP3
	r := &relayClient{client: newClient(config, &rs.cluster), ready: make(chan struct{})}
	go r.start()
	return r
}

// start tries again only while commands come, so that an idle Relay with a bad login costs the nodes nothing.
func (r *relayClient) start() {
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
func (r *relayClient) awaitStart(ctx context.Context) {
	if r.ready == nil {
		return
	}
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

func (r *relayClient) Welcome() bool { return r.client.welcomed.Load() && !r.Denied() }

func (r *relayClient) Denied() bool { return r.client.denials.Load() > 0 }

func (r *relayClient) Withdrawn() bool { return r.client.welcomed.Load() && r.Denied() }

func (r *relayClient) Partings() uint64 { return r.client.catalogs.partings.Load() }

func (r *relayClient) IsParting() bool {
	return slices.ContainsFunc(r.client.routes.Load().nodes, func(n *node) bool {
		c := n.shared.Load()
		return c != nil && c.greeted.Load() && c.life.Err() == nil && hangup.Of(c.socket)()
	})
}

func (r *relayClient) Close() { r.client.Close() }
