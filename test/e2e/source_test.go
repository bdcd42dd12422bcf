package e2e

import (
	"net"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/check/previous"
	"github.com/regrid/regrid/internal/server/release"
)

// This file has what `import --from` must notice of its source. Checks read as copies do, and need no cluster.

func checkSource(t *testing.T, addr string, succeeds bool, want ...string) {
	t.Helper()
	runImport(t, nil, []string{"--check", "--from", "redis://" + addr}, succeeds, want...)
}

// relayTo returns an address whose nth connection leads to target(n), and that calls before ahead of each command with a word.
func relayTo(t *testing.T, target func(n int) string, word string, before func()) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for n := 0; ; n++ {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			go relayNoting(caller, target(n), word, func([]string) { before() })
		}
	}()
	return listener.Addr().String()
}

// upsetAt returns an address of the server at which some commands run just before the first with a word.
func (v *valkeyServer) upsetAt(word string, commands ...[]any) string {
	return relayTo(v.t, func(int) string { return v.addr }, word, sync.OnceFunc(func() {
		for _, command := range commands {
			v.do(command...)
		}
	}))
}

func TestACopyMakesItsSourceEvictNothing(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name, limit, policy, compress string
		succeeds                      bool
		want                          string
	}{
		{"nearly full", "44mb", "allkeys-lru", "0", false, "could make it evict"},
		{"a large key", "70mb", "volatile-lru", "0", false, `"queue": to be read, it could make the source evict`},
		{"a compressed list", "30mb", "volatile-lru", "1", false, `"queue": to be read, it could make the source evict`},
		{"room for all", "8gb", "volatile-lru", "0", true, "1001 keys can be copied"},
		{"no eviction", "44mb", "noeviction", "0", true, "1001 keys can be copied"},
	} {
		t.Run(c.name, func(t *testing.T) {
			from := serveValkey(t, "--maxmemory", c.limit, "--maxmemory-policy", c.policy, "--list-compress-depth", c.compress)
			from.do("EVAL", `for i = 1, 1000 do redis.call('SET', 'quota:' .. i, i, 'EX', 86400) end
				for i = 1, 40000 do redis.call('RPUSH', 'queue', string.rep('m', 1000)) end return 1`, 0)
			defer func() { same(t, from.do("DBSIZE"), any(int64(1001))) }()
			checkSource(t, from.addr, c.succeeds, c.want)
		})
	}
}

func TestACopyFailsIfItsSourceChanges(t *testing.T) {
	t.Parallel()
	host, port, _ := strings.Cut(serveValkey(t).addr, ":")
	demote := []any{"REPLICAOF", host, port}
	for name, c := range map[string]struct {
		upset [][]any
		want  string
	}{
		"demoted":              {[][]any{demote}, "its role has changed"},
		"demoted and promoted": {[][]any{demote, {"REPLICAOF", "NO", "ONE"}}, "its role has changed"},
		"evicting":             {[][]any{{"CONFIG", "SET", "maxmemory-policy", "allkeys-lru", "maxmemory", 1}}, "it has evicted keys"},
	} {
		t.Run(name, func(t *testing.T) {
			from := serveValkey(t)
			from.do("SET", "k", 1)
			checkSource(t, from.upsetAt("TYPE", c.upset...), false, c.want)
		})
	}
	t.Run("replaced", func(t *testing.T) {
		servers := []*valkeyServer{serveValkey(t), serveValkey(t)}
		fillValkey("", 300, 1, servers[0])
		read := make(chan struct{}) // The scan keeps the first connection until a second has been made.
		pages, reading := 0, sync.OnceFunc(func() { close(read) })
		checkSource(t, relayTo(t, func(n int) string {
			if n > 0 {
				reading()
			}
			return servers[min(n, 1)].addr
		}, "SCAN", func() {
			if pages++; pages == 2 {
				<-read
			}
		}), false, "leads to another server")
	})
}

