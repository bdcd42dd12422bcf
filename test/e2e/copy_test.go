package e2e

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/backup/source"
	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/keyslot"
)

// valkeyServer is a server, and a connection to it.
type valkeyServer struct {
	t    *testing.T
	addr string
	conn redis.Conn
	// spare is a second port, and endSlot the first that it does not own in a cluster.
	spare   string
	endSlot int
}

// do gives replies as the Go client does.
func (v *valkeyServer) do(words ...any) any {
	v.t.Helper()
	reply, err := v.conn.Do(words[0].(string), words[1:]...)
	must(v.t, err)
	return withStrings(reply)
}

func withStrings(reply any) any {
	switch reply := reply.(type) {
	case []byte:
		return string(reply)
	case []any:
		for i := range reply {
			reply[i] = withStrings(reply[i])
		}
	}
	return reply
}

func ownerAmong(nodes []*valkeyServer, key string) *valkeyServer {
	return nodes[slices.IndexFunc(nodes, func(v *valkeyServer) bool { return int(keyslot.Of([]byte(key))) < v.endSlot })]
}

// serveValkey starts a server. Among its flags, SPARE stands for that port.
func serveValkey(t *testing.T, flags ...string) *valkeyServer {
	first, ports, err := local.ReservePorts(2)
	must(t, err)
	t.Cleanup(ports.Release)
	v := &valkeyServer{t: t, addr: fmt.Sprint("127.0.0.1:", first), spare: strconv.Itoa(first + 1), endSlot: keyslot.Count}
	if i := slices.Index(flags, "SPARE"); i >= 0 {
		flags[i] = v.spare
	}
	runValkey(t, append(flags, "--bind", "127.0.0.1", "--port", strconv.Itoa(first))...)
	v.conn = redis.NewConn(talkTo(t, "tcp", v.addr).conn, patience, patience)
	return v
}

// serveValkeyCluster starts three primaries, and last a replica of the first.
func serveValkeyCluster(t *testing.T, flags ...string) (nodes []*valkeyServer) {
	firstSlot := 0
	for i, endSlot := range []int{5000, 11000, keyslot.Count, 0} {
		node := serveValkey(t, append([]string{"--cluster-enabled", "yes", "--cluster-port", "SPARE"}, flags...)...)
		if node.do("CLUSTER", "SET-CONFIG-EPOCH", i+1); endSlot > 0 {
			node.do("CLUSTER", "ADDSLOTSRANGE", firstSlot, endSlot-1)
		}
		host, port, _ := net.SplitHostPort(node.addr)
		for _, earlier := range nodes {
			earlier.do("CLUSTER", "MEET", host, port, node.spare)
		}
		nodes, node.endSlot, firstSlot = append(nodes, node), endSlot, endSlot
	}
	for _, node := range nodes {
		node.await("INFO", "cluster_state:ok")
	}
	nodes[3].do("CLUSTER", "REPLICATE", nodes[0].do("CLUSTER", "MYID"))
	return nodes
}

func (v *valkeyServer) await(subcommand, text string) {
	eventually(v.t, "Valkey says "+text, func() bool { return strings.Contains(v.do("CLUSTER", subcommand).(string), text) })
}

// fillValkey writes so many keys of each type, every other one with an expiry, and returns their names.
func fillValkey(prefix string, count, members int, nodes ...*valkeyServer) (keys []string) {
	for i := range count {
		writes := map[string][]any{"SET": {strings.Repeat("\xfe\r\n", i%100)}, "ZADD": {"-inf", ""}}
		for m := range members {
			member := fmt.Sprintf("\xff%060d", m)
			writes["HSET"], writes["ZADD"] = append(writes["HSET"], member, i), append(writes["ZADD"], float64(m%7)/8, member)
			writes["SADD"], writes["RPUSH"] = append(writes["SADD"], member), append(writes["RPUSH"], member[:60])
		}
		for command, args := range writes {
			key := fmt.Sprint(prefix, command, i)
			if ownerAmong(nodes, key).do(append([]any{command, key}, args...)...); i%2 == 0 {
				ownerAmong(nodes, key).do("PEXPIRE", key, 7_000_000+i)
			}
			keys = append(keys, key)
		}
	}
	return keys
}

