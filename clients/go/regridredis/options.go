// Package regridredis makes a go-redis client apply every write once on regrid,
// through the failure of any node:
//
//	rdb := regridredis.New(redis.NewClient, &redis.Options{Addr: "127.0.0.1:7400"})
//
// It takes the place of the client's sockets, so it covers pipelines, transactions,
// scripts and the libraries that are built on them. A command is tried until the
// client's ReadTimeout. An error that starts with UNKNOWN then means that it may have
// taken effect, which Registers.Resolve settles, and any other from the server that it has not.
package regridredis

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"slices"
	"strings"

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
	// NoDiscovery keeps to the addresses that the client is given.
	NoDiscovery bool
}

// New makes a client with one of go-redis's constructors. The nodes are those of Settings. It panics where ExactlyOnce does.
func New[C redis.UniversalClient, T Options](construct func(*T) C, options *T, nodes ...string) C {
	return NewWith(construct, options, Settings{Nodes: nodes})
}

// NewWith is New with more settings.
func NewWith[C redis.UniversalClient, T Options](construct func(*T) C, options *T, settings Settings) C {
	client := construct(ExactlyOnceWith(options, settings))
	client.AddHook(ownIDs{})
	return client
}

// ExactlyOnce returns a copy of options, for a library that makes its client itself. A program that sends ONCE needs
// New, since options cannot add an id to the errors of go-redis's pool, or to those of a context or a callback.
// It panics at options for Sentinel or a Unix socket, with which it could not keep its promise.
func ExactlyOnce[T Options](options *T, nodes ...string) *T {
	return ExactlyOnceWith(options, Settings{Nodes: nodes})
}

// ExactlyOnceWith is ExactlyOnce with more settings.
func ExactlyOnceWith[T Options](options *T, settings Settings) *T {
	ours := *options
	switch o := any(&ours).(type) {
	case *redis.Options:
		if o.Network == "unix" || strings.HasPrefix(o.Addr, "/") {
			panic("regridredis: Unix sockets are not supported")
		}
		o.Dialer = newGrid(o, &o.TLSConfig, settings, strings.Fields(o.Addr), false).dialConn
	case *redis.ClusterOptions:
		settings.NoDiscovery = settings.NoDiscovery || o.ClusterSlots != nil // which is how a program maps addresses
		g := newGrid(&redis.Options{
			Dialer: o.Dialer, TLSConfig: o.TLSConfig, ReadTimeout: o.ReadTimeout, CredentialsProvider: o.CredentialsProvider,
			CredentialsProviderContext: o.CredentialsProviderContext, StreamingCredentialsProvider: o.StreamingCredentialsProvider,
		}, &o.TLSConfig, settings, o.Addrs, true)
		o.Dialer, o.CommandMetadata = g.dialConn, keptWhole(o.CommandMetadata)
		if o.ClusterSlots != nil {
			o.ClusterSlots = g.oneNode(o.ClusterSlots)
		}
	case *redis.UniversalOptions:
		if o.MasterName != "" {
			panic("regridredis: Sentinel is not supported, so leave MasterName empty")
		}
		o.Dialer = newGrid(o.Simple(), &o.TLSConfig, settings, o.Addrs, true).dialConn
		o.CommandMetadata = keptWhole(o.CommandMetadata)
	}
	return &ours
}

// newGrid looks at laterTLS for each dial, since go-redis leaves TLS to a Dialer and would send its password in the clear.
func newGrid(o *redis.Options, laterTLS **tls.Config, settings Settings, own []string, cluster bool) *grid {
	g := &grid{
		settings: settings, own: slices.Clone(own), cluster: cluster, dial: o.Dialer, provider: providerOf(o), timeout: defaultTimeout,
		nodes: map[string]*nodes{}, entries: map[string]string{},
	}
	if firstTLS := o.TLSConfig; g.dial == nil {
		g.dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			return redis.NewDialer(&redis.Options{TLSConfig: cmp.Or(firstTLS, *laterTLS)})(ctx, network, addr)
		}
	}
	if o.ReadTimeout > 0 {
		g.timeout = o.ReadTimeout
	}
	return g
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
