package e2e

import (
	"bytes"
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/creds"
)

func dialClient(t *testing.T, grid *local.Cluster) *client.Client {
	t.Helper()
	c, err := client.Dial(t.Context(), client.Config{Addrs: grid.Addrs(), RetryFor: patience})
	must(t, err)
	t.Cleanup(c.Close)
	return c
}

// got unwraps a call that must succeed; a failure shows as a wrong value.
func got[T any](value T, err error) any {
	if err != nil {
		return err
	}
	return value
}

func same(t *testing.T, got, want any) {
	t.Helper()
	if got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

func incremented(current []byte) ([]byte, error) {
	n, _ := strconv.Atoi(string(current)) // absent counts as 0
	return strconv.AppendInt(nil, int64(n+1), 10), nil
}

func TestGoClient(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3, Flags: []string{"--require-ids"}})
	c := dialClient(t, grid)
	t.Run("registers", func(t *testing.T) { clientRegisters(t, c) })
	t.Run("counters", func(t *testing.T) { clientCounters(t, c) })
	t.Run("ids", func(t *testing.T) { clientIDs(t, c) })
	t.Run("update", func(t *testing.T) { clientUpdate(t, c) })
	t.Run("leases", func(t *testing.T) { clientLeases(t, c) })
	t.Run("ties", func(t *testing.T) { clientTies(t, c) })
	t.Run("examples", func(t *testing.T) { goExamples(t, grid.Nodes[0].Addr) })
}

func clientRegisters(t *testing.T, c *client.Client) {
	ctx := t.Context()
	made, err := c.CompareAndSwap(ctx, "r", 0, []byte("hello"))
	must(t, err)
	same(t, got(c.Set(ctx, "r", nil, client.IfVersion(0))), client.Result{Version: made.Version})
	patched, err := c.Patch(ctx, "r", 1, []byte("u"), client.IfVersion(made.Version))
	must(t, err)
	value, err := c.Wait(ctx, "r", made.Version)
	if err != nil || string(value.Data) != "hullo" || value.Version != patched.Version {
		t.Errorf("after the patch: %v, %v", value, err)
	}
	for _, data := range [][]byte{{}, bytes.Repeat([]byte{0xff}, client.MaxValue)} {
		_, err = c.Set(ctx, "r", data)
		must(t, err)
		if value, err = c.Get(ctx, "r"); err != nil || !value.Exists() || !bytes.Equal(value.Data, data) {
			t.Errorf("%d bytes came back as %d, %v", len(data), len(value.Data), err)
		}
	}
	brief, err := c.Set(ctx, "r", []byte("x"), client.TTL(50*time.Millisecond))
	must(t, err)
	if value, err = c.Wait(ctx, "r", brief.Version); err != nil || value.Exists() {
		t.Errorf("after the expiry: %v, %v", value, err)
	}
	same(t, got(c.Delete(ctx, "r")), client.Result{})
}

func clientCounters(t *testing.T, c *client.Client) {
	ctx := t.Context()
	quota := c.Quota("q", 10, time.Hour)
	same(t, got(quota.Book(ctx, "ride", 7)), client.Usage{Applied: true, Used: 7, Left: 3})
	same(t, got(quota.Take(ctx, 4)), client.Usage{Used: 7, Left: 3})
	same(t, got(quota.GiveBack(ctx, "ride", 8)), client.Usage{Used: 7, Left: 3})
	same(t, got(quota.GiveBack(ctx, "ride", 2)), client.Usage{Applied: true, Used: 5, Left: 5})
	if count, err := c.Add(ctx, "q", -6, client.Min(0)); err != nil || count.Applied || count.Number != 5 {
		t.Errorf("below the bound: %v, %v", count, err)
	}
	same(t, got(c.Eval(ctx, "return redis.call('INCRBY', KEYS[1], ARGV[1])", "q", []string{"3"})), int64(8))
	same(t, got(quota.Used(ctx)), int64(8))
	same(t, got(c.Exec(ctx, "PERSIST", "q")), int64(1))
}

