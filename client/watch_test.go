package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/routing"
)

// subscribed is the answer to a SUBSCRIBE: its confirmation, and messages.
func subscribed(key string, messages ...string) string {
	replies := []string{array(bulk("subscribe"), bulk(key), integer(1))}
	for _, message := range messages {
		replies = append(replies, array(bulk("message"), bulk(key), bulk(message)))
	}
	return strings.Join(replies, "\r\n")
}

// onSubscribe is a script that answers SUBSCRIBE with another.
func onSubscribe(script func(request) string) func(request) string {
	return func(r request) string {
		switch r.args[0] {
		case "SUBSCRIBE":
			return script(r)
		case "HELLO":
			return "%0"
		case "EXISTS":
			return integer(1)
		case "UNSUBSCRIBE":
			return array(bulk("unsubscribe"), bulk(r.args[1]), integer(0))
		}
		return added
	}
}

func TestWatchNeverGoesBackAfterAReconnect(t *testing.T) {
	const garbage = "\r\n?" // ends the connection
	answers := make(chan string, 4)
	f := startFakes(t, 2, onSubscribe(func(request) string { return <-answers }))
	c := f.dial(t, Config{})
	answers <- subscribed("k", "7 a b") + garbage
	var seen []string
	for change, err := range c.Watch(t.Context(), "k", "k") {
		must(t, err)
		seen = append(seen, fmt.Sprintf("%d %t %s", change.Version, change.Exists(), change.Data))
		if len(seen) == 1 {
			answers <- subscribed("k", "7 a b") + garbage
			answers <- subscribed("k", "8") + garbage
		} else if len(seen) == 2 {
			answers <- subscribed("k", "20", "9") + garbage
			answers <- subscribed("k", "21 ")
		} else {
			break
		}
	}
	if want := []string{"7 true a b", "0 false ", "21 true "}; !slices.Equal(seen, want) {
		t.Errorf("saw %q, want %q", seen, want)
	}
}

// Only a recovery that has lost writes gives such a state.
func TestWatchFailsRatherThanGoBack(t *testing.T) {
	for _, states := range [][2]string{{"7 new", "5 old"}, {"7 new", "5"}, {"8", "5 old"}} {
		answers := make(chan string, 2)
		c := startFakes(t, 2, onSubscribe(func(request) string { return <-answers })).dial(t, Config{})
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		answers <- subscribed("k", states[0]) + "\r\n?"
		var errs []error
		for _, err := range c.Watch(ctx, "k") {
			if errs = append(errs, err); len(errs) == 1 {
				answers <- subscribed("k", states[1])
			}
		}
		if cancel(); len(errs) != 2 || errs[0] != nil || !strings.Contains(fmt.Sprint(errs[1]), "gone back") {
			t.Fatalf("%q gives %v", states, errs)
		}
	}
}

func TestNewWatchIgnoresStatesFromBeforeItBegan(t *testing.T) {
	late := array(bulk("message"), bulk("k"), bulk("4 late"))
	f := startFakes(t, 1, onSubscribe(inTurn(subscribed("k", "3 old"), late+"\r\n"+subscribed("k", "5 new"))))
	c := f.dial(t, Config{})
	for _, err := range c.Watch(t.Context(), "k") {
		must(t, err)
		if value, err := c.Wait(t.Context(), "k", 0); err != nil || value.Version != 5 {
			t.Errorf("got %v, %v", value, err)
		}
		break
	}
	eventually(t, "the key is given up", func() bool { return f.count("UNSUBSCRIBE") == 1 })
}

