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
	"context"
	"slices"
	"strings"

	"github.com/redis/go-redis/v9"

	"github.com/regrid/regrid/internal/session"
)

// Unreadable is the payload of a message which says that its key's state is not known: no node
// has served it for the ReadTimeout, or its subscription was refused. It follows the error,
// which go-redis's Channel drops. Once the key is served again, its state comes.
// For a prefix, one such message has the pattern as its channel.
const Unreadable = session.Unreadable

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
	// NoDatagrams sends every command over TCP, as does a Dialer of the program's own.
	NoDatagrams bool
}

// New makes a client with one of go-redis's constructors. The nodes are those of Settings.
// It panics at options for Sentinel or a Unix socket, with which it could not keep its promise.
// A copy of the client's options connects only if it is passed to New again.
func New[C redis.UniversalClient, T Options](construct func(*T) C, options *T, nodes ...string) C {
	return NewWith(construct, options, Settings{Nodes: nodes})
}

// NewWith is New with more settings.
func NewWith[C redis.UniversalClient, T Options](construct func(*T) C, options *T, settings Settings) C {
	ours := *options
	g := divert(&ours, settings)
	client := construct(&ours)
	client.AddHook(ownIDs{})
	g.adopt(client)
	return client
}

// divert changes options so that their connections are those of a new grid.
//
// It restores go-redis's default retries of a dial. A constructor starts to dial its idle connections before adopt can
// add the hook, so those need another try. No dial through the hook fails, so the settings have no other use.
func divert(options any, settings Settings) (g *grid) {
	switch o := options.(type) {
	case *redis.Options:
		if o.Network == "unix" || strings.HasPrefix(o.Addr, "/") {
			panic("regridredis: Unix sockets are not supported")
		}
		g = newGrid(o, settings, strings.Fields(o.Addr), false)
		o.Dialer = g.dialForClient
		o.DialerRetries, o.DialerRetryTimeout, o.DialerRetryBackoff = 0, 0, nil
	case *redis.ClusterOptions:
		settings.NoDiscovery = settings.NoDiscovery || o.ClusterSlots != nil // which is how a program maps addresses
		g = newGrid(&redis.Options{
			Dialer: o.Dialer, ReadTimeout: o.ReadTimeout, CredentialsProvider: o.CredentialsProvider,
			CredentialsProviderContext: o.CredentialsProviderContext, StreamingCredentialsProvider: o.StreamingCredentialsProvider,
		}, settings, o.Addrs, true)
		o.Dialer, o.CommandMetadata = g.dialForClient, keptWhole(o.CommandMetadata)
		o.DialerRetries, o.DialerRetryTimeout, o.DialerRetryBackoff = 0, 0, nil
		if o.ClusterSlots != nil {
			o.ClusterSlots = g.oneNode(o.ClusterSlots)
		}
	case *redis.UniversalOptions:
		if o.MasterName != "" {
			panic("regridredis: Sentinel is not supported, so leave MasterName empty")
		}
		g = newGrid(o.Simple(), settings, o.Addrs, true)
		o.Dialer, o.CommandMetadata = g.dialForClient, keptWhole(o.CommandMetadata)
		o.DialerRetries, o.DialerRetryTimeout = 0, 0
	}
	return g
}

func newGrid(o *redis.Options, settings Settings, own []string, cluster bool) *grid {
	g := &grid{
		settings: settings, own: slices.Clone(own), cluster: cluster, ownDialer: o.Dialer, provider: providerOf(o), timeout: session.DefaultTimeout,
		hubs: map[string]*hub{}, mapped: map[string][]string{}, entries: map[string]string{},
	}
	if o.ReadTimeout > 0 {
		g.timeout = o.ReadTimeout
	}
	return g
}

// provider gives the present credentials.
type provider = func(context.Context) (username, password string, err error)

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