func clientIDs(t *testing.T, c *client.Client) {
	ctx := t.Context()
	at := func(lane string, d time.Duration) string {
		return lane + ":" + strconv.FormatInt(time.Now().Add(d).UnixMicro(), 10)
	}
	ran, closed := at("a", 0), at("b", 0)
	first := got(c.Add(ctx, "i", 1, client.WithID(ran)))
	same(t, got(c.Add(ctx, "i", 1, client.WithID(ran))), first)
	if saved, err := c.Resolve(ctx, "i", ran); err != nil || saved.([]any)[2] != int64(1) {
		t.Errorf("resolve: %v, %v", saved, err)
	}
	_, resolved := c.Resolve(ctx, "i", closed)
	_, late := c.Add(ctx, "i", 1, client.WithID(closed))
	_, ahead := c.Add(ctx, "i", 1, client.WithID(at("c", time.Hour)))
	if !errors.Is(resolved, client.ErrNotApplied) || !errors.Is(late, client.ErrNotApplied) || !errors.Is(ahead, client.ErrUnknown) {
		t.Errorf("resolved: %v; late: %v; ahead: %v", resolved, late, ahead)
	}
	// A script cannot talk the client into running it again.
	_, err := c.Eval(ctx, "redis.call('INCR', KEYS[1]) return redis.error_reply('NOTAPPLIED')", "i", nil)
	if n, _ := c.Number(ctx, "i"); !errors.Is(err, client.ErrNotApplied) || n != 1 {
		t.Errorf("the counter is %d after %v", n, err)
	}
}

func clientUpdate(t *testing.T, c *client.Client) {
	ctx := t.Context()
	_, err := c.Set(ctx, "u", []byte("1"), client.TTL(time.Hour))
	must(t, err)
	value, err := c.Update(ctx, "u", incremented)
	if ttl, _ := c.Query(ctx, "TTL", "u"); err != nil || string(value.Data) != "2" || ttl.(int64) <= 0 {
		t.Errorf("got %q with a TTL of %v, %v", value.Data, ttl, err)
	}
	_, err = c.Update(ctx, "u", func([]byte) ([]byte, error) { return nil, nil })
	must(t, err)
	same(t, got(c.Query(ctx, "EXISTS", "u")), int64(0))
}

func clientLeases(t *testing.T, c *client.Client) {
	ctx := t.Context()
	first, err := c.TryAcquire(ctx, "l", "one", 3*time.Second)
	must(t, err)
	_, held := c.TryAcquire(ctx, "l", "two", time.Minute)
	_, wrong := c.Add(ctx, "l", 1)
	if !errors.Is(held, client.ErrLeaseHeld) || !errors.Is(wrong, client.ErrWrongType) {
		t.Errorf("held: %v; add: %v", held, wrong)
	}
	granted := first.Deadline()
	eventually(t, "it is renewed", func() bool { return first.Deadline().After(granted) })
	time.AfterFunc(100*time.Millisecond, func() { _ = first.Release(ctx) })
	second, err := c.Acquire(ctx, "l", "two", 3*time.Second)
	must(t, err)
	if !errors.Is(first.Err(), client.ErrLeaseReleased) || second.Token() <= first.Token() {
		t.Errorf("token %d follows %d, which is %v", second.Token(), first.Token(), first.Err())
	}
	_, err = c.Delete(ctx, "l")
	must(t, err)
	<-second.Done()
	if err := second.Release(ctx); !errors.Is(err, client.ErrLeaseLost) {
		t.Errorf("releasing a broken lease: %v", err)
	}
}

