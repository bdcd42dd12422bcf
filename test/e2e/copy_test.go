package e2e

import (
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/backup/source"
	"github.com/regrid/regrid/internal/check/local"
)

// serveValkey starts a server. In its flags, SPARE stands for a second port, which is returned.
func serveValkey(t *testing.T, flags ...string) (_ *redis.Client, spare string) {
	first, ports, err := local.ReservePorts(2)
	must(t, err)
	t.Cleanup(ports.Release)
	spare = strconv.Itoa(first + 1)
	if i := slices.Index(flags, "SPARE"); i >= 0 {
		flags[i] = spare
	}
	runValkey(t, append(flags, "--bind", "127.0.0.1", "--port", strconv.Itoa(first))...)
	addr := net.JoinHostPort("127.0.0.1", strconv.Itoa(first))
	talkTo(t, "tcp", addr)
	c := redis.NewClient(&redis.Options{Addr: addr, Protocol: 2, PoolSize: 1, ReadTimeout: patience})
	t.Cleanup(func() { c.Close() })
	return c, spare
}

// serveValkeyCluster starts three primaries, and last a replica of the first.
func serveValkeyCluster(t *testing.T) (_ *redis.ClusterClient, nodes []*redis.Client) {
	ctx := t.Context()
	for i, bounds := 0, []int{0, 5000, 11000, 16384}; i < len(bounds); i++ {
		node, bus := serveValkey(t, "--cluster-enabled", "yes", "--cluster-port", "SPARE")
		must(t, node.Do(ctx, "CLUSTER", "SET-CONFIG-EPOCH", i+1).Err())
		if i < 3 {
			must(t, node.Do(ctx, "CLUSTER", "ADDSLOTSRANGE", bounds[i], bounds[i+1]-1).Err())
		}
		host, port, _ := net.SplitHostPort(node.Options().Addr)
		for _, earlier := range nodes {
			must(t, earlier.Do(ctx, "CLUSTER", "MEET", host, port, bus).Err())
		}
		nodes = append(nodes, node)
	}
	for _, node := range nodes {
		eventually(t, "Valkey's cluster is up", func() bool { return strings.Contains(node.ClusterInfo(ctx).Val(), "cluster_state:ok") })
	}
	must(t, nodes[3].ClusterReplicate(ctx, nodes[0].ClusterMyID(ctx).Val()).Err())
	c := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{nodes[0].Options().Addr}, Protocol: 2, ReadTimeout: patience})
	t.Cleanup(func() { c.Close() })
	return c, nodes
}

// fillValkey writes so many keys of each type, every other one with an expiry, and returns their names.
func fillValkey(t *testing.T, from redis.UniversalClient, prefix string, count, members int) (keys []string) {
	ctx, pipe := t.Context(), from.Pipeline()
	for i := range count {
		writes := map[string][]any{"SET": {strings.Repeat("\xfe\r\n", i%100)}, "ZADD": {"-inf", ""}}
		for m := range members {
			member := fmt.Sprintf("\xff%060d", m)
			writes["HSET"], writes["ZADD"] = append(writes["HSET"], member, i), append(writes["ZADD"], float64(m%7)/8, member)
			writes["SADD"], writes["RPUSH"] = append(writes["SADD"], member), append(writes["RPUSH"], member[:60])
		}
		for command, args := range writes {
			key := fmt.Sprint(prefix, command, i)
			if pipe.Do(ctx, append([]any{command, key}, args...)...); i%2 == 0 {
				pipe.Do(ctx, "PEXPIRE", key, 7_000_000+i)
			}
			keys = append(keys, key)
		}
	}
	_, err := pipe.Exec(ctx)
	must(t, err)
	return keys
}

func compareWithValkey(t *testing.T, from redis.UniversalClient, to *client.Client, keys []string) {
	ctx := t.Context()
	same(t, got(to.Query(ctx, "DBSIZE")), int64(len(keys)))
	theirs := func(words ...string) any {
		var args []any
		for _, word := range words {
			args = append(args, word)
		}
		return got(from.Do(ctx, args...).Result())
	}
	ours := func(words ...string) any { return got(to.Query(ctx, words[0], words[1:]...)) }
	for _, key := range keys {
		if want, has := contentsOf(theirs, key), contentsOf(ours, key); has != want {
			t.Fatalf("%q holds %.200q, not %.200q", key, has, want)
		}
		if want, has := theirs("PEXPIRETIME", key).(int64), ours("PEXPIRETIME", key).(int64); has < want || has > want+50 || want < 0 && has != want {
			t.Fatalf("%q expires at %d, not %d", key, has, want)
		}
	}
}

