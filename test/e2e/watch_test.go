package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/check/local"
)

// Each write is a later number or a delete, so a watcher that went back would show.
func TestWatchThroughKills(t *testing.T) {
	const keys, watchers, writes = 300, 4, 3000
	grid := found(t, local.Options{Nodes: 3})
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	var names []string
	for key := range keys {
		names = append(names, fmt.Sprint("zone:", key))
	}
	var watching sync.WaitGroup
	defer watching.Wait()
	var seen atomic.Int64
	for range watchers {
		c := dialClient(t, grid)
		watching.Go(func() {
			if err := followToTheEnd(ctx, c, names, &seen); err != nil {
				t.Error(err)
			}
		})
	}
	eventually(t, "every watcher has every key's present state", func() bool { return seen.Load() == watchers*keys })

	writer := dialClient(t, grid)
	var turns [keys]sync.Mutex
	var written [keys]int
	throughKills(t, grid, writes, 64, func(i int) (err error) {
		key := i % keys
		turns[key].Lock()
		defer turns[key].Unlock()
		written[key]++
		if written[key]%3 == 0 {
			_, err = writer.Delete(ctx, names[key])
		} else {
			_, err = writer.Set(ctx, names[key], []byte(strconv.Itoa(written[key])))
		}
		return err
	})
	for _, name := range names {
		_, err := writer.Set(ctx, name, []byte("end"))
		must(t, err)
	}
}

func followToTheEnd(ctx context.Context, c *client.Client, keys []string, seen *atomic.Int64) error {
	type last struct {
		version uint64
		number  int
		absent  bool
	}
	lasts, ended := map[string]last{}, 0
	for change, err := range c.Watch(ctx, keys...) {
		if err != nil {
			return fmt.Errorf("with %d keys at their end: %w", ended, err)
		}
		seen.Add(1)
		before := lasts[change.Key]
		number, _ := strconv.Atoi(string(change.Data))
		switch {
		case string(change.Data) == "end" && change.Version > before.version:
			ended++
		case !change.Exists() && !before.absent:
			lasts[change.Key] = last{before.version, before.number, true}
		case change.Version > before.version && number > before.number:
			lasts[change.Key] = last{change.Version, number, false}
		default:
			return fmt.Errorf("%s: %d %q came after %+v", change.Key, change.Version, change.Data, before)
		}
		if ended == len(keys) {
			break
		}
	}
	return nil
}

// follow subscribes on a connection of its own, and returns a function that reads a message.
func follow(t *testing.T, node *local.Node, key string) func() (string, error) {
	s := &session{addr: node.Addr}
	t.Cleanup(s.close)
	_, err := s.do("SUBSCRIBE", key)
	must(t, err)
	return func() (string, error) {
		message, err := s.replies.Read()
		if err != nil {
			return "", err
		}
		return string(message.Elems[2].Bytes), nil
	}
}

func TestSubscriberOutlastsOwnersButNotTheMajority(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	ctx, c := t.Context(), dialClient(t, grid)
	// A third of these belong to each node.
	var nexts []func() (string, error)
	for key := range 12 {
		nexts = append(nexts, follow(t, grid.Nodes[0], fmt.Sprint(key)))
		same(t, got(nexts[key]()), "0")
	}
	grid.Nodes[1].Kill()
	for key, next := range nexts {
		set, err := c.Set(ctx, fmt.Sprint(key), []byte("a b"))
		must(t, err)
		same(t, got(next()), fmt.Sprint(set.Version, " a b"))
		deleted, err := c.Delete(ctx, fmt.Sprint(key))
		must(t, err)
		same(t, got(next()), fmt.Sprint(deleted.Version))
	}
	grid.Nodes[2].Kill()
	if message, err := nexts[0](); err == nil || strings.Contains(err.Error(), "timeout") {
		t.Errorf("a node without a majority kept its subscriber: %q, %v", message, err)
	}
}

func TestWatchWorkloadHearsEveryChange(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("bench needs Linux")
	}
	t.Parallel()
	grid := found(t, local.Options{Nodes: 1})
	hearsEveryChange(t, grid, "watch --registers 20")
	hearsEveryChange(t, grid, "prefix --rate 10")
}

func hearsEveryChange(t *testing.T, grid *local.Cluster, workload string) {
	out, err := regrid(t, nil, strings.Fields("bench "+workload+" --conns 30 --workers 2 --warmup 0s --duration 1s --json --addr "+grid.Nodes[0].Addr)...)
	var result struct{ Changes struct{ Ops, Failed int } }
	if err == nil {
		err = json.Unmarshal([]byte(out[strings.Index(out, "{"):]), &result)
	}
	// A busy machine may deliver some too late to count.
	if heard := result.Changes; err != nil || heard.Ops == 0 || heard.Ops+heard.Failed != 30*10 {
		t.Errorf("%v: %s", err, out)
	}
}

// Some of the keys belong to the frozen node, and in some turn so does the watcher's connection.
func TestWatchThroughFreezes(t *testing.T) {
	grid := found(t, local.Options{Nodes: 3})
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	writer, keys := dialClient(t, grid), strings.Fields("a b c d e f g h i j k l")
	next, stop := iter.Pull2(dialClient(t, grid).Watch(ctx, keys...))
	defer stop()
	writeAndHear := func(want string) {
		for _, key := range keys {
			_, err := writer.Set(ctx, key, []byte(want))
			must(t, err)
		}
		for heard := 0; heard < len(keys); {
			change, err, _ := next()
			must(t, err)
			if string(change.Data) == want {
				heard++
			}
		}
	}
	writeAndHear("first")
	for _, node := range grid.Nodes {
		node.Pause()
		writeAndHear("without " + node.Name)
		node.Resume()
		heal(t, grid)
	}
}
