package clients

import (
	"context"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/regrid/regrid/clients/go/regridredis"
)

func TestSubscribe(t *testing.T) {
	eachClient(t, func(t *testing.T, c redis.UniversalClient, key string) {
		ctx := t.Context()
		for _, subscribe := range []func(context.Context, ...string) *redis.PubSub{c.Subscribe, c.SSubscribe} {
			expect(t, c.Set(ctx, key, "a b", 0), "OK")
			sub := subscribe(ctx, key)
			for _, want := range []string{"a b", "a b c"} {
				message, err := sub.ReceiveMessage(ctx)
				must(t, err)
				if _, value, _ := strings.Cut(message.Payload, " "); message.Channel != key || value != want {
					t.Fatalf("got %v, want %s", message, want)
				}
				must(t, sub.Ping(ctx))
				must(t, c.Append(ctx, key, " c").Err())
			}
			must(t, sub.Close())
		}
	})
}

func TestASubscriberThatComesSeldomGetsTheNewest(t *testing.T) {
	r, ctx := startRig(t), t.Context()
	dial := func(node int) *redis.Client {
		c := regridredis.New(redis.NewClient, &redis.Options{Addr: r.addrs[node], ReadTimeout: time.Minute})
		t.Cleanup(func() { c.Close() })
		return c
	}
	writer, sub := dial(2), dial(0).Subscribe(ctx, "zone")
	defer sub.Close()
	_, err := sub.ReceiveMessage(ctx)
	must(t, err)
	for value := range 101 {
		expect(t, writer.Set(ctx, "zone", value, 0), "OK")
	}
	for heard := 0; ; heard++ {
		time.Sleep(20 * time.Millisecond) // the caller is slow
		message, err := sub.ReceiveMessage(ctx)
		must(t, err)
		if strings.HasSuffix(message.Payload, " 100") {
			break
		} else if heard == 20 {
			t.Fatal("it has not skipped, and is at", message.Payload)
		}
	}
	r.cause(t, "kill 0")
	expect(t, writer.Set(ctx, "zone", "new", 0), "OK")
	time.Sleep(time.Second) // the caller is away
	// The timeout must not end before the package has looked at all, as it could on a busy machine.
	got, err := sub.ReceiveTimeout(ctx, 500*time.Millisecond)
	if message, ok := got.(*redis.Message); !ok || !strings.HasSuffix(message.Payload, " new") {
		t.Fatal("got", got, err)
	}
}

// A stock cluster client subscribes again by itself, wherever it can.
func TestSubscriberGoesOnThroughKills(t *testing.T) {
	const keys = 20
	r, ctx := startRig(t), t.Context()
	listener := redis.NewClusterClient(&redis.ClusterOptions{Addrs: r.addrs})
	defer listener.Close()
	writer := regridredis.New(redis.NewUniversalClient, &redis.UniversalOptions{Addrs: r.addrs})
	defer writer.Close()
	var names []string
	for key := range keys {
		names = append(names, fmt.Sprint("zone:", key))
	}
	sub := listener.Subscribe(ctx, names...)
	defer sub.Close()
	stamps := map[string]int{}
	writeAndHear := func(want string) {
		for _, name := range names {
			expect(t, writer.Set(ctx, name, want, 0), "OK")
		}
		for heard := map[string]bool{}; len(heard) < keys; {
			select {
			case message := <-sub.Channel():
				number, value, _ := strings.Cut(message.Payload, " ")
				stamp, err := strconv.Atoi(number)
				if err != nil || stamp < stamps[message.Channel] {
					t.Fatalf("%v came after %d", message, stamps[message.Channel])
				}
				stamps[message.Channel] = stamp
				if value == want {
					heard[message.Channel] = true
				}
			case <-time.After(time.Minute):
				t.Fatalf("only %d keys were heard to be %s", len(heard), want)
			}
		}
	}
	writeAndHear("first")
	for node := range r.addrs {
		r.cause(t, fmt.Sprint("kill ", node))
		writeAndHear(fmt.Sprint("without ", node))
		r.cause(t, "mend")
	}
}

// followerAndWriter gives a client that can open no connection while down is set, so that its new subscriptions wait, and another.
func followerAndWriter(t *testing.T, r *rig, timeout time.Duration) (follower, writer *redis.Client, down *atomic.Bool) {
	down = new(atomic.Bool)
	dial := func(ctx context.Context, network, addr string) (net.Conn, error) {
		if down.Load() {
			return nil, net.ErrClosed
		}
		return new(net.Dialer).DialContext(ctx, network, addr)
	}
	follower = regridredis.New(redis.NewClient, &redis.Options{Addr: r.addrs[0], Dialer: dial, ReadTimeout: timeout})
	writer = regridredis.New(redis.NewClient, &redis.Options{Addr: r.addrs[0], ReadTimeout: time.Minute})
	t.Cleanup(func() { follower.Close(); writer.Close() })
	must(t, writer.Ping(t.Context()).Err())
	return follower, writer, down
}

