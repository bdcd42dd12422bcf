package clients

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"
)

func TestAStockClusterClientCountsEachKeyOnceAndListsItAtEachNode(t *testing.T) {
	const keys = 100
	ctx, prefix := t.Context(), rand.Text()
	c := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{addr("OPEN_PORT")}})
	defer c.Close()
	plain := redis.NewClient(&redis.Options{Addr: addr("OPEN_PORT")})
	defer plain.Close()
	var names []string
	for i := range keys {
		names = append(names, fmt.Sprint(prefix, i))
		must(t, c.Set(ctx, names[i], 1, 0).Err())
	}
	var listed atomic.Int64
	must(t, c.ForEachMaster(ctx, func(ctx context.Context, node *redis.Client) error {
		pages := node.Scan(ctx, 0, prefix+"*", 1000).Iterator()
		for range pages.Vals(ctx) {
			listed.Add(1)
		}
		return pages.Err()
	}))
	// Other tests' keys may expire meanwhile.
	before, counted, after := plain.DBSize(ctx).Val(), c.DBSize(ctx).Val(), plain.DBSize(ctx).Val()
	if listed.Load() != 3*keys || counted > before || counted < max(after, keys) {
		t.Errorf("listed %d of %d keys, and counted %d of %d", listed.Load(), keys, counted, before)
	}
	expect(t, c.Del(ctx, names...), fmt.Sprint(keys))
}