// contentsOf reads a key of any size, by commands that both servers have.
func contentsOf(ask func(words ...string) any, key string) string {
	kind, items := ask("TYPE", key).(string), []string{}
	switch kind {
	case "string":
		items = append(items, ask("GET", key).(string))
	case "list":
		for at := int64(0); at < ask("LLEN", key).(int64); at += 5000 {
			items = append(items, fmt.Sprintf("%q", ask("LRANGE", key, fmt.Sprint(at), fmt.Sprint(at+4999))))
		}
	default:
		for cursor, more := "0", true; more; more = cursor != "0" {
			page := ask(kind[:1]+"SCAN", key, cursor, "COUNT", "1000").([]any)
			for item := range slices.Chunk(page[1].([]any), map[string]int{"set": 1, "zset": 2, "hash": 2}[kind]) {
				items = append(items, fmt.Sprintf("%q", item))
			}
			cursor = page[0].(string)
		}
		slices.Sort(items)
	}
	return fmt.Sprint(kind, items)
}

// runImport fails unless the command's output has all the wanted texts, and nothing of the password "s3cr/et #@".
func runImport(t *testing.T, env, args []string, succeeds bool, want ...string) {
	t.Helper()
	out, err := regrid(t, env, append([]string{"import"}, args...)...)
	if (err == nil) != succeeds || strings.Contains(out, "s3cr") || slices.ContainsFunc(want, func(text string) bool { return !strings.Contains(out, text) }) {
		t.Fatalf("%q should give %q, but gives %v:\n%.3000s", args, want, err, out)
	}
}

func TestACopyFromValkeyListsWhatItLeavesOut(t *testing.T) {
	t.Parallel()
	from, _ := serveValkey(t)
	ctx, grid := t.Context(), found(t, local.Options{Nodes: 1, Flags: []string{"--require-ids"}})
	to, args := dialClient(t, grid), []string{"--addr", grid.Nodes[0].Addr, "--from", "redis://" + from.Options().Addr}
	keys, others := fillValkey(t, from, "[*\xff", 2, 20_000), fillValkey(t, from, "[a", 20, 3)
	for _, command := range [][]any{
		{"XADD", "events", "*", "a", 1}, {"SETRANGE", "long\n", client.MaxValue, "x"}, {"SET", strings.Repeat("k", client.MaxKey+1), 1},
		{"HSET", "session", "a", 1, "b", 2}, {"HEXPIRE", "session", 9000, "FIELDS", 1, "b"}, {"SADD", "wide", strings.Repeat("m", client.MaxValue)},
		{"EVAL", "for i = 1, 200 do redis.call('RPUSH', KEYS[1], string.rep('m', 1e6)) end return 1", 1, "huge"},
	} {
		must(t, from.Do(ctx, command...).Err())
	}
	reasons := []string{
		`"events": regrid has no type "stream"`, `"long\n": the value has 1048577 bytes`, `k": the key has 1025 bytes`,
		`"session": some of the hash's fields`, `"wide": the set is over the limit`, `"huge": the collection is over`, "6 keys were left out",
	}
	runImport(t, nil, append(args, "--check"), false, append(reasons, "110 keys can be copied")...)
	runImport(t, nil, append(args, "--prefix", "[*\xff"), true, "copied 10 and kept 0")
	compareWithValkey(t, from, to, keys)
	runImport(t, nil, args, false, append(reasons, "copied 100 and kept 10")...)
	fillValkey(t, from, "[a", 20, 4)
	runImport(t, nil, append(args, "--prefix", "[", "--overwrite"), true, "copied 110 and kept 0")
	compareWithValkey(t, from, to, append(keys, others...))
}

func TestACopyTakesTLSAPasswordAndADatabase(t *testing.T) {
	t.Parallel()
	const password = "s3cr/et #@"
	dir := filepath.Join(t.TempDir(), "creds")
	_, err := regrid(t, nil, "creds", "--out", dir)
	must(t, err)
	ca, cert, key := filepath.Join(dir, "ca.pem"), filepath.Join(dir, "node.pem"), filepath.Join(dir, "node.key")
	from, port := serveValkey(t, "--tls-port", "SPARE", "--tls-ca-cert-file", ca, "--tls-cert-file", cert, "--tls-key-file", key)
	for _, command := range [][]any{
		{"SET", "zero", 1}, {"SELECT", 7}, {"HSET", "seven", "a", 1},
		{"ACL", "SETUSER", "mover", "on", ">" + password, "%R~*", "+@read", "+@connection", "+@transaction", "+time", "+cluster|slots", "+cluster|nodes"},
		{"CONFIG", "SET", "requirepass", password},
	} {
		must(t, from.Do(t.Context(), command...).Err())
	}
	addr, at := found(t, local.Options{Nodes: 1}).Nodes[0].Addr, "127.0.0.1:"+port
	args := []string{"--addr", addr, "--from-ca", ca, "--from-cert", cert, "--from-key", key, "--from"}
	for url, want := range map[string]string{
		"rediss://" + at: "NOAUTH", "rediss://:s3cr@" + at: "WRONGPASS", "rediss://s3cr@" + at: "follows a colon",
		"rediss://:" + password + "@" + at: "percent-encoded", `"rediss://:s3cr@` + at + `"`: "--from must be", "redis://:s3cr@" + at: "rediss://",
		"rediss://:s3cr%2Fet%20%23%40@" + at + "/99": "out of range", "": "--from must be",
	} {
		runImport(t, nil, append(args, url), false, want)
	}
	runImport(t, nil, []string{"--addr", addr, "redis://:s3cr@" + at}, false, "after --from")
	runImport(t, nil, []string{"--addr", addr, "--from", "rediss://:s3cr@" + at}, false, "certificate")
	runImport(t, nil, []string{"--addr", addr, "--from", "redis://" + addr}, false, "regrid export")
	runImport(t, []string{"REGRID_FROM_PASSWORD=" + password}, append(args, "rediss://mover@"+at+"/7"), true, "copied 1 and")
	expect(t, plain, addr, "HGET seven a", "1")
	runImport(t, nil, append(args, "rediss://:s3cr%2Fet%20%23%40@"+at), true, "copied 1 and")
	expect(t, plain, addr, "GET zero", "1")
}

