package clients

import (
	"crypto/rand"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/regrid/regrid/clients/go/regridredis"
	"github.com/regrid/regrid/test/clients/proxy"
)

// go-redis sends a whole pipeline again if its connection ends before the last reply.
func TestNothingAmidAPipelineMakesItRunTwice(t *testing.T) {
	c := regridredis.New(redis.NewClient, &redis.Options{Addr: addr("OPEN_PORT")})
	defer c.Close()
	for name, odd := range map[string][]any{
		"long":           {"SET", "other", strings.Repeat("x", 5<<20)},
		"wordy":          append([]any{"SADD", "other"}, slices.Repeat([]any{1}, 17_000)...),
		"beyond Redis's": append([]any{"SADD", "other"}, slices.Repeat([]any{1}, 1<<20)...),
		"empty":          {},
		"quit":           {"QUIT"},
		"http":           {"POST"},
	} {
		t.Run(name, func(t *testing.T) {
			key, pipe := rand.Text(), c.Pipeline()
			count := pipe.Incr(t.Context(), key)
			must(t, pipe.Process(t.Context(), redis.NewCmd(t.Context(), odd...)))
			behind := pipe.Incr(t.Context(), key+"+")
			if _, err := pipe.Exec(t.Context()); err == nil {
				t.Error("nothing failed")
			}
			expect(t, count, "1")
			expect(t, c.Get(t.Context(), key), "1")
			if name == "quit" || name == "http" {
				expect(t, behind, "ERR ")
				expect(t, c.Get(t.Context(), key+"+"), "redis: nil")
			} else {
				expect(t, behind, "1")
			}
		})
	}
}

// Otherwise it would miss the messages that are published until then.
func TestASubscriptionLeavesBeforeItsFirstRead(t *testing.T) {
	asked := make(chan string, 100)
	p, err := proxy.Start("127.0.0.1", addr("OPEN_PORT"), func(_ *proxy.Conn, command proxy.Command) (a proxy.Action) {
		if command.Is("SUBSCRIBE") && len(asked) < cap(asked) {
			asked <- command[1]
		}
		return a
	})
	must(t, err)
	defer p.Close()
	c := regridredis.NewWith(redis.NewClient, &redis.Options{Addr: p.Addr}, regridredis.Settings{NoDiscovery: true})
	defer c.Close()
	first, second := rand.Text(), rand.Text()
	subscription := c.Subscribe(t.Context(), first)
	defer subscription.Close()
	must(t, subscription.Subscribe(t.Context(), second))
	for got, late := "", time.After(time.Minute); got != second; {
		select {
		case got = <-asked:
		case <-late:
			t.Fatal("a subscription has not reached the node")
		}
	}
	reply, err := subscription.Receive(t.Context())
	if confirmation, _ := reply.(*redis.Subscription); confirmation == nil || confirmation.Channel != first {
		t.Errorf("first came %v, %v", reply, err)
	}
}