func clientTies(t *testing.T, c *client.Client) {
	const key = "{tie}:n"
	ctx := t.Context()
	lease, err := c.TryAcquire(ctx, "tie", "one", time.Hour)
	must(t, err)
	held := client.IfLease(lease.Key(), lease.Token())
	write := func(applied bool) {
		var b client.Batch
		b.Set(key, []byte("10"), held)
		b.Delete(key, held)
		b.Add(key, 25, held)
		b.Patch(key, 0, []byte("3"), held)
		replies, err := c.Run(ctx, &b)
		must(t, err)
		for _, reply := range replies {
			same(t, reply.Applied, applied)
		}
		same(t, got(c.Query(ctx, "GET", key)), "35")
	}
	write(true)
	must(t, lease.Release(ctx))
	write(false)
}

func goExamples(t *testing.T, addr string) {
	for name, want := range map[string]string{
		"surge":    "raised it to 2.73",
		"quota":    "refused 90 minutes, 60 left",
		"promo":    "1000 of 5000 riders got the discount, and the counter says 1000",
		"dispatch": "airport offered a ride",
	} {
		out, err := exec.CommandContext(t.Context(), "go", "run", "../../examples/"+name, "-addr", addr).CombinedOutput()
		if err != nil || !strings.Contains(string(out), want) {
			t.Errorf("%s: %v\n%s", name, err, out)
		}
	}
}

// countingLoad increments keys in every way that the client offers, and tallies
// the acknowledgements.
type countingLoad struct {
	acknowledged [24]atomic.Int64
	stop         atomic.Bool
	group        sync.WaitGroup
}

func (l *countingLoad) start(t *testing.T, c *client.Client) {
	for i := range l.acknowledged {
		key := "count:" + strconv.Itoa(i)
		l.group.Go(func() {
			for !l.stop.Load() {
				if err := incrementBy(t.Context(), c, key, i%3); err != nil {
					t.Error(err)
					return
				}
				l.acknowledged[i].Add(1)
			}
		})
	}
}

func incrementBy(ctx context.Context, c *client.Client, key string, way int) (err error) {
	switch way {
	case 0:
		_, err = c.Add(ctx, key, 1)
	case 1:
		_, err = c.Update(ctx, key, incremented)
	default:
		_, err = c.Eval(ctx, "return redis.call('INCR', KEYS[1])", key, nil)
	}
	return err
}

func (l *countingLoad) awaitProgress(t *testing.T) {
	t.Helper()
	for i := range l.acknowledged {
		target := l.acknowledged[i].Load() + 5
		eventually(t, "every key moves on", func() bool { return l.acknowledged[i].Load() >= target || t.Failed() })
	}
}

func TestGoClientCountsExactlyThroughFaults(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	var load countingLoad
	finish := func() { load.stop.Store(true); load.group.Wait() }
	defer finish()
	for range 3 {
		load.start(t, dialClient(t, grid))
	}
	for _, fault := range []func(){grid.Nodes[0].Kill, grid.Nodes[1].Pause, grid.Nodes[2].Kill} {
		load.awaitProgress(t)
		fault()
		load.awaitProgress(t)
		grid.Nodes[1].Resume()
		heal(t, grid)
	}
	grid.Kill()
	heal(t, grid)
	load.awaitProgress(t)
	finish()
	c := dialClient(t, grid)
	for i := range load.acknowledged {
		same(t, got(c.Number(t.Context(), "count:"+strconv.Itoa(i))), load.acknowledged[i].Load())
	}
}

func TestGoClientWithCredentials(t *testing.T) {
	t.Parallel()
	dir, passwords, _ := makeCreds(t)
	grid := found(t, local.Options{Nodes: 1, Creds: dir})
	secure, err := client.LoadTLS(filepath.Join(dir, creds.CAFile))
	must(t, err)
	add := func(password string) error {
		c, err := client.Dial(t.Context(), client.Config{Addrs: grid.Addrs(), TLS: secure, Password: password})
		if err == nil {
			defer c.Close()
			_, err = c.Add(t.Context(), "k", 1)
		}
		return err
	}
	must(t, add(passwords.writer))
	for _, password := range []string{"", "wrong", passwords.reader} {
		if err := add(password); !errors.Is(err, client.ErrDenied) {
			t.Errorf("got %v", err)
		}
	}
}
