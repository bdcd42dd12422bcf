package clients

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-redis/redis_rate/v10"
	"github.com/go-redsync/redsync/v4"
	"github.com/go-redsync/redsync/v4/redis/goredis/v9"
	"github.com/redis/go-redis/v9"

	"github.com/regrid/regrid/clients/go/regridredis"
)

// This file tests the package in clients/go.

const countSource = "return redis.call('INCR', KEYS[1])"

var (
	count = redis.NewScript(countSource)
	// slowRate gives nothing back while a test runs.
	slowRate = redis_rate.Limit{Rate: 1, Period: time.Hour, Burst: 100_000}
)

type worker struct {
	client          redis.UniversalClient
	shared, own     string
	rounds, longest atomic.Int64
}

// round adds 1 to each of the worker's keys, in every way.
func (w *worker) round(ctx context.Context) error {
	c, registers, number := w.client, regridredis.Registers{Client: w.client}, w.rounds.Load()
	_, added := registers.Add(ctx, w.shared+"register", 1)
	_, limited := redis_rate.NewLimiter(c).Allow(ctx, w.shared, slowRate)
	tx := c.TxPipeline()
	tx.Incr(ctx, w.shared+"transaction")
	_, committed := tx.Exec(ctx)

	lock := redsync.New(goredis.NewPool(c)).NewMutex(w.own+"lock", redsync.WithExpiry(time.Hour))
	locked := lock.TryLock()
	p := c.Pipeline()
	before, sum, after := p.Get(ctx, w.own), p.Incr(ctx, w.own), p.Get(ctx, w.own)
	_, piped := p.Exec(ctx)
	if piped == nil && (before.Val() != fmt.Sprint(number) || sum.Val() != number+1 || after.Val() != fmt.Sprint(number+1)) {
		piped = fmt.Errorf("in round %d: %v; %v; %v", number, before, sum, after)
	}
	_, unlocked := lock.Unlock()
	return errors.Join(added, limited, committed, locked, piped, unlocked, w.deleteSeveral(ctx),
		c.Incr(ctx, w.shared+"plain").Err(), count.Run(ctx, c, []string{w.shared + "script"}).Err())
}

// deleteSeveral would count too few if a repeat had no receipts.
func (w *worker) deleteSeveral(ctx context.Context) error {
	keys := []string{w.own + "a", w.own + "b", w.own + "c"}
	for _, key := range keys {
		if err := w.client.Set(ctx, key, 1, 0).Err(); err != nil {
			return err
		}
	}
	if deleted := w.client.Del(ctx, keys...); deleted.Val() != int64(len(keys)) {
		return errors.New(deleted.String())
	}
	return nil
}

func (w *worker) work(t *testing.T, stop *atomic.Bool) {
	err := w.client.Set(t.Context(), w.own, 0, 0).Err()
	for ; err == nil && !stop.Load(); w.rounds.Add(1) {
		began := time.Now()
		err = w.round(t.Context())
		w.longest.Store(max(w.longest.Load(), time.Since(began).Milliseconds()))
	}
	if err != nil {
		t.Error(err)
	}
}

func TestCountsAreExactThroughKillsAndFreezes(t *testing.T) {
	r, password := startRig(t, "-creds", os.Getenv("SECURE_CREDS")), os.Getenv("SECURE_PASSWORD")
	var workers []*worker
	for _, addr := range r.addrs[:2] {
		for _, c := range []redis.UniversalClient{
			regridredis.New(redis.NewClient, &redis.Options{Addr: addr, TLSConfig: secureConfig(t), Password: password}),
			regridredis.New(redis.NewClusterClient, &redis.ClusterOptions{
				Addrs: []string{addr}, TLSConfig: secureConfig(t), Password: password,
			}),
		} {
			defer c.Close()
			shared := rand.Text()
			for range 8 {
				workers = append(workers, &worker{client: c, shared: shared, own: rand.Text()})
			}
		}
	}
	var stop atomic.Bool
	var working sync.WaitGroup
	for _, w := range workers {
		working.Go(func() { w.work(t, &stop) })
	}
	for _, fault := range []string{"thaw 0", "kill 0", "mend", "freeze 1", "thaw 1"} {
		r.cause(t, fault)
		t.Logf("%s: the longest round took %d ms", fault, awaitRounds(t, workers))
	}
	stop.Store(true)
	working.Wait()
	checkCounts(t, workers)
}

