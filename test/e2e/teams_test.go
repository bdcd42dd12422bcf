package e2e

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/resp"
)

const prefixFull = "OOM the keys with this prefix"

func setPrefixes(t *testing.T, grid *local.Cluster, lines ...string) {
	t.Helper()
	dir := t.TempDir()
	writeFile(t, dir, "prefixes", "\ufeff"+strings.Join(lines, "\r\n"))
	operate(t, grid, "configure", "--prefixes", dir+"/prefixes")
}

// heat makes a key hot for a moment.
func heat(t *testing.T, addr, key string) {
	c := talkTo(t, "tcp", addr)
	defer c.conn.Close()
	c.pipeline(slices.Repeat([]string{"INCR " + key}, 1000)...)
}

// fillPrefix sends a command with rising numbers until the prefix's limit refuses it, and returns how many went through.
func fillPrefix(t *testing.T, addr, format string) (stored int) {
	t.Helper()
	s := session{addr: addr}
	defer s.close()
	eventually(t, "the prefix is full", func() bool {
		for ; stored < 10_000; stored++ {
			if _, err := s.do(strings.Fields(fmt.Sprintf(format, stored))...); err != nil {
				return strings.HasPrefix(err.Error(), prefixFull)
			}
		}
		t.Fatalf("nothing stops %.40s", format)
		return false
	})
	return stored
}

func prefixGauge(t *testing.T, node *local.Node, name, prefix string) int {
	t.Helper()
	return int(gaugeOf(t, node, fmt.Sprintf("prefix_%s{prefix=%q}", name, prefix)))
}

// expectPrefixFull allows for errors while slots change owners, but not for a write that goes through.
func expectPrefixFull(t *testing.T, addr, prefix string) {
	t.Helper()
	for i := range 30 {
		eventually(t, "a new key is refused", func() bool {
			reply := say(t, plain, addr, fmt.Sprint("SET ", prefix, "more", i, " x"))
			if reply == "OK" {
				t.Fatalf("%s has grown past its limit", prefix)
			}
			return strings.HasPrefix(reply, prefixFull)
		})
	}
}

func TestAPrefixsLimitHoldsThroughFaultsAndMoves(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	addr := grid.Nodes[0].Addr
	insist(t, addr, "SET promo:early x", "OK")
	insist(t, addr, "HSET promo:hash a 1 b 2", "2")
	setPrefixes(t, grid, "# teams", "promo:* 2 MiB", "surge: none")
	keys := 2 + fillPrefix(t, addr, "SETRANGE promo:%d 9999 x")
	if keys < 170 || keys > 210 {
		t.Fatalf("%d keys of 10 KB fill 2 MiB", keys)
	}
	counted := func() {
		t.Helper()
		eventually(t, "status has counted the keys", func() bool { return statusOf(t, grid).Prefixes[0].Keys == int64(keys) })
	}
	counted()
	awaitStatus(t, addr, "growth is refused")

	// With the limit below what it holds, each copy that is made takes a node past it.
	setPrefixes(t, grid, "promo: 512KiB", "other: 1TB")
	awaitStatus(t, addr, "together they can fill the memory")
	grid.Nodes[1].Kill()
	expectPrefixFull(t, addr, "promo:")
	grid.Kill()
	must(t, grid.Start(t.Context()))
	expectPrefixFull(t, addr, "promo:")
	joiner := addNode(t, grid)
	heal(t, grid)
	awaitNodes(t, grid, 4)
	counted()
	operate(t, grid, "node", "remove", "n2")
	expectPrefixFull(t, joiner.Addr, "promo:")
	eventually(t, "the new node has every key", func() bool { return prefixGauge(t, joiner, "keys", "promo:") == keys })
	if full, limit := prefixGauge(t, joiner, "full", "promo:"), prefixGauge(t, joiner, "limit_bytes", "promo:"); full != 1 || limit != 512<<10 {
		t.Errorf("the new node has full %d and the limit %d", full, limit)
	}

	insist(t, addr, "SET surge:1 x", "OK")
	insist(t, addr, "HDEL promo:hash a", "1")
	c, err := client.Dial(t.Context(), client.Config{Addrs: []string{addr}})
	must(t, err)
	defer c.Close()
	for i := range keys {
		_, err := c.Delete(t.Context(), fmt.Sprint("promo:", i))
		must(t, err)
	}
	insist(t, addr, "SET promo:again x", "OK")
	fillPrefix(t, addr, "HSET promo:hash %d "+strings.Repeat("x", 5000))
	setPrefixes(t, grid, "# none")
	expect(t, plain, addr, "SETRANGE promo:large 999999 x", "1000000")
}

