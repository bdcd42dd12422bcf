package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/prefix"
)

// listener is a stock subscriber to prefixes. It fails the test if a key goes back.
type listener struct {
	conversation
	stamps map[string]uint64
	values map[string]string
}

func listen(t *testing.T, node *local.Node) *listener {
	conn, err := remote.Target{}.Dial(t.Context(), node.Addr)
	must(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return &listener{conversation{t, conn, resp.NewReader(conn)}, map[string]uint64{}, map[string]string{}}
}

// hear reads one reply, and returns it unless it is a message.
func (l *listener) hear() string {
	must(l.t, l.conn.SetDeadline(time.Now().Add(patience)))
	reply, err := l.replies.Read()
	must(l.t, err)
	if len(reply.Elems) != 4 {
		return reply.String()
	}
	key := string(reply.Elems[2].Bytes)
	head, value, present := strings.Cut(string(reply.Elems[3].Bytes), " ")
	stamp, _ := strconv.ParseUint(head, 10, 64)
	if stamp <= l.stamps[key] {
		l.t.Fatalf("%s went from %d to %q", key, l.stamps[key], head)
	}
	if l.stamps[key], l.values[key] = stamp, value; !present {
		delete(l.values, key)
	}
	return ""
}

// ask sends a command, and returns the next reply that is no message.
func (l *listener) ask(command string) (reply string) {
	_, err := fmt.Fprintf(l.conn, "%s\r\n", command)
	for must(l.t, err); reply == ""; {
		reply = l.hear()
	}
	return reply
}

func (l *listener) expect(command, want string) {
	l.t.Helper()
	if reply := l.ask(command); !strings.Contains(reply, want) {
		l.t.Fatalf("%s: %s", command, reply)
	}
}

func (l *listener) await(want map[string]string) {
	for !maps.Equal(l.values, want) {
		if reply := l.hear(); reply != "" {
			l.t.Fatal(reply)
		}
	}
}

func TestAPrefixIsFollowedThroughAKillUntilTheMajorityIsLost(t *testing.T) {
	grid := found(t, local.Options{Nodes: 3})
	ctx, c, want := t.Context(), dialClient(t, grid), map[string]string{}
	write := func(from, to int, value string) {
		for i := from; i < to; i++ {
			for _, key := range []string{fmt.Sprint("zone:", i), fmt.Sprint("{city}:", i)} {
				_, err := c.Set(ctx, key, []byte(value))
				if want[key] = value; err == nil && value == "" {
					delete(want, key)
					_, err = c.Delete(ctx, key)
				}
				must(t, err)
			}
		}
	}
	write(0, 100, strings.Repeat("large ", 20_000))
	l := listen(t, grid.Nodes[0])
	l.expect("MSET {city} other {city}x other", "OK")
	l.expect("PSUBSCRIBE zone:?", "ERR a pattern must be a prefix")
	l.expect("PSUBSCRIBE zone:*", "psubscribe")
	l.expect("PSUBSCRIBE {city}:*", "psubscribe")
	if l.expect("PING", "pong"); !maps.Equal(l.values, want) {
		t.Fatalf("%d keys of %d came before the pong", len(l.values), len(want))
	}
	write(20, 120, "before")
	grid.Nodes[1].Kill()
	write(10, 50, "")
	write(40, 150, "after")
	l.await(want)
	grid.Nodes[2].Kill()
	l.expectEnd()
	listen(t, grid.Nodes[0]).expectOutage("{city}:*")
}

// expectOutage wants what makes a library subscribe again: a confirmation, and a close.
func (l *listener) expectOutage(pattern string) {
	l.t.Helper()
	l.expect("PSUBSCRIBE "+pattern, "psubscribe")
	l.expectEnd()
}

func (l *listener) expectEnd() {
	l.t.Helper()
	must(l.t, l.conn.SetDeadline(time.Now().Add(patience)))
	if reply, err := l.replies.Read(); !errors.Is(err, io.EOF) {
		l.t.Fatal(reply, err)
	}
}

func TestAPrefixWithTooManyKeysIsRefusedAndLetGo(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 1})
	node := grid.Nodes[0]
	l, writer := listen(t, node), listen(t, node)
	for from := 0; from < prefix.MaxKeys; from += 512 {
		command := []byte("MSET")
		for i := range 512 {
			command = fmt.Appendf(command, " {t}%d v", from+i)
		}
		writer.expect(string(command), "OK")
	}
	l.ask("CLUSTER ID") // Only regrid's own clients are told why they are closed.
	l.expect("PSUBSCRIBE {t}*", "psubscribe")
	l.expect("PING", "pong")
	same(t, len(l.values), prefix.MaxKeys)
	writer.expect("SET {t}more v", "OK")
	l.expect("", "ERR more than 65536 keys")
	writer.expect("PSUBSCRIBE other:* {t}*", "ERR more than 65536 keys")
	writer.expect("GET {t}more", "v")
	for _, err := range dialClient(t, grid).WatchPrefix(t.Context(), "{t}") {
		if err == nil || !strings.Contains(err.Error(), "more than 65536 keys") || errors.Is(err, client.ErrUnavailable) {
			t.Fatal(err)
		}
	}
	eventually(t, "the node lets the prefixes go", func() bool {
		_, metrics := get(t, node, "/metrics")
		return strings.Contains(metrics, "watched_prefixes 0\n") && strings.Contains(metrics, "watched_bytes 0\n")
	})
}