// awaitRounds waits for more rounds of every worker, and returns the longest's milliseconds.
func awaitRounds(t *testing.T, workers []*worker) (longest int64) {
	for _, w := range workers {
		for goal := w.rounds.Load() + 2; w.rounds.Load() < goal && !t.Failed(); {
			time.Sleep(time.Millisecond)
		}
		longest = max(longest, w.longest.Swap(0))
	}
	return longest
}

func checkCounts(t *testing.T, workers []*worker) {
	c, rounds := workers[0].client, map[string]int{}
	for _, w := range workers {
		rounds[w.shared] += int(w.rounds.Load())
	}
	for shared, want := range rounds {
		for _, way := range []string{"plain", "script", "transaction", "register"} {
			expect(t, c.Get(t.Context(), shared+way), fmt.Sprint(want))
		}
		left, err := redis_rate.NewLimiter(c).AllowN(t.Context(), shared, slowRate, 0)
		must(t, err)
		if left.Remaining != slowRate.Burst-want {
			t.Errorf("the rate limiter counted %d of %d", slowRate.Burst-left.Remaining, want)
		}
	}
}

func connect(t *testing.T, options redis.Options) *redis.Client {
	c := regridredis.New(redis.NewClient, &options)
	t.Cleanup(func() { c.Close() })
	must(t, c.Ping(t.Context()).Err())
	return c
}

func TestEachFaultOnItsOwn(t *testing.T) {
	r := startRig(t)
	for name, test := range map[string]func(*testing.T, *rig, *redis.Client, string){
		"lost replies": lostReplies, "lost script": lostScript, "watch": watchOutlivesItsNode,
		"registers": registersAndLeases, "large": largePipeline,
		"subscription": subscription, "spent": spentConnection, "own slots": ownSlots, "deadline": pipelineAtItsDeadline,
	} {
		t.Run(name, func(t *testing.T) {
			defer r.cause(t, "mend")
			throughProxy := func(ctx context.Context, network, addr string) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, network, strings.Replace(addr, r.addrs[0], r.proxy, 1))
			}
			c := connect(t, redis.Options{Addr: r.addrs[0], Dialer: throughProxy})
			test(t, r, c, keyOwnedBy(t, c, r.addrs[0]))
		})
	}
}

// keyOwnedBy draws keys until that node has the slot of one.
func keyOwnedBy(t *testing.T, c *redis.Client, addr string) string {
	routes, err := c.Do(t.Context(), "CLUSTER", "ROUTES").Slice()
	must(t, err)
	for {
		key := rand.Text()
		slot, runs := c.ClusterKeySlot(t.Context(), key).Val(), routes[1].([]any)
		run := runs[slices.IndexFunc(runs, func(run any) bool { return run.([]any)[0].(int64) >= slot })].([]any)
		if routes[0].([]any)[run[1].(int64)].([]any)[0] == addr || t.Context().Err() != nil {
			return key
		}
	}
}

func lostReplies(t *testing.T, r *rig, c *redis.Client, key string) {
	ctx, p := t.Context(), c.Pipeline()
	must(t, count.Load(ctx, c).Err())
	r.cause(t, "deafen")
	before, first, second, after := p.Get(ctx, key), p.Incr(ctx, key), count.EvalSha(ctx, p, []string{key}), p.Get(ctx, key)
	_, _ = p.Exec(ctx) // each command has its own error
	expect(t, before, "redis: nil")
	expect(t, first, "1")
	expect(t, second, "2")
	expect(t, after, "2")
}

func lostScript(t *testing.T, r *rig, c *redis.Client, key string) {
	stock := redis.NewClient(&redis.Options{Addr: r.addrs[0]})
	defer stock.Close()
	source := countSource + " -- " + key
	_ = stock.EvalRO(t.Context(), source, []string{key}) // It fails, but the node remembers it. SCRIPT LOAD would tell all nodes.
	r.cause(t, "deafen")
	expect(t, c.EvalSha(t.Context(), redis.NewScript(source).Hash(), []string{key}), "1")
}