func TestACopyOfAValkeyClusterGoesOnAfterKills(t *testing.T) {
	t.Parallel()
	from, nodes := serveValkeyCluster(t)
	ctx, grid := t.Context(), found(t, local.Options{Nodes: 3})
	to, keys := dialClient(t, grid), append(fillValkey(t, from, "", 400, 2), fillValkey(t, from, "large", 1, 20_000)...)
	_, err := to.Exec(ctx, "REG.RESTORE", "largeSADD0", "1", "\x01a", "TYPE", "set", "PAGE", "0", "MORE") // as a killed copy leaves one
	must(t, err)

	// Each run is held in mid-copy by a primary whose transactions wait.
	gate := holdCommands(t, nodes[2], "MULTI")
	copyUntil := func(size int64, flags ...string) (*exec.Cmd, *strings.Builder) {
		cmd := exec.CommandContext(ctx, binary, append([]string{"import", "--addr", grid.Nodes[0].Addr, "--from", "redis://" + nodes[3].Options().Addr}, flags...)...)
		out := new(strings.Builder)
		cmd.Stdout, cmd.Stderr = out, out
		must(t, cmd.Start())
		eventually(t, "keys arrive", func() bool { return got(to.Query(ctx, "DBSIZE")).(int64) > size })
		return cmd, out
	}
	eventually(t, "the replica knows of the gate", func() bool { return strings.Contains(nodes[3].ClusterNodes(ctx).Val(), gate.addr) })
	killed, _ := copyUntil(50, "--slots", "0-2000,16000-16383")
	must(t, killed.Process.Kill())
	if killed.Wait() == nil {
		t.Fatal("the copy ended before it was killed")
	}
	resumed, out := copyUntil(500)
	grid.Nodes[0].Kill()
	close(gate.open)
	if err := resumed.Wait(); err != nil || strings.Contains(out.String(), "kept 0") {
		t.Fatalf("%v\n%s", err, out)
	}
	compareWithValkey(t, from, to, keys)
}

type gate struct {
	addr string
	open chan struct{}
}

// holdCommands has a node of Valkey's cluster go by an address at which commands with a word wait.
func holdCommands(t *testing.T, node *redis.Client, word string) gate {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	g := gate{listener.Addr().String(), make(chan struct{})}
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go relayNoting(caller, node.Options().Addr, word, func([]string) { <-g.open })
		}
	}()
	must(t, node.Do(t.Context(), "CONFIG", "SET", "cluster-announce-port", listener.Addr().(*net.TCPAddr).Port).Err())
	return g
}

func TestACopyFailsIfItsSourceCouldHideKeys(t *testing.T) {
	t.Parallel()
	cluster, nodes := serveValkeyCluster(t)
	ctx, flags := t.Context(), &source.Flags{From: new("redis://" + nodes[0].Options().Addr)}
	fails := func(err error, want string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, not %q", err, want)
		}
	}
	fillValkey(t, cluster, "{b}", 500, 1) // of the first node
	from, err := source.Open(ctx, flags)
	must(t, err)
	fails(from.Scan(ctx, "", func(page source.Page) error {
		if len(page.Keys) == 0 {
			return nil
		}
		return nodes[0].Do(ctx, "CLIENT", "KILL", "TYPE", "normal").Err() // as a restart would
	}), nodes[0].Options().Addr)
	must(t, from.CheckUnmoved(ctx))

	heir := nodes[1].ClusterMyID(ctx).Val()
	must(t, nodes[2].Do(ctx, "CLUSTER", "SETSLOT", 16000, "MIGRATING", heir).Err())
	_, err = source.Open(ctx, flags)
	fails(err, "keys could be missed")
	for _, node := range nodes[1:3] {
		must(t, node.Do(ctx, "CLUSTER", "SETSLOT", 16000, "NODE", heir).Err())
	}
	fails(from.CheckUnmoved(ctx), "keys could be missed")
	_, err = source.Open(ctx, flags)
	must(t, err)
	must(t, nodes[0].ClusterDelSlots(ctx, 1).Err())
	_, err = source.Open(ctx, flags)
	fails(err, "16383 slots")
}