func compareWithValkey(t *testing.T, to *client.Client, keys []string, nodes ...*valkeyServer) {
	ctx := t.Context()
	same(t, got(to.Query(ctx, "DBSIZE")), int64(len(keys)))
	theirs := func(words ...string) any { return ownerAmong(nodes, words[1]).do(redis.Args{}.AddFlat(words)...) }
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
	from := serveValkey(t)
	grid := found(t, local.Options{Nodes: 1, Flags: []string{"--require-ids"}})
	to, args := dialClient(t, grid), []string{"--addr", grid.Nodes[0].Addr, "--from", "redis://" + from.addr}
	keys, others := fillValkey("[*\xff", 2, 20_000, from), fillValkey("[a", 20, 3, from)
	for _, command := range [][]any{
		{"XADD", "events", "*", "a", 1}, {"SETRANGE", "long\n", client.MaxValue, "x"}, {"SET", strings.Repeat("k", client.MaxKey+1), 1},
		{"HSET", "session", "a", 1, "b", 2}, {"HEXPIRE", "session", 9000, "FIELDS", 1, "b"}, {"SADD", "wide", strings.Repeat("m", client.MaxValue)},
		{"EVAL", "for i = 1, 200 do redis.call('RPUSH', KEYS[1], string.rep('m', 1e6)) end return 1", 1, "huge"},
	} {
		from.do(command...)
	}
	reasons := []string{
		`"events": regrid has no type "stream"`, `"long\n": the value has 1048577 bytes`, `k": the key has 1025 bytes`,
		`"session": some of the hash's fields`, `"wide": the set is over the limit`, `"huge": the collection is over`, "6 keys were left out",
	}
	runImport(t, nil, append(args, "--prefix", "[a*"), false, "no pattern")
	runImport(t, nil, append(args, "--check"), false, append(reasons, "110 keys can be copied")...)
	runImport(t, nil, append(args, "--prefix", "[*\xff"), true, "copied 10 and kept 0")
	compareWithValkey(t, to, keys, from)
	runImport(t, nil, args, false, append(reasons, "copied 100 and kept 10")...)
	fillValkey("[a", 20, 4, from)
	runImport(t, nil, append(args, "--prefix", "[", "--overwrite"), true, "copied 110 and kept 0")
	compareWithValkey(t, to, append(keys, others...), from)

	from.do("DEL", others[0])
	runImport(t, nil, append(args, "--prefix", "[", "--overwrite"), false, "1 keys in the cluster are not in the backup", "nothing was imported")
	runImport(t, nil, append(args, "--replace"), false, "needs a --prefix")
	runImport(t, nil, append(args, "--prefix", "[b", "--replace"), false, "no keys to copy")
	runImport(t, nil, append(args, "--prefix", "[a", "--replace"), true, "copied 99 and kept 0", "deleted 1 ")
	same(t, got(to.Query(t.Context(), "DBSIZE")), int64(109))
}