// guardedIncr increments a watched key, after calling meanwhile.
func guardedIncr(ctx context.Context, c redis.UniversalClient, key string, meanwhile func()) error {
	return c.Watch(ctx, func(tx *redis.Tx) error {
		meanwhile()
		_, err := tx.TxPipelined(ctx, func(p redis.Pipeliner) error { return p.Incr(ctx, key).Err() })
		return err
	}, key)
}

func watchOutlivesItsNode(t *testing.T, r *rig, c *redis.Client, key string) {
	ctx := t.Context()
	must(t, guardedIncr(ctx, c, key, func() { r.cause(t, "deafen") }))
	if err := guardedIncr(ctx, c, key, func() { c.Incr(ctx, key) }); !errors.Is(err, redis.TxFailedErr) {
		t.Errorf("after a change: %v", err)
	}
	conn := c.Conn()
	defer conn.Close()
	expect(t, conn.Do(ctx, "WATCH", key, "other"), "CROSSSLOT ")
	expect(t, conn.Do(ctx, "MULTI"), "OK")
	expect(t, conn.Do(ctx, "INCR", key), "QUEUED")
	expect(t, conn.Do(ctx, "EXEC"), "EXECABORT ")
	expect(t, c.Get(ctx, key), "2")
}

func registersAndLeases(t *testing.T, r *rig, c *redis.Client, key string) {
	ctx, registers := t.Context(), regridredis.Registers{Client: c}
	set, err := registers.Set(ctx, key, 10, "IFVER", 0)
	must(t, err)
	want := func(applied bool, changes, number int64, value string) func(regridredis.Result, error) {
		return func(got regridredis.Result, err error) {
			t.Helper()
			must(t, err)
			if got != (regridredis.Result{Applied: applied, Version: set.Version + changes, Number: number, Value: value}) {
				t.Errorf("got %+v after %+v", got, set)
			}
		}
	}
	want(false, 0, 10, "")(registers.Add(ctx, key, 5, "MAX", 12))
	want(true, 1, 0, "")(registers.Patch(ctx, key, 1, "1"))
	want(false, 1, 0, "11")(registers.Wait(ctx, key, set.Version))
	want(false, 1, 0, "11")(registers.Get(ctx, key))
	want(true, 2, 0, "")(registers.Delete(ctx, key))

	lease := acquireWithLostReplies(t, r, registers, key, 400*time.Millisecond)
	if lease.Remaining() == 0 || lease.Remaining() > time.Minute-400*time.Millisecond {
		t.Errorf("%v remains, but the stopwatch should count from the first attempt", lease.Remaining())
	}
	if other, err := registers.Acquire(ctx, key, "other", time.Minute); other != nil || err != nil {
		t.Errorf("a held lease gave %v, %v", other, err)
	}
	if held, err := lease.Renew(ctx, time.Hour); !held || lease.Remaining() < time.Minute {
		t.Errorf("renewal: %v", err)
	}
	if held, err := lease.Release(ctx); !held || lease.Remaining() != 0 {
		t.Errorf("release: %v", err)
	}
}

// acquireWithLostReplies loses every reply for so long after the grant. Its client knows only the proxy.
func acquireWithLostReplies(t *testing.T, r *rig, witness regridredis.Registers, key string, lostFor time.Duration) (lease *regridredis.Lease) {
	c := regridredis.NewWith(redis.NewClient, &redis.Options{Addr: r.proxy, ReadTimeout: time.Minute}, regridredis.Settings{NoDiscovery: true})
	t.Cleanup(func() { c.Close() })
	r.cause(t, "deafen")
	ended := make(chan error)
	go func() {
		var err error
		lease, err = regridredis.Registers{Client: c}.Acquire(t.Context(), key, "me", time.Minute)
		ended <- err
	}()
	_, err := witness.Wait(t.Context(), key, 0)
	must(t, err)
	time.Sleep(lostFor)
	r.cause(t, "mend")
	must(t, <-ended)
	return lease
}