func TestReceiptsCountTowardAPrefixUntilTheyGo(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 1}, "--retry-window", "1h")
	node := grid.Nodes[0]
	setPrefixes(t, grid, "ids: 64KiB", "churn: 64KiB")
	id := "lane%d:" + fmt.Sprint(time.Now().UnixMicro())
	ran := fillPrefix(t, node.Addr, "ONCE "+id+" INCR ids:n")
	expect(t, plain, node.Addr, "GET ids:n", fmt.Sprint(ran))
	expect(t, plain, node.Addr, "ONCE "+fmt.Sprintf(id, 6)+" INCR ids:n", "7")
	if keys, receipts := prefixGauge(t, node, "keys", "ids:"), prefixGauge(t, node, "receipt_bytes", "ids:"); keys != 1 || receipts < 48<<10 {
		t.Errorf("there are %d keys, and %d bytes of receipts", keys, receipts)
	}

	// The Go client's deletes make room long before the window has passed.
	c := dialClient(t, grid)
	for i := range fillPrefix(t, node.Addr, "SET churn:%d x") {
		_, err := c.Delete(t.Context(), fmt.Sprint("churn:", i))
		must(t, err)
	}
	eventually(t, "the deleted keys go", func() bool { return prefixGauge(t, node, "memory_bytes", "churn:") < 40<<10 })
}

func TestOneTeamsRenewalsLeaveRoomForAnothersReceipts(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 1, Flags: []string{"--max-memory", "128MiB"}}, "--retry-window", "1h")
	setPrefixes(t, grid, "promo: 2MiB", "dispatch: 2MiB")
	c := talkTo(t, "tcp", grid.Nodes[0].Addr)
	defer c.conn.Close()
	lane, now := 0, time.Now().UnixMicro()
	// refused sends a command for each of so many numbers, each in a new lane.
	refused := func(count int, format string) []resp.Value {
		var commands []string
		for i := range count {
			lane++
			commands = append(commands, fmt.Sprintf("ONCE %d:%d "+format, lane, now, i))
		}
		var replies []resp.Value
		for some := range slices.Chunk(commands, 500) {
			replies = append(replies, c.pipeline(some...)...)
		}
		return slices.DeleteFunc(replies, func(reply resp.Value) bool { return !strings.Contains(string(reply.Bytes), "memory") })
	}
	const leases = 5000
	refused(leases, "LEASE.ACQUIRE promo:%d me 3600000")
	for full := false; !full; {
		full = len(refused(leases, "LEASE.RENEW promo:%d 1 3600000")) > leases/2
	}
	if used := prefixGauge(t, grid.Nodes[0], "memory_bytes", "promo:"); used < 4<<20 {
		t.Errorf("renewals stopped at %d bytes, though the node had room", used)
	}
	if errs := refused(2000, "LEASE.ACQUIRE dispatch:van caller%d 1000"); len(errs) > 0 {
		t.Errorf("%d of the other team's requests got %s", len(errs), errs[0])
	}
}

// Each hash tag is on three nodes of five, so an owner with room can have a member without.
func TestNoMemberIsTakenPastAPrefixsLimit(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 5}, "--replicas", "3")
	addr := grid.Nodes[0].Addr
	setPrefixes(t, grid, "promo: 1MiB")
	stored := fillPrefix(t, addr, "SETRANGE promo:{tag}%d 9999 x")
	eventually(t, "the other owners have heard", func() bool {
		for i := range 100 {
			if !strings.HasPrefix(say(t, plain, addr, fmt.Sprint("APPEND promo:", i, " x")), prefixFull) {
				return false
			}
		}
		return true
	})
	if !slices.ContainsFunc(grid.Nodes, func(n *local.Node) bool { return prefixGauge(t, n, "full", "promo:") == 0 }) {
		t.Error("every node is full by itself")
	}
	for i := range stored {
		insist(t, addr, fmt.Sprint("SET promo:{tag}", i, " x"), "OK")
	}
	for i := range 100 {
		insist(t, addr, fmt.Sprint("SET promo:again", i, " x"), "OK")
	}
}

