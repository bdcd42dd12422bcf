package client

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

// echoDelta answers an add with its delta for the sum.
func echoDelta(r request) string {
	delta, _ := strconv.Atoi(r.args[2])
	return integers(1, 7, delta)
}

func batchOfAdds(calls int) *Batch {
	b := new(Batch)
	for i := range calls {
		b.Add(fmt.Sprint("k", i), int64(i))
	}
	return b
}

func runAdds(t *testing.T, c *Client, calls int) {
	t.Helper()
	replies, err := c.Run(t.Context(), batchOfAdds(calls))
	must(t, err)
	for i := range calls {
		if replies[i].Number != int64(i) {
			t.Fatalf("call %d got %+v", i, replies[i])
		}
	}
}

func TestEachCallOfABatchHasItsOwnOutcome(t *testing.T) {
	f := startFakes(t, 1, func(r request) string {
		return map[string]string{
			"get": array(integer(3), bulk("v")), "add": integers(0, 4, 9), "set": integers(1, 5), "exec": bulk("x"),
			"refused": "-WRONGTYPE x", "odd": "+OK",
		}[r.args[1]]
	})
	c, b := f.dial(t, Config{}), new(Batch)
	b.Get("get")
	b.Add("add", 1, Max(9))
	b.Set("set", nil)
	b.Exec("GETDEL", "exec", nil)
	b.Delete("refused")
	b.Patch("odd", 0, nil)
	b.Get(strings.Repeat("k", MaxKey+1))
	replies, err := c.Run(t.Context(), b)
	want := []Reply{{Result: Result{Version: 3}, Data: []byte("v")}, {Result: Result{Version: 4}, Number: 9}, {Result: Result{true, 5}}, {Other: "x"}}
	if !reflect.DeepEqual(replies[:4], want) || !errors.Is(err, ErrWrongType) ||
		!errors.Is(replies[4].Err, ErrNotApplied) || !errors.Is(replies[5].Err, ErrUnknown) || !errors.Is(replies[6].Err, ErrInvalid) {
		t.Errorf("got %+v, %v", replies, err)
	}
	if replies, err := c.Run(t.Context(), b); len(replies) > 0 || err != nil || len(f.requests()) != 6 {
		t.Errorf("the batch was not left empty: %v, %v", replies, err)
	}
}

func TestABatchDeletesNothingThatItFailedToRead(t *testing.T) {
	f := startFakes(t, 1, func(r request) string {
		if r.args[0] == "REG.GET" {
			return "-TRYAGAIN this user is over its rate"
		}
		return integers(1, 5)
	})
	c, b := f.dial(t, Config{RetryFor: time.Second}), new(Batch)
	b.Get("item")
	b.Delete("item")
	b.Set("other", nil)
	b.Delete("other")
	replies, _ := c.Run(t.Context(), b)
	if err := replies[1].Err; !errors.Is(err, ErrNotApplied) || !errors.Is(err, ErrOverloaded) || replies[3].Err != nil {
		t.Errorf("got %+v", replies)
	}
}

func TestABatchKeepsEachKeysOrder(t *testing.T) {
	b := new(Batch)
	b.Add("a", 1)
	b.Add("a", 1)
	b.Set("b", nil)
	b.Get("a")
	b.Get("a")
	b.Set("b", nil)
	b.Add("a", 1)
	b.Get("c")
	if got := fmt.Sprint(b.stages()); got != "[[0 1 2 7] [3 4 5] [6]]" {
		t.Errorf("the stages are %s", got)
	}
}

func TestABatchMayHaveMoreCallsThanMayBeInProgress(t *testing.T) {
	const calls, most = 1000, 64
	f := startFakes(t, 3, echoDelta)
	f.setOwner(func(slot int) int { return slot / 256 % 3 })
	runAdds(t, f.dial(t, Config{MaxCalls: most}), calls)
	ids, lanes, nodes := map[string]bool{}, map[string]bool{}, map[int]bool{}
	for _, r := range f.requests() {
		_, lane, _ := strings.Cut(r.id[:strings.IndexByte(r.id, '@')], ".") // each new connection changes the name before it
		ids[r.id], lanes[lane], nodes[r.node] = true, true, true
	}
	if len(ids) != calls || len(lanes) != most || len(nodes) != 3 {
		t.Errorf("%d ids in %d lanes went to %d nodes", len(ids), len(lanes), len(nodes))
	}
}

func TestABatchLeavesAFailedNodeWithTheSameIDs(t *testing.T) {
	for _, fault := range []string{freeze, hangUp, "-UNKNOWN x"} {
		var mu sync.Mutex
		idOf := map[string]string{}
		f := startFakes(t, 2, func(r request) string {
			mu.Lock()
			defer mu.Unlock()
			first, seen := idOf[r.args[1]]
			if idOf[r.args[1]] = r.id; seen && first != r.id {
				t.Errorf("after %q, %s became %s", fault, first, r.id)
			}
			if r.node == 0 && len(idOf) > 50 {
				return fault
			}
			return echoDelta(r)
		})
		runAdds(t, f.dial(t, Config{Silence: briefSilence}), 200)
	}
}

func TestACancelledBatchTellsWhatWasSent(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	f := startFakes(t, 1, func(request) string {
		cancel()
		return freeze
	})
	c, b := f.dial(t, Config{}), new(Batch)
	b.Set("k", nil)
	b.Set("k", nil)
	replies, err := c.Run(ctx, b)
	if idOf(err) != strings.Replace(f.requests()[0].id, "@", ":", 1) || !errors.Is(replies[1].Err, ErrNotApplied) || !errors.Is(replies[1].Err, context.Canceled) {
		t.Errorf("got %+v", replies)
	}
}