func subscription(t *testing.T, r *rig, _ *redis.Client, key string) {
	for _, protocol := range []int{2, 3} {
		sub := connect(t, redis.Options{Addr: r.addrs[0], Protocol: protocol}).Subscribe(t.Context())
		messages := sub.Channel()
		for _, channel := range []string{key, key + "2"} {
			must(t, sub.Subscribe(t.Context(), channel))
			must(t, sub.Ping(t.Context()))
			if message := <-messages; message.Channel != channel {
				t.Errorf("got %v", message)
			}
		}
		must(t, sub.Close())
	}
}

func largePipeline(t *testing.T, r *rig, _ *redis.Client, key string) {
	ctx, p, large := t.Context(), connect(t, redis.Options{Addr: r.addrs[0], Protocol: 2}).Pipeline(), strings.Repeat("x", 1<<20)
	p.Set(ctx, key, large, 0)
	old := p.GetDel(ctx, key)
	for range 3000 {
		p.Incr(ctx, key)
	}
	sum := p.Get(ctx, key)
	_, err := p.Exec(ctx)
	must(t, err)
	expect(t, old, large)
	expect(t, sum, "3000")
}

// connTaker is a hook that dials one more connection, for the test's own use.
type connTaker struct{ conn net.Conn }

func (h *connTaker) DialHook(next redis.DialHook) redis.DialHook {
	return func(ctx context.Context, network, addr string) (_ net.Conn, err error) {
		if h.conn, err = next(ctx, network, addr); err != nil {
			return nil, err
		}
		return next(ctx, network, addr)
	}
}

func (*connTaker) ProcessHook(next redis.ProcessHook) redis.ProcessHook { return next }

func (*connTaker) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return next
}

// In full duplex, go-redis would take a failed Write for a reason to send again what it has not parsed yet.
func spentConnection(t *testing.T, r *rig, c *redis.Client, key string) {
	other, taker := regridredis.New(redis.NewClient, &redis.Options{Addr: r.proxy}), new(connTaker)
	defer other.Close()
	other.AddHook(taker)
	must(t, other.Ping(t.Context()).Err())
	conn := taker.conn
	defer conn.Close()
	_, err := io.WriteString(conn, "*1\r\n$4\r\nQUIT\r\n")
	must(t, err)
	_, err = io.ReadFull(conn, make([]byte, len("+OK\r\n")))
	must(t, err)
	_, err = fmt.Fprintf(conn, "*2\r\n$4\r\nINCR\r\n$%d\r\n%s\r\n", len(key), key)
	must(t, err)
	if rest, err := io.ReadAll(conn); len(rest) > 0 || err != nil {
		t.Errorf("got %q, %v", rest, err)
	}
	expect(t, c.Get(t.Context(), key), "redis: nil")
	expect(t, c.Do(t.Context(), "ACL", "WHOAMI"), "default")
	must(t, c.Watch(t.Context(), func(*redis.Tx) error { return nil }, key, key))
}

func ownSlots(t *testing.T, r *rig, _ *redis.Client, key string) {
	c := regridredis.New(redis.NewClusterClient, &redis.ClusterOptions{
		ClusterSlots: func(context.Context) ([]redis.ClusterSlot, error) {
			return []redis.ClusterSlot{
				{End: 8000, Nodes: []redis.ClusterNode{{Addr: r.addrs[0]}}},
				{Start: 8001, End: 16383, Nodes: []redis.ClusterNode{{Addr: r.addrs[1]}}},
			}, nil
		},
	})
	defer c.Close()
	var masters atomic.Int32
	must(t, c.ForEachMaster(t.Context(), func(ctx context.Context, node *redis.Client) error {
		masters.Add(1)
		return node.Incr(ctx, key).Err()
	}))
	if masters.Load() != 1 {
		t.Errorf("it sees %d nodes", masters.Load())
	}
}