func TestWatchesShareAConnectionAndHoldUpNoCall(t *testing.T) {
	const waits = 1000
	f := startFakes(t, 1, onSubscribe(func(r request) string { return subscribed(r.args[1], "3 v") }))
	c := f.dial(t, Config{MaxWaits: waits})
	ctx, cancel := context.WithCancel(t.Context())
	results := make(chan error)
	for i := range waits {
		go func() { _, err := c.Wait(ctx, fmt.Sprint(i), 3); results <- err }()
	}
	eventually(t, "the waits arrive", func() bool { return f.count("SUBSCRIBE") == waits })
	_, err := c.Add(t.Context(), "k", 1)
	must(t, err)
	if _, err := c.Wait(t.Context(), "k", 3); !errors.Is(err, ErrOverloaded) {
		t.Errorf("over the limit: %v", err)
	}
	cancel()
	for range waits {
		if err := <-results; !errors.Is(err, context.Canceled) || !errors.Is(err, ErrNotApplied) {
			t.Fatal(err)
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.conns != 2 {
		t.Errorf("%d connections", f.conns)
	}
}

func TestWatchLeavesAFrozenNode(t *testing.T) {
	f := startFakes(t, 2, onSubscribe(inTurn(freeze, subscribed("k", "4 new"))))
	if value, err := f.dial(t, Config{Silence: 50 * time.Millisecond}).Wait(t.Context(), "k", 3); err != nil || value.Version != 4 {
		t.Errorf("got %v, %v", value, err)
	}
}

func TestWatchTriesEveryNodeBeforeOneThatHasFailed(t *testing.T) {
	const nodes = 8
	refusal := subscribed("k") + "\r\n?" // ends the connection
	f := startFakes(t, nodes, onSubscribe(inTurn(append(slices.Repeat([]string{refusal}, nodes-1), subscribed("k", "4 new"))...)))
	f.setOwner(func(slot int) int { return slot / 256 % nodes })
	c := f.dial(t, Config{RetryFor: time.Minute})
	eventually(t, "the nodes are known", func() bool { return len(c.routes.Load().nodes) == nodes })
	_, err := c.Wait(t.Context(), "k", 3)
	must(t, err)
	tried := map[int]bool{}
	for _, r := range f.requests() {
		if r.args[0] == "SUBSCRIBE" {
			tried[r.node] = true
		}
	}
	if len(tried) != nodes {
		t.Errorf("the tries went to %v", tried)
	}
}

// Such an address may be another name for the node that has just failed.
func TestWatchTakesNoUnadvertisedAddressWhileANodeIsUp(t *testing.T) {
	var c Client
	failed, other := &node{client: &c}, &node{client: &c}
	tried := tour{failed, map[*node]time.Time{failed: time.Now(), other: time.Now().Add(-time.Hour)}}
	c.routes.Store(&routes{table: &routing.Table{}, nodes: []*node{failed, other, {client: &c}}, regular: 2})
	if tried.next(&c) != other {
		t.Error("it passes the other node over")
	}
}

// A client that makes no calls would otherwise have nowhere to go when its watches' node fails.
func TestAWatchFindsOutThatNodesAreBack(t *testing.T) {
	t.Parallel()
	f := startFakes(t, 2, onSubscribe(func(request) string { return subscribed("k", "4 new") }))
	c := f.dial(t, Config{Silence: time.Minute})
	for _, err := range c.Watch(t.Context(), "k") {
		must(t, err)
		for _, n := range c.routes.Load().nodes {
			n.lost()
		}
		eventually(t, "all nodes count as up", func() bool {
			return !slices.ContainsFunc(c.routes.Load().nodes, func(n *node) bool { return n.down.Load() })
		})
		break
	}
}

func TestWatchFails(t *testing.T) {
	for answer, want := range map[string]error{hangUp: ErrUnavailable, "-ERR TRYAGAIN full": ErrOverloaded, "-NOAUTH": ErrDenied} {
		c := startFakes(t, 1, onSubscribe(inTurn(answer))).dial(t, Config{RetryFor: time.Millisecond})
		if _, err := c.Wait(t.Context(), "k", 3); !errors.Is(err, want) {
			t.Errorf("%s: got %v", answer, err)
		}
		if _, err := c.Wait(t.Context(), strings.Repeat("k", MaxKey+1), 3); !errors.Is(err, ErrInvalid) {
			t.Errorf("a long key: %v", err)
		}
	}
}

func TestWatchFailsWhileItStillTriesANode(t *testing.T) {
	f := startFakes(t, 2, onSubscribe(inTurn(hangUp, freeze)))
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second) // The frozen node is given a minute.
	defer cancel()
	if _, err := f.dial(t, Config{RetryFor: 200 * time.Millisecond}).Wait(ctx, "k", 3); !errors.Is(err, ErrUnavailable) || ctx.Err() != nil {
		t.Errorf("got %v", err)
	}
}

func TestARefusedUnsubscribeFailsNoOtherWatch(t *testing.T) {
	usual := onSubscribe(func(r request) string { return subscribed(r.args[1], "3 v") })
	f := startFakes(t, 1, func(r request) string {
		if r.args[0] == "UNSUBSCRIBE" {
			return "-NOPERM not that command"
		}
		return usual(r)
	})
	c := f.dial(t, Config{})
	for i := range 3 {
		_, err := c.Wait(t.Context(), fmt.Sprint(i), 0)
		must(t, err)
		eventually(t, "the key is given up", func() bool { return f.count("UNSUBSCRIBE") > i })
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.conns != 2 {
		t.Errorf("%d connections", f.conns)
	}
}

// cutOffOnce is a script whose first subscribed node gives no state of the lost keys. It answers
// a probe with the given reply.
func cutOffOnce(probe string, lost func(key string) bool) func(request) string {
	var bad atomic.Int64
	usual := onSubscribe(func(r request) string {
		if bad.CompareAndSwap(0, int64(r.node+1)); bad.Load() == int64(r.node+1) && lost(r.args[1]) {
			return subscribed(r.args[1])
		}
		return subscribed(r.args[1], fmt.Sprint(3+r.node, " v"))
	})
	return func(r request) string {
		if r.args[0] == "EXISTS" && bad.Load() == int64(r.node+1) {
			return probe
		}
		return usual(r)
	}
}

func TestShortWaitsLeaveANodeThatOnlyConfirms(t *testing.T) {
	t.Parallel()
	f := startFakes(t, 2, cutOffOnce("-ERR CLUSTERDOWN x", func(string) bool { return true }))
	c, keys := f.dial(t, Config{Silence: 50 * time.Millisecond}), 0
	eventually(t, "a wait is served", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		keys++
		_, err := c.Wait(ctx, fmt.Sprint(keys), 0)
		return err == nil
	})
}

func TestOtherKeysHideNoneThatANodeCannotRead(t *testing.T) {
	t.Parallel()
	f := startFakes(t, 2, cutOffOnce(integer(1), func(key string) bool { return key == "lost" }))
	c := f.dial(t, Config{Silence: 50 * time.Millisecond})
	var served atomic.Bool
	go func() { _, err := c.Wait(t.Context(), "lost", 0); served.Store(err == nil) }()
	eventually(t, "the lost key is served", func() bool {
		_, err := c.Wait(t.Context(), "other", 0)
		must(t, err)
		return served.Load()
	})
}

func TestARefusedProbeProvesNothing(t *testing.T) {
	t.Parallel()
	for _, refusal := range []string{"-NOPERM x", "-ERR TRYAGAIN x"} {
		var cut atomic.Bool
		f := startFakes(t, 2, cutOffOnce(refusal, func(string) bool { return cut.Load() }))
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		c := f.dial(t, Config{Silence: 50 * time.Millisecond})
		var nodes atomic.Int64
		go func() {
			for _, err := range c.Watch(ctx, "k") {
				cut.Store(err == nil)
			}
		}()
		eventually(t, "another node is asked", func() bool {
			for _, r := range f.requests() {
				if r.args[0] == "SUBSCRIBE" {
					nodes.Or(1 << r.node)
				}
			}
			return nodes.Load() == 3
		})
	}
}

func TestWatchLeavesANodeWithNoRoom(t *testing.T) {
	t.Parallel()
	f := startFakes(t, 2, onSubscribe(inTurn("-ERR TRYAGAIN full", subscribed("k", "4 new"))))
	if value, err := f.dial(t, Config{Silence: 50 * time.Millisecond}).Wait(t.Context(), "k", 3); err != nil || value.Version != 4 {
		t.Errorf("got %v, %v", value, err)
	}
}

func TestWatchOnASlowNetwork(t *testing.T) {
	t.Parallel()
	f := startFakes(t, 1, onSubscribe(inTurn(subscribed("k", "4 new"))))
	c := f.dial(t, Config{Silence: 30 * time.Millisecond, RetryFor: time.Minute})
	f.delay.Store(int64(2 * time.Second))
	if value, err := c.Wait(t.Context(), "k", 3); err != nil || value.Version != 4 {
		t.Errorf("got %v, %v", value, err)
	}
}

// The greeting of a shared connection has routing.ConnectTimeout, which is too long for a watch.
func TestOpeningAWatchHasItsOwnLimit(t *testing.T) {
	f := startFakes(t, 1, onSubscribe(inTurn(freeze)))
	c := f.dial(t, Config{})
	f.setCluster(0, freeze)
	if err := c.routes.Load().nodes[0].subscribe(&subscriber{subscriptions: &c.subscriptions}, time.Millisecond); !errors.Is(err, errSilent) {
		t.Errorf("got %v", err)
	}
}
