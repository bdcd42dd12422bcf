// Package regridredis makes a go-redis client apply every write once on regrid,
// through the failure of any node:
//
//	rdb := redis.NewClient(regridredis.ExactlyOnce(&redis.Options{Addr: "127.0.0.1:7400"}))
//
// It takes the place of the client's sockets, so it covers pipelines, transactions,
// scripts and the libraries that are built on them. A command is tried until the
// client's ReadTimeout. An error that starts with UNKNOWN then means that it may have
// taken effect, and any other from the server that it has not.
package regridredis

import (
	"context"
	"crypto/tls"
	"net"
	"slices"

	"github.com/redis/go-redis/v9"
)

type dialer = func(ctx context.Context, network, addr string) (net.Conn, error)

// Options are those of a plain, cluster or universal client.
type Options interface {
	redis.Options | redis.ClusterOptions | redis.UniversalOptions
}

// ExactlyOnce returns a copy of options, for one client. The nodes are more addresses,
// for when the client's own are down from the start.
func ExactlyOnce[T Options](options *T, nodes ...string) *T {
	ours := *options
	switch o := any(&ours).(type) {
	case *redis.Options:
		o.Dialer = divert(o.Dialer, o.TLSConfig, nodes)
	case *redis.ClusterOptions:
		o.Dialer = divert(o.Dialer, o.TLSConfig, slices.Concat(nodes, o.Addrs))
	case *redis.UniversalOptions:
		o.Dialer = divert(o.Dialer, o.TLSConfig, slices.Concat(nodes, o.Addrs))
	}
	return &ours
}

func divert(dial dialer, security *tls.Config, seeds []string) dialer {
	if dial == nil {
		dial = redis.NewDialer(&redis.Options{TLSConfig: security})
	}
	known := newNodes(seeds)
	return func(ctx context.Context, _, addr string) (net.Conn, error) {
		return dialGrid(ctx, addr, known, dial)
	}
}