func TestAHotKeyIsRememberedAsText(t *testing.T) {
	t.Parallel()
	const key = "a\"}\\\xff\x1b[2J<b>"
	grid := found(t, local.Options{Nodes: 1})
	node := grid.Nodes[0]
	setPrefixes(t, grid, `"a\"}\n<b>" none`)
	eventually(t, "the key is hot", func() bool { heat(t, node.Addr, key); return len(statusOf(t, grid).Peaks) > 0 })
	eventually(t, "it has cooled", func() bool { return len(statusOf(t, grid).HotKeys) == 0 })
	_, metrics := get(t, node, "/metrics")
	_, page := get(t, node, "/")
	status := operate(t, grid, "status")
	if !strings.Contains(metrics, `regrid_hot_key_peak_per_second{key="a\\\"}\\\\\\xff\\x1b[2J<b>"} `) || !strings.Contains(metrics, `{prefix="a\\\"}\\n<b>"} 0`) {
		t.Errorf("the metrics:\n%s", metrics)
	}
	if !strings.Contains(status, `\x1b[2J<b>"`) || !strings.Contains(status, `"a\"}\n<b>"`) || strings.Count(page, "&lt;b&gt;") != 2 || strings.Contains(status+page, "\x1b") {
		t.Errorf("the status and its page:\n%s\n%s", status, page)
	}
}

// refusals counts a flood's by their reasons.
type refusals struct{ forPrefix, forRate atomic.Int64 }

// floodAs pipelines new keys, longer lists and increments with new ids until ctx ends, whatever the replies are.
func floodAs(ctx context.Context, user remote.Target, addr, name string, refused *refusals) error {
	conn, err := tls.Dial("tcp", addr, user.TLS)
	if err != nil {
		return err
	}
	defer conn.Close()
	const rounds = 30
	replies, value := resp.NewReader(conn), strings.Repeat("x", 8000)
	for n := 0; ctx.Err() == nil; {
		batch := resp.AppendCommand(nil, "AUTH", user.User, user.Password)
		for range rounds {
			n++
			batch = resp.AppendCommand(batch, "SET", fmt.Sprint("promo:", name, ":", n), value)
			batch = resp.AppendCommand(batch, "RPUSH", "promo:list:"+name, value)
			batch = resp.AppendCommand(batch, "ONCE", fmt.Sprint(name, "-", n, ":", time.Now().UnixMicro()), "INCR", "promo:hot")
		}
		if _, err := conn.Write(batch); err != nil {
			return err
		}
		for range 1 + 3*rounds {
			switch reply, err := replies.Read(); {
			case err != nil:
				return err
			case strings.HasPrefix(text(reply), prefixFull):
				refused.forPrefix.Add(1)
			case strings.Contains(text(reply), "over its rate"):
				refused.forRate.Add(1)
			}
		}
	}
	return nil
}

