package clients

import (
	"net"
	"os"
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

func TestADialerCannotDropTLS(t *testing.T) {
	c := regridredis.New(redis.NewClient, &redis.Options{
		Addr: addr("OPEN_PORT"), TLSConfig: secureConfig(t), Dialer: new(net.Dialer).DialContext, ReadTimeout: time.Second,
	})
	defer c.Close()
	expect(t, c.Ping(t.Context()), "ERR CLUSTERDOWN no node answered: regridredis: TLSConfig is set")
}