// pipelineAtItsDeadline has a frozen node, which owns some of the keys.
func pipelineAtItsDeadline(t *testing.T, r *rig, direct *redis.Client, key string) {
	c := regridredis.New(redis.NewClusterClient, &redis.ClusterOptions{Addrs: r.addrs[:1], ContextTimeoutEnabled: true})
	defer c.Close()
	must(t, c.Incr(t.Context(), key).Err())
	r.cause(t, "freeze 1")
	ctx, cancel := context.WithTimeout(t.Context(), 400*time.Millisecond)
	defer cancel()
	writes, _ := c.Pipelined(ctx, func(p redis.Pipeliner) error { // each has its own error
		for i := range 30 {
			p.Incr(ctx, fmt.Sprint(key, i))
		}
		return nil
	})
	r.cause(t, "mend")
	for i, write := range writes {
		if _, unknown := regridredis.UnknownID(write.Err()); write.Err() != nil && !unknown {
			expect(t, direct.Exists(t.Context(), fmt.Sprint(key, i)), "0")
		}
	}
}

func TestUnsafeModesAreRefused(t *testing.T) {
	for name, wrap := range map[string]func(){
		"Sentinel": func() { regridredis.New(redis.NewUniversalClient, &redis.UniversalOptions{MasterName: "main"}) },
		"Unix":     func() { regridredis.New(redis.NewClient, &redis.Options{Network: "unix", Addr: "regrid.sock"}) },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if text := fmt.Sprint(recover()); !strings.Contains(text, name) {
					t.Errorf("got %s", text)
				}
			}()
			wrap()
		})
	}
}

func TestAShortDialTimeoutStillReachesTheOtherNodes(t *testing.T) {
	const dead = "127.0.0.1:1"
	dial := func(ctx context.Context, network, addr string) (net.Conn, error) {
		if addr == dead {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return new(net.Dialer).DialContext(ctx, network, addr)
	}
	options := &redis.Options{Addr: dead, Dialer: dial, DialTimeout: 400 * time.Millisecond}
	c := regridredis.New(redis.NewClient, options, "127.0.0.1:"+os.Getenv("OPEN_PORT"))
	defer c.Close()
	for began := time.Now(); c.Ping(t.Context()).Err() != nil; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("it never left its own address")
		}
	}
}

// In this test no node can be reached until the client has failed in each way. Its connections then serve.
func TestAClientThatStartsInAnOutage(t *testing.T) {
	for name, cluster := range map[string]bool{"plain": false, "cluster": true} {
		t.Run(name, func(t *testing.T) {
			var up atomic.Bool
			c := regridredis.New(redis.NewUniversalClient, &redis.UniversalOptions{
				Addrs: []string{"127.0.0.1:" + os.Getenv("OPEN_PORT")}, IsClusterMode: cluster, ClientName: "till", ReadOnly: true,
				ReadTimeout: time.Second, ContextTimeoutEnabled: true, MaxRetries: -1,
				Dialer: func(ctx context.Context, network, addr string) (net.Conn, error) {
					if !up.Load() {
						return nil, errors.New("no route")
					}
					return new(net.Dialer).DialContext(ctx, network, addr)
				},
			})
			defer c.Close()
			ctx, key, id := t.Context(), rand.Text(), fmt.Sprint("till:", time.Now().UnixMicro())
			repeat := c.Do(ctx, "ONCE", id, "INCR", key)
			if got, _ := regridredis.UnknownID(repeat.Err()); got != id {
				t.Error(repeat)
			}
			expect(t, c.Incr(ctx, key), "ERR CLUSTERDOWN no node answered: no route")
			if _, err := c.TxPipelined(ctx, func(p redis.Pipeliner) error { return p.Incr(ctx, key).Err() }); !redis.HasErrorPrefix(err, "CLUSTERDOWN") {
				t.Errorf("a transaction got %v", err)
			}
			up.Store(true)
			for began := time.Now(); c.Do(ctx, "ONCE", id, "INCR", key).Err() != nil; {
				if time.Since(began) > time.Minute {
					t.Fatal("it never connected")
				}
			}
			expect(t, c.Get(ctx, key), "1")
		})
	}
}

func TestASpentConnectionGivesNoBareEOF(t *testing.T) {
	c := connect(t, redis.Options{Addr: "127.0.0.1:" + os.Getenv("OPEN_PORT"), PoolSize: 1, MaxRetries: -1})
	must(t, c.Do(t.Context(), "QUIT").Err())
	expect(t, c.Incr(t.Context(), rand.Text()), "1")
}