func TestWatchPrefixOutlastsAFreezeOfEachNodeButNotTheMajority(t *testing.T) {
	grid := found(t, local.Options{Nodes: 3})
	ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
	defer cancel()
	const start = `{a*}[?\:`
	c := dialClient(t, grid)
	pull, stop := iter.Pull2(c.WatchPrefix(ctx, start))
	defer stop()
	next := func() []client.Change {
		changes, err, _ := pull()
		must(t, err)
		return changes
	}
	same(t, len(next()), 0)
	for _, node := range grid.Nodes {
		node.Pause()
		set, err := c.Set(ctx, start+node.Addr, []byte("v"))
		must(t, err)
		changes := next()
		same(t, fmt.Sprint(changes), fmt.Sprint([]client.Change{{Key: start + node.Addr, Value: client.Value{Version: set.Version, Data: []byte("v")}}}))
		node.Resume()
		heal(t, grid)
	}
	hasty, err := client.Dial(ctx, client.Config{Addrs: grid.Addrs(), RetryFor: 5 * time.Second})
	must(t, err)
	defer hasty.Close()
	pull, stop = iter.Pull2(hasty.WatchPrefix(ctx, start))
	defer stop()
	same(t, len(next()), len(grid.Nodes))
	grid.Nodes[0].Kill()
	grid.Nodes[1].Kill()
	if _, err, _ := pull(); !errors.Is(err, client.ErrUnavailable) {
		t.Error(err)
	}
}

// The refusal before an upgrade is final, so a client would not try another node.
func TestANodeWithoutAClusterDoesNotBlameAnUpgrade(t *testing.T) {
	t.Parallel()
	node := layOut(t, local.Options{Nodes: 1}).Nodes[0]
	must(t, node.Start())
	must(t, node.WaitListening(t.Context()))
	listen(t, node).expectOutage("zone:*")
}

func TestARepeatedPsubscribeHidesNoDeletion(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	l, writer := listen(t, grid.Nodes[0]), listen(t, grid.Nodes[1])
	l.expect("PSUBSCRIBE {p}*", "psubscribe")
	for i := range 1000 {
		key := fmt.Sprint("{p}", i)
		writer.expect("SET "+key+" v", "OK")
		l.await(map[string]string{key: "v"})
		_, err := fmt.Fprintf(writer.conn, "DEL %s\r\n", key)
		must(t, err)
		time.Sleep(time.Duration(i%50) * 40 * time.Microsecond) // so that the two meet at different steps
		l.expect("PSUBSCRIBE {p}*", "psubscribe")
		clear(l.stamps) // A listing repeats states.
		same(t, writer.hear(), "1")
	}
	l.await(map[string]string{})
}