func TestACopyTakesTLSAPasswordAndADatabase(t *testing.T) {
	t.Parallel()
	const password = "s3cr/et #@"
	dir := filepath.Join(t.TempDir(), "creds")
	_, err := regrid(t, nil, "creds", "--out", dir)
	must(t, err)
	ca, cert, key := filepath.Join(dir, "ca.pem"), filepath.Join(dir, "node.pem"), filepath.Join(dir, "node.key")
	from := serveValkey(t, "--tls-port", "SPARE", "--tls-ca-cert-file", ca, "--tls-cert-file", cert, "--tls-key-file", key)
	for _, command := range [][]any{
		{"SET", "zero", 1}, {"SELECT", 7}, {"HSET", "seven", "a", 1},
		{"ACL", "SETUSER", "mover", "on", ">" + password, "%R~*", "+@read", "+@connection", "+@transaction", "+time", "+info", "+cluster|slots", "+cluster|nodes"},
		{"CONFIG", "SET", "requirepass", password},
	} {
		from.do(command...)
	}
	addr, at := found(t, local.Options{Nodes: 1}).Nodes[0].Addr, "127.0.0.1:"+from.spare
	args := []string{"--addr", addr, "--from-ca", ca, "--from-cert", cert, "--from-key", key, "--from"}
	for url, want := range map[string]string{
		"rediss://" + at: "NOAUTH", "rediss://:s3cr@" + at: "WRONGPASS", "rediss://s3cr@" + at: "WRONGPASS",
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
	runImport(t, nil, append(args, "rediss://:s3cr%2Fet%20%23%40@"+at), true, "copied 1 and", "database 7 also has keys")
	expect(t, plain, addr, "GET zero", "1")
}

func TestALateWriteOfACopyRevivesNothing(t *testing.T) {
	t.Parallel()
	from, writes := serveValkey(t), make(chan []string, 1000)
	from.do("SET", "done", "restored")
	node, addr := tapped(t, func(_ *local.Node, write []string) { writes <- write })
	earlier := fmt.Sprintf("ONCE lane:%d INCR {done}other", time.Now().UnixMicro())
	runImport(t, nil, []string{"--addr", addr, "--from", "redis://" + from.addr}, true, "copied 1 and")
	expectNoRevival(t, node, writes)
	insist(t, node.Addr, earlier, "1")
}

func TestACopyThatOverwritesShutsOutTheWritesOfOneThatWasCutShort(t *testing.T) {
	t.Parallel()
	from := serveValkey(t)
	from.do("SET", "p:done", "copied")
	for _, scope := range [][]string{{"--overwrite"}, {"--replace", "--prefix", "p:"}} {
		addr := found(t, local.Options{Nodes: 1}).Nodes[0].Addr
		late := fmt.Sprintf("ONCE earlier:%d REG.RESTORE p:done 1 copied", time.Now().UnixMicro())
		runImport(t, nil, append([]string{"--addr", addr, "--from", "redis://" + from.addr}, scope...), true, "copied 1 and")
		insist(t, addr, "SET p:done newer", "OK")
		expect(t, plain, addr, late, "IDEXPIRED")
		insist(t, addr, "GET p:done", "newer")
	}
}

func TestACopyOfAValkeyClusterGoesOnAfterKills(t *testing.T) {
	t.Parallel()
	nodes := serveValkeyCluster(t)
	ctx, grid := t.Context(), found(t, local.Options{Nodes: 3})
	to, keys := dialClient(t, grid), append(fillValkey("", 400, 2, nodes...), fillValkey("large", 1, 20_000, nodes...)...)
	_, err := to.Exec(ctx, "REG.RESTORE", "largeSADD0", "1", "\x01a", "TYPE", "set", "SERIES", "1", "PAGE", "0", "MORE") // as a killed copy leaves one
	must(t, err)

	// Each run is held in mid-copy by a primary whose transactions wait.
	gate := holdCommands(t, nodes[2], "MULTI")
	copyUntil := func(size int64, flags ...string) (*exec.Cmd, *strings.Builder) {
		cmd := exec.CommandContext(ctx, binary, append([]string{"import", "--addr", grid.Nodes[0].Addr, "--from", "redis://" + nodes[3].addr}, flags...)...)
		out := new(strings.Builder)
		cmd.Stdout, cmd.Stderr = out, out
		must(t, cmd.Start())
		eventually(t, "keys arrive", func() bool { return got(to.Query(ctx, "DBSIZE")).(int64) > size })
		return cmd, out
	}
	nodes[3].await("NODES", gate.addr)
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
	compareWithValkey(t, to, keys, nodes...)
}

type gate struct {
	addr string
	open chan struct{}
}

// holdCommands has a node of Valkey's cluster go by an address at which commands with a word wait.
func holdCommands(t *testing.T, node *valkeyServer, word string) gate {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	g := gate{listener.Addr().String(), make(chan struct{})}
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go relayNoting(caller, node.addr, word, func([]string) { <-g.open })
		}
	}()
	node.do("CONFIG", "SET", "cluster-announce-port", listener.Addr().(*net.TCPAddr).Port)
	return g
}

// One that has yet to reach its primary answers all the same, with old keys or none.
func TestACopyRefusesAReplica(t *testing.T) {
	t.Parallel()
	primary, replica := serveValkey(t), serveValkey(t)
	host, port, _ := strings.Cut(primary.addr, ":")
	replica.do("REPLICAOF", host, port)
	for _, denied := range []string{"-role", "-hello"} {
		replica.do("ACL", "SETUSER", "copier", "on", ">pw", "~*", "+@all", denied)
		runImport(t, nil, []string{"--check", "--from", "redis://copier:pw@" + replica.addr}, false, "name its primary")
	}
}

func TestACopyFailsIfItsSourceCouldHideKeysOrMoveExpiries(t *testing.T) {
	t.Parallel()
	nodes := serveValkeyCluster(t)
	ctx, flags := t.Context(), &source.Flags{From: new("redis://" + nodes[0].addr)}
	fails := func(err error, want string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, not %q", err, want)
		}
	}
	fillValkey("{b}", 500, 1, nodes...) // of the first node
	from, err := source.Open(ctx, flags)
	must(t, err)
	fails(from.Scan(ctx, "", func(page source.Page) error {
		if len(page.Keys) > 0 {
			nodes[0].do("CLIENT", "KILL", "TYPE", "normal") // as a restart would
		}
		return nil
	}), nodes[0].addr)
	must(t, from.CheckUnmoved())
	fails(from.CheckClocks(ctx, func(context.Context) (int64, error) { return time.Now().Add(time.Hour).UnixMilli(), nil }), "would move every expiry")

	heir := nodes[1].do("CLUSTER", "MYID")
	nodes[2].do("CLUSTER", "SETSLOT", 16000, "MIGRATING", heir)
	_, err = source.Open(ctx, flags)
	fails(err, "keys could be missed")
	for _, node := range nodes[1:3] {
		node.do("CLUSTER", "SETSLOT", 16000, "NODE", heir)
	}
	fails(from.CheckUnmoved(), "keys could be missed")
	_, err = source.Open(ctx, flags)
	must(t, err)
	nodes[0].do("CLUSTER", "DELSLOTS", 1)
	_, err = source.Open(ctx, flags)
	fails(err, "16383 slots")
}