// Data has 25 MiB on each node. One team offers several times that, and more commands than its rate allows.
func TestOneTeamsFloodCostsAnotherNoLease(t *testing.T) {
	const term = 3 * time.Second
	dir, passwords, anonymous := makeCreds(t)
	writeFile(t, dir, "users.acl", "user dispatch on >d ~dispatch:* +@all\nuser promo on >p rate=1000 ~promo:* +@all\n")
	grid := found(t, local.Options{Nodes: 3, Creds: dir, Flags: []string{"--max-memory", "128MiB"}})
	setPrefixes(t, grid, "promo: 8MiB", "dispatch: 4MiB")
	acquireAs := func(user string) (*client.Client, *client.Lease) {
		c, err := client.Dial(t.Context(), client.Config{Addrs: grid.Addrs(), TLS: anonymous.TLS, Username: user, Password: user[:1]})
		must(t, err)
		t.Cleanup(func() { c.Close() })
		lease, err := c.TryAcquire(t.Context(), user+":leader", "me", term)
		must(t, err)
		return c, lease
	}
	dispatch, held := acquireAs("dispatch")
	_, ownLease := acquireAs("promo")

	var refused refusals
	var flooders sync.WaitGroup
	flooding, stop := context.WithCancel(t.Context())
	defer flooders.Wait()
	defer stop()
	for i := range 6 {
		flooders.Go(func() {
			if err := floodAs(flooding, remote.Target{TLS: anonymous.TLS, User: "promo", Password: "p"}, grid.Nodes[i%3].Addr, fmt.Sprint("f", i), &refused); err != nil {
				t.Error(err)
			}
		})
	}
	began, trips := time.Now(), 0
	eventually(t, "the flood has lasted three terms, and met both limits", func() bool {
		trips++
		lease, err := dispatch.TryAcquire(t.Context(), fmt.Sprint("dispatch:trip:", trips), "me", term)
		must(t, err)
		must(t, errors.Join(lease.Release(t.Context()), held.Err(), ownLease.Err()))
		return time.Since(began) > 3*term && refused.forPrefix.Load() > 10_000 && refused.forRate.Load() > 0
	})
	stop()
	t.Logf("%d leases were granted beside %d refusals for the prefix and %d for the rate", trips, refused.forPrefix.Load(), refused.forRate.Load())

	shownTo := func(login string, paths ...string) (all string) {
		for _, node := range grid.Nodes {
			for _, path := range paths {
				_, page := fetch(t, "https://"+login+"@"+node.HTTPAddr+path, anonymous.TLS, "")
				all += page
			}
		}
		return all
	}
	dispatchs := say(t, remote.Target{TLS: anonymous.TLS, User: "dispatch", Password: "d"}, grid.Nodes[0].Addr, "REGRID STATUS")
	for who, c := range map[string]struct {
		shown, lacks string
		has          []string
	}{
		"an admin":   {operate(t, grid, "status", "--wait", "1m"), "memory full", []string{`"promo:hot"`, "growth is refused", `"dispatch:"`, "REFUSED/S", "\npromo "}},
		"a reader":   {shownTo("any:"+passwords.reader, "/metrics"), "\nregrid_memory_full 1", []string{`{key="promo:hot"}`}},
		"Prometheus": {shownTo("any:"+passwords.metrics, "/metrics"), "promo:hot", []string{`regrid_prefix_full{prefix="promo:"} 1`}},
		"dispatch":   {shownTo("dispatch:d", "/", "/metrics") + dispatchs, "promo:", []string{`regrid_prefix_full{prefix="dispatch:"} 0`, `"prefix":"dispatch:"`}},
	} {
		if strings.Contains(c.shown, c.lacks) {
			t.Errorf("%s is shown %s", who, c.lacks)
		}
		for _, words := range c.has {
			if !strings.Contains(c.shown, words) {
				t.Errorf("%s is not shown %s", who, words)
			}
		}
	}
}

func TestABadFileOfPrefixesChangesNothing(t *testing.T) {
	t.Parallel()
	grid, dir := found(t, local.Options{Nodes: 1}), t.TempDir()
	setPrefixes(t, grid, "promo: 1MiB")
	for text, words := range map[string]string{" \n": "is empty", "a: 1GiB\nb: 1,5GiB": "line 2", "a:\u200b 1GiB": "invisible"} {
		writeFile(t, dir, "prefixes", text)
		expectRefusal(t, grid, words, "configure", "--prefixes", dir+"/prefixes")
	}
	expect(t, plain, grid.Nodes[0].Addr, `REGRID PREFIXES [{"prefix":"a","limitBytes":-1}]`, "ERR a limit is")
	if got := statusOf(t, grid).Prefixes; len(got) != 1 || got[0].Text != "promo:" || got[0].Limit != 1<<20 {
		t.Errorf("the prefixes are %v", got)
	}
}
