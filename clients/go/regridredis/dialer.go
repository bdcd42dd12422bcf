package regridredis

import (
	"context"
	"errors"
	"net"

	"github.com/redis/go-redis/v9"
)

// go-redis leaves TLS to a Dialer, which cannot see the options that it has been copied into. So each dial
// must come through a hook that New has given the client. Any other client would also lack ownIDs.

type dialer = func(ctx context.Context, network, addr string) (net.Conn, error)

var (
	errNotFromNew = errors.New("regridredis: these options are copied from another client: pass them to regridredis.New")
	errNoTLS      = errors.New("regridredis: TLSConfig is set, but the Dialer gave a connection without TLS")
)

// origin is the client that dials, and its hook.
type origin struct {
	grid      *grid
	options   *redis.Options
	sidetrack *sidetrack
}

type originKey struct{}

// originOf takes a context that descends from one which dialForClient has accepted.
func originOf(ctx context.Context) origin { return ctx.Value(originKey{}).(origin) }

// adopt lets a client, or each node's of a cluster client, use the grid.
func (g *grid) adopt(client redis.UniversalClient) {
	switch c := client.(type) {
	case interface{ OnNewNode(func(*redis.Client)) }:
		c.OnNewNode(func(node *redis.Client) { g.adopt(node) })
	case interface{ Options() *redis.Options }:
		last := &sidetrack{client: client, limited: c.Options().Limiter != nil}
		client.AddHook(origin{g, c.Options(), last})
		client.AddHook(last)
	default:
		panic("regridredis: the constructor must give a Client or a ClusterClient")
	}
}

func (o origin) DialHook(next redis.DialHook) redis.DialHook {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		return next(context.WithValue(ctx, originKey{}, o), network, addr)
	}
}

func (o origin) ProcessHook(next redis.ProcessHook) redis.ProcessHook {
	o.sidetrack.learn(next)
	return func(ctx context.Context, cmd redis.Cmder) error {
		o.introduce(ctx)
		return next(ctx, cmd)
	}
}

func (origin) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return next
}

// dialForClient is the Dialer in a client's options.
func (g *grid) dialForClient(ctx context.Context, network, addr string) (net.Conn, error) {
	switch from, hooked := ctx.Value(originKey{}).(origin); {
	case !hooked:
		return nil, errNotFromNew
	case from.grid != g: // A copy of the options has been through New again.
		return g.dial(ctx, network, addr)
	}
	return g.dialConn(originOf(ctx), addr)
}

// dial opens a real socket.
func (g *grid) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	secure := originOf(ctx).options.TLSConfig
	if g.ownDialer == nil {
		return redis.NewDialer(&redis.Options{TLSConfig: secure})(ctx, network, addr)
	}
	socket, err := g.ownDialer(ctx, network, addr)
	if _, bare := socket.(*net.TCPConn); bare && secure != nil && err == nil {
		socket.Close()
		return nil, errNoTLS
	}
	return socket, err
}
