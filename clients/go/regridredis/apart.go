package regridredis

import (
	"context"
	"net"
	"sync"

	"github.com/redis/go-redis/v9"
)

// apartConnections is enough for the renewals that one block can have under way, and its release.
const apartConnections = 8

// apart gives a lease block a pool of its own, since the program's calls may use up the client's. That takes no
// socket: its connections are sessions of the client's hub. It is safe for concurrent use.
type apart struct {
	mu sync.Mutex
	// from is the client, or the cluster client's node, that has carried the block's request.
	from   origin
	client *redis.Client
	closed bool
}

type apartKey struct{}

// follow returns a context by whose commands it finds its client, whatever the program has wrapped that in.
func (a *apart) follow(ctx context.Context) context.Context {
	return context.WithValue(ctx, apartKey{}, a)
}

func (o origin) introduce(ctx context.Context) {
	if a, asks := ctx.Value(apartKey{}).(*apart); asks {
		o.sidetrack.install()
		a.mu.Lock()
		defer a.mu.Unlock()
		a.from = o
	}
}

// open returns nil if the program's client is not from New, or outside a block.
func (a *apart) open() *redis.Client {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.client == nil && a.from.grid != nil && !a.closed {
		a.client = a.from.newClient()
	}
	return a.client
}

// ifOpen spares a block that has never renewed another login.
func (a *apart) ifOpen() *redis.Client {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.client
}

// close leaves later calls to the program's client.
func (a *apart) close() {
	a.mu.Lock()
	client := a.client
	a.client, a.closed = nil, true
	a.mu.Unlock()
	if client != nil {
		client.Close()
	}
}

// newClient returns one that logs in as the origin does.
func (o origin) newClient() *redis.Client {
	own := o.options
	return redis.NewClient(&redis.Options{
		Addr: own.Addr, Dialer: func(_ context.Context, _, addr string) (net.Conn, error) { return o.grid.dialConn(o, addr) },
		Username: own.Username, Password: own.Password, OnConnect: own.OnConnect, CredentialsProvider: own.CredentialsProvider,
		CredentialsProviderContext: own.CredentialsProviderContext, StreamingCredentialsProvider: own.StreamingCredentialsProvider,
		Protocol: own.Protocol, ReadTimeout: o.grid.timeout, DisableIdentity: true, PoolSize: apartConnections,
		ReadBufferSize: 1 << 10, WriteBufferSize: 1 << 10,
	})
}
