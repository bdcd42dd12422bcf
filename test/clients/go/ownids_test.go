package clients

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/regrid/regrid/clients/go/regridredis"
)

func TestTheLibrarysOwnErrorsLeaveTheCallersIDInDoubt(t *testing.T) {
	const id = "till-3:1799152840123456"
	ctx, node := t.Context(), addr("OPEN_PORT")
	cancelled, cancel := context.WithCancel(ctx)
	cancel()
	plain := func(o redis.Options) *redis.Client {
		o.Addr = node
		return regridredis.New(redis.NewClient, &o)
	}
	closed, full := plain(redis.Options{}), plain(redis.Options{PoolSize: 1, PipelinePoolSize: -1, PoolTimeout: time.Millisecond})
	must(t, closed.Close())
	must(t, full.Conn().Ping(ctx).Err())
	for name, c := range map[string]struct {
		ctx    context.Context
		client redis.UniversalClient
		cause  error
	}{
		"closed":    {ctx, closed, redis.ErrClosed},
		"full pool": {ctx, full, redis.ErrPoolTimeout},
		"context":   {cancelled, plain(redis.Options{}), context.Canceled},
		"cluster":   {cancelled, regridredis.New(redis.NewClusterClient, &redis.ClusterOptions{Addrs: []string{node}}), context.Canceled},
		"OnConnect": {ctx, plain(redis.Options{OnConnect: func(context.Context, *redis.Conn) error { return io.ErrNoProgress }}), io.ErrNoProgress},
		"provider": {ctx, plain(redis.Options{
			CredentialsProviderContext: func(context.Context) (string, string, error) { return "", "", io.ErrNoProgress },
		}), io.ErrNoProgress},
	} {
		pipe := c.client.Pipeline()
		read, write := pipe.Get(c.ctx, "k"), pipe.Do(c.ctx, "ONCE", []byte(id), "INCR", "k")
		_, whole := pipe.Exec(c.ctx)
		_, _, resolved := regridredis.Registers{Client: c.client}.Resolve(c.ctx, "k", id)
		for i, err := range []error{c.client.Do(c.ctx, "ONCE", id, "INCR", "k").Err(), write.Err(), whole, resolved} {
			if got, _ := regridredis.UnknownID(err); got != id || !errors.Is(err, c.cause) {
				t.Errorf("%s: error %d is %v", name, i, err)
			}
		}
		if _, unknown := regridredis.UnknownID(read.Err()); unknown || !errors.Is(read.Err(), c.cause) {
			t.Errorf("%s: the read got %v", name, read.Err())
		}
		c.client.Close()
	}
}
