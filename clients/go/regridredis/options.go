// Package regridredis makes a go-redis client apply every write once on regrid,
// through the failure of any node:
//
//	rdb := redis.NewClient(regridredis.ExactlyOnce(&redis.Options{Addr: "127.0.0.1:7400"}))
//
// It takes the place of the client's sockets, so it covers pipelines, transactions,
// scripts and the libraries that are built on them. A command is tried until the
// client's ReadTimeout. An error that starts with UNKNOWN then means that it may have
// taken effect, which Registers.Resolve settles, and any other from the server that it has not.
package regridredis

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"
)

type dialer = func(ctx context.Context, network, addr string) (net.Conn, error)

// Options are those of a plain, cluster or universal client.
type Options interface {
	redis.Options | redis.ClusterOptions | redis.UniversalOptions
}

// Settings are those that go-redis has no option for.
type Settings struct {
	// Nodes are more addresses, for when the client's own are down from the start.
	Nodes []string
	// NoDiscovery keeps to the addresses that the client is given, or that go-redis itself dials.
	NoDiscovery bool
}

// ExactlyOnce returns a copy of options, for one client. The nodes are those of Settings.
func ExactlyOnce[T Options](options *T, nodes ...string) *T {
	return ExactlyOnceWith(options, Settings{Nodes: nodes})
}

// ExactlyOnceWith is ExactlyOnce with more settings.
func ExactlyOnceWith[T Options](options *T, settings Settings) *T {
	ours := *options
	switch o := any(&ours).(type) {
	case *redis.Options:
		o.Dialer = divert(o, settings)
	case *redis.ClusterOptions:
		settings.Nodes = slices.Concat(settings.Nodes, o.Addrs)
		settings.NoDiscovery = settings.NoDiscovery || o.ClusterSlots != nil // which is how a program maps addresses
		o.Dialer = divert(&redis.Options{
			Dialer: o.Dialer, TLSConfig: o.TLSConfig, ReadTimeout: o.ReadTimeout, CredentialsProvider: o.CredentialsProvider,
			CredentialsProviderContext: o.CredentialsProviderContext, StreamingCredentialsProvider: o.StreamingCredentialsProvider,
		}, settings)
	case *redis.UniversalOptions:
		settings.Nodes = slices.Concat(settings.Nodes, o.Addrs)
		o.Dialer = divert(o.Simple(), settings)
	}
	return &ours
}

// grid is what all the connections of one client share.
type grid struct {
	nodes    *nodes
	dial     dialer
	provider provider
	timeout  time.Duration
}

func divert(o *redis.Options, settings Settings) dialer {
	g := &grid{nodes: newNodes(settings.Nodes, !settings.NoDiscovery), dial: o.Dialer, provider: providerOf(o), timeout: defaultTimeout}
	if g.dial == nil {
		g.dial = redis.NewDialer(&redis.Options{TLSConfig: o.TLSConfig})
	}
	if o.ReadTimeout > 0 {
		g.timeout = o.ReadTimeout
	}
	return func(ctx context.Context, _, addr string) (net.Conn, error) { return dialGrid(ctx, addr, g) }
}

// providerOf chooses as go-redis does. A streaming provider sends its own AUTH.
func providerOf(o *redis.Options) provider {
	switch plain := o.CredentialsProvider; {
	case o.StreamingCredentialsProvider != nil:
		return nil
	case o.CredentialsProviderContext != nil || plain == nil:
		return o.CredentialsProviderContext
	default:
		return func(context.Context) (username, password string, err error) {
			username, password = plain()
			return username, password, nil
		}
	}
}
