package clients

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"
)

func TestAStockClusterClientGetsNoWrongCountAndListsEachKeyAtEachNode(t *testing.T) {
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
	if listed.Load() != 3*keys {
		t.Errorf("listed %d of %d keys", listed.Load(), keys)
	}
	refused := func(err error) bool { return err != nil && strings.Contains(err.Error(), "plain client") }
	if sum, err := c.DBSize(ctx).Result(); !refused(err) {
		t.Errorf("the sum is %d, with %v", sum, err)
	}
	for range 6 { // Each goes to one node. Other tests' keys may expire meanwhile.
		before := plain.DBSize(ctx).Val()
		counted, err := c.Do(ctx, "dbsize").Int64()
		if !refused(err) && (counted > before || counted < max(plain.DBSize(ctx).Val(), keys)) {
			t.Errorf("counted %d of %d, with %v", counted, before, err)
		}
	}
	expect(t, c.Del(ctx, names...), fmt.Sprint(keys))
}