// One that is new, or closed, must not take what the others have left.
func TestFollowersOfOnePatternEachHearOfADeletion(t *testing.T) {
	r := startRig(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c, writer, down := followerAndWriter(t, r, time.Minute)
	hear := func(sub *redis.PubSub, present bool) *redis.PubSub {
		t.Helper()
		message, err := sub.ReceiveMessage(ctx)
		must(t, err)
		if message.Channel != "p:k" || strings.Contains(message.Payload, " ") != present {
			t.Fatalf("got %v", message)
		}
		return sub
	}
	must(t, c.Set(ctx, "p:k", "v", 0).Err())
	over, stop := context.WithTimeout(ctx, 0)
	defer stop()
	away := []*redis.PubSub{hear(c.PSubscribe(ctx, "p:*"), true), hear(c.PSubscribe(ctx, "p:*"), true)}
	down.Store(true)
	for _, sub := range away {
		if _, err := sub.Receive(over); err == nil {
			t.Fatal("a message came")
		}
	}
	must(t, c.PSubscribe(ctx, "p:*").Close())
	unconfirmed := c.PSubscribe(ctx, "p:*")
	for err := error(nil); err == nil; {
		_, err = unconfirmed.Receive(over)
	}
	must(t, writer.Del(ctx, "p:k").Err())
	down.Store(false)
	for _, newcomer := range []*redis.PubSub{c.PSubscribe(ctx, "p:*"), unconfirmed} { // These are confirmed, and read first.
		must(t, newcomer.Ping(ctx))
		for listed := false; !listed; {
			reply, err := newcomer.Receive(ctx)
			must(t, err)
			_, listed = reply.(*redis.Pong)
		}
		must(t, newcomer.Close())
	}
	for _, sub := range away {
		must(t, hear(sub, false).Close())
	}
}

func TestAFollowerThatNoNodeConfirmedTakesNoOthersKeys(t *testing.T) {
	r := startRig(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c, writer, down := followerAndWriter(t, r, 5*time.Second)
	// listing returns whether each key exists, as far as the follower is told before a pong.
	listing := func(sub *redis.PubSub) string {
		t.Helper()
		must(t, sub.Ping(ctx))
		for told := map[string]bool{}; ; {
			reply, err := sub.Receive(ctx)
			must(t, err)
			switch reply := reply.(type) {
			case *redis.Message:
				told[reply.Channel] = strings.Contains(reply.Payload, " ")
			case *redis.Pong:
				return fmt.Sprint(told)
			}
		}
	}
	must(t, c.Set(ctx, "{p}k", "v", 0).Err())
	first := c.PSubscribe(ctx, "{p}*")
	defer first.Close()
	listing(first)
	down.Store(true)
	second := c.PSubscribe(ctx, "{p}*")
	defer second.Close()
	if reply, err := second.Receive(ctx); err == nil {
		t.Fatalf("with no node in reach, got %v", reply)
	}
	over, stop := context.WithTimeout(ctx, 0)
	defer stop()
	for _, sub := range []*redis.PubSub{first, second} { // go-redis replaces their connections.
		for err := error(nil); !os.IsTimeout(err) && ctx.Err() == nil; {
			_, err = sub.Receive(over)
		}
	}
	must(t, writer.Del(ctx, "{p}k").Err())
	down.Store(false)
	listing(second)
	if got := listing(first); got != "map[{p}k:false]" {
		t.Errorf("after the deletion, the first is told %s", got)
	}
}

func TestAStateThatChannelDropsComesAgain(t *testing.T) {
	t.Parallel()
	c := regridredis.New(redis.NewClient, &redis.Options{Addr: startRig(t).addrs[0], ReadTimeout: time.Minute})
	defer c.Close()
	must(t, c.MSet(t.Context(), "{p}a", 1, "{p}b", 1, "{p}c", 1, "{p}d", 1).Err())
	sub := c.PSubscribe(t.Context(), "{p}*")
	defer sub.Close()
	messages := sub.Channel(redis.WithChannelSize(1))
	heard := map[string]bool{(<-messages).Channel: true}
	time.Sleep(63 * time.Second) // go-redis drops a message that has waited for a minute.
	for range 3 {
		select {
		case message := <-messages:
			heard[message.Channel] = true
		case <-time.After(10 * time.Second):
		}
	}
	if len(heard) != 4 {
		t.Errorf("heard of %v", heard)
	}
}

func TestARepeatHoldsUpNoStateThatChannelHasYetToGive(t *testing.T) {
	t.Parallel()
	c := regridredis.New(redis.NewClient, &redis.Options{Addr: startRig(t).addrs[0], ReadTimeout: time.Minute})
	defer c.Close()
	must(t, c.MSet(t.Context(), "{p}a", 1, "{p}b", 1, "{p}c", 1, "{p}d", 1).Err())
	sub := c.PSubscribe(t.Context(), "{p}*")
	defer sub.Close()
	messages := sub.Channel(redis.WithChannelSize(1), redis.WithChannelSendTimeout(time.Hour))
	heard := map[string]bool{(<-messages).Channel: true}
	time.Sleep(63 * time.Second)
	for range 3 {
		heard[(<-messages).Channel] = true
	}
	if len(heard) != 4 {
		t.Errorf("heard of %v", heard)
	}
}
