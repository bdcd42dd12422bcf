package clients

import (
	"context"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/regrid/regrid/clients/go/regridredis"
)

func TestCopiedOptionsKeepTheirTLSOrDoNotConnect(t *testing.T) {
	for name, cluster := range map[string]bool{"plain": false, "cluster": true} {
		t.Run(name, func(t *testing.T) {
			var twin redis.UniversalOptions
			secured := func(o *redis.UniversalOptions) redis.UniversalClient {
				twin = *o
				twin.TLSConfig = secureConfig(t)
				return redis.NewUniversalClient(&twin)
			}
			first := regridredis.New(secured, &redis.UniversalOptions{
				Addrs: []string{addr("SECURE_PORT")}, Password: os.Getenv("SECURE_PASSWORD"), IsClusterMode: cluster, MinIdleConns: 2,
			})
			for c, want := range map[redis.UniversalClient]string{
				first: "PONG",
				regridredis.New(redis.NewUniversalClient, &twin): "PONG",
				redis.NewUniversalClient(&twin):                  "regridredis: these options are copied",
			} {
				expect(t, c.Ping(t.Context()), want)
				c.Close()
			}
		})
	}
}

func TestADialThatBeginsInTheConstructorFailsNoCommand(t *testing.T) {
	dialling, made := make(chan struct{}), make(chan struct{})
	hold := sync.OnceFunc(func() { close(dialling); <-made })
	c := regridredis.New(func(o *redis.Options) *redis.Client {
		dial := o.Dialer
		o.Dialer = func(ctx context.Context, network, addr string) (net.Conn, error) {
			hold()
			return dial(ctx, network, addr)
		}
		defer func() { <-dialling }()
		return redis.NewClient(o)
	}, &redis.Options{Addr: addr("OPEN_PORT"), PoolSize: 1, MinIdleConns: 1, DialerRetries: 1, MaxRetries: -1})
	defer c.Close()
	close(made)
	expect(t, c.Ping(t.Context()), "PONG")
}

func TestADialerCannotDropTLS(t *testing.T) {
	c := regridredis.New(redis.NewClient, &redis.Options{
		Addr: addr("OPEN_PORT"), TLSConfig: secureConfig(t), Dialer: new(net.Dialer).DialContext, ReadTimeout: time.Second,
	})
	defer c.Close()
	expect(t, c.Ping(t.Context()), "ERR CLUSTERDOWN no node answered: regridredis: TLSConfig is set")
}