func TestACopyReplacesAKeyThatVanishesMeanwhile(t *testing.T) {
	t.Parallel()
	from, addr := serveValkey(t), foundBriefly(t, local.Options{Nodes: 1}).Nodes[0].Addr
	from.do("MSET", "{p}brief", "new", "{p}lasting", "new")
	insist(t, addr, "MSET {p}brief trial {p}lasting trial", "OK")
	source := "redis://" + from.upsetAt("TYPE", []any{"DEL", "{p}brief"})
	runImport(t, nil, []string{"--addr", addr, "--from", source, "--prefix", "{p}", "--replace"}, true, "deleted 1 ")
	expect(t, plain, addr, "EXISTS {p}brief", "0")
	expect(t, plain, addr, "GET {p}lasting", "new")
}

func TestACopyThatReplacesKeepsNoOldValueOfAKeyThatItLeavesOut(t *testing.T) {
	t.Parallel()
	from, addr := serveValkey(t), foundBriefly(t, local.Options{Nodes: 1}).Nodes[0].Addr
	from.do("MSET", "{p}grown", strings.Repeat("x", 2<<20), "{p}small", "new")
	insist(t, addr, "MSET {p}grown trial {p}small trial", "OK")
	runImport(t, nil, []string{"--addr", addr, "--from", "redis://" + from.addr, "--prefix", "{p}", "--replace"}, false, `left out "{p}grown"`)
	expect(t, plain, addr, "EXISTS {p}grown", "0")
	expect(t, plain, addr, "GET {p}small", "new")
}

func TestACopyRefusesASourceThatItCannotTell(t *testing.T) {
	t.Parallel()
	shard := serveValkey(t, "--cluster-enabled", "yes", "--cluster-port", "SPARE", "--rename-command", "CLUSTER", "HIDDEN")
	checkSource(t, shard.addr, false, "may be one shard")
	mute := serveValkey(t, "--rename-command", "INFO", "HIDDEN")
	mute.do("SET", "k", 1)
	checkSource(t, mute.addr, false, "needs INFO")
}

func TestACopyOfNothingFailsAndNamesEveryPrimarysDatabases(t *testing.T) {
	t.Parallel()
	nodes := serveValkeyCluster(t, "--cluster-databases", "3")
	nodes[2].do("SELECT", 2)
	nodes[2].do("SET", "{t}", 1)
	checkSource(t, nodes[0].addr, false, "database 2 also has keys", "no keys to copy")
}

func TestACopyMendsAStubOfRelease6(t *testing.T) {
	t.Parallel()
	from := serveValkey(t)
	from.do("RPUSH", "stub", "a", "b", "c")
	grid := found(t, local.Options{Nodes: 1, Binary: previous.Binary(t, release.V6)}).With(binary)
	node := grid.Nodes[0]
	say(t, plain, node.Addr, "REG.RESTORE stub 1 \x01a TYPE list PAGE 0 MORE")
	restartOn(t, grid, node, binary)
	insist(t, node.Addr, "TYPE stub", "list")
	expectOutput(t, grid, "export "+filepath.Join(t.TempDir(), "backup.jsonl"), false, `"stub"`)
	runImport(t, nil, []string{"--addr", node.Addr, "--from", "redis://" + from.addr}, true, "copied 1")
	insist(t, node.Addr, "LLEN stub", "3")
}

func TestACopyNamesAHashWhoseFieldExpiresAsItIsRead(t *testing.T) {
	t.Parallel()
	from := serveValkey(t)
	from.do("SET", "other", 1)
	from.do("HSET", "seat", "row", 7, "held", 1)
	checkSource(t, from.upsetAt("HPTTL", []any{"HPEXPIREAT", "seat", 1, "FIELDS", 1, "held"}), false, `"seat": some of the hash's fields`)
	checkSource(t, from.upsetAt("HPTTL", []any{"PEXPIREAT", "seat", 1}), true, "1 keys can be copied")
}

func TestACopyTakesASortedSetWhoseLowestMembersAreLong(t *testing.T) {
	t.Parallel()
	from := serveValkey(t)
	from.do("EVAL", `for i = 1, 10000 do redis.call('ZADD', 'jobs', 0, string.rep('m', 1500) .. i) end
		for i = 1, 150000 do redis.call('ZADD', 'jobs', 1, i) end return 1`, 0)
	checkSource(t, from.addr, true, "1 keys can be copied")
}
