package e2e

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/cluster/status"
)

// fillForBackup writes registers of every kind, and returns their keys.
func fillForBackup(t *testing.T, c *client.Client) []string {
	values := map[string]string{"": "no key", "empty": "", "\xff\x00": "\xfe\r\n", "é\n\"": "\u2028", "large": strings.Repeat("\x01", client.MaxValue)}
	for i := range 1200 { // more than a page of one slot
		values["{tag}"+strconv.Itoa(i)] = strconv.Itoa(i)
	}
	keys := []string{"expiring", "lease", "expiring never"}
	for key, value := range values {
		_, err := c.Set(t.Context(), key, []byte(value))
		must(t, err)
		keys = append(keys, key)
	}
	_, err := c.Set(t.Context(), "expiring", []byte("x"), client.TTL(time.Hour))
	must(t, err)
	_, err = c.Exec(t.Context(), "SET", "expiring never", "x", "PXAT", strconv.FormatInt(math.MaxInt64, 10))
	must(t, err)
	_, err = c.TryAcquire(t.Context(), "lease", "north", time.Hour)
	must(t, err)
	return keys
}

func runBackup(t *testing.T, grid *local.Cluster, want string, args ...string) {
	t.Helper()
	out, err := regrid(t, nil, append(args, "--addr", grid.Nodes[0].Addr)...)
	if !strings.Contains(out, want) || (err != nil) != strings.Contains(want, "nothing was imported") {
		t.Fatalf("%v: %v\n%s", args, err, out)
	}
}

func compareRegisters(t *testing.T, from, to *client.Client, keys []string) {
	ctx := t.Context()
	for _, key := range keys {
		want, _ := from.Get(ctx, key)
		if got, err := to.Get(ctx, key); !got.Exists() || (got.Version != want.Version) != (key == "lease") || !bytes.Equal(got.Data, want.Data) {
			t.Fatalf("%q: version %d %.20q, want %d %.20q (%v)", key, got.Version, got.Data, want.Version, want.Data, err)
		}
	}
	same(t, got(to.Query(ctx, "PEXPIRETIME", "expiring")), got(from.Query(ctx, "PEXPIRETIME", "expiring")))
	lease, _ := from.Get(ctx, "lease")
	if renewed, err := to.Exec(ctx, "LEASE.RENEW", "lease", strconv.FormatUint(lease.Version, 10), "1000"); err != nil || renewed.([]any)[0] != int64(0) {
		t.Errorf("renewing with the old token: %v, %v", renewed, err)
	}
}

// foundBriefly founds a cluster with a short retry window. An import that follows an export
// at once waits for a quarter of that.
func foundBriefly(t *testing.T, options local.Options) *local.Cluster {
	t.Helper()
	grid := layOut(t, options)
	must(t, grid.Start(t.Context()))
	must(t, grid.Init(t.Context(), "--retry-window", "40s"))
	return grid
}

func TestNothingThatAWriterDoesStopsBackups(t *testing.T) {
	t.Parallel()
	ctx, file := t.Context(), filepath.Join(t.TempDir(), "backup.jsonl")
	source, target := foundBriefly(t, local.Options{Nodes: 1}), foundBriefly(t, local.Options{Nodes: 1})
	from, to := dialClient(t, source), dialClient(t, target)
	highest := strconv.Itoa(op.MaxForcedVersion)
	for _, command := range [][]string{
		{"REG.RESTORE", "k", highest, "1", "FORCE"},
		{"REG.RESTORE", "lease", highest, "me", "LEASE", highest, "9000000000000000000", "FORCE"},
		{"SET", "regrid-import-floor:0", "in the way"},
	} {
		_, err := from.Exec(ctx, command[0], command[1], command[2:]...)
		must(t, err)
	}
	_, err := from.Query(ctx, "REG.RAISEFLOOR", "absent", highest, "FORCE")
	must(t, err)
	changed, err := from.Add(ctx, "k", 1)
	must(t, err)
	runBackup(t, source, "exported 3 registers", "export", file)
	runBackup(t, target, "needs --after", "import", "--check", file)
	if out, err := regrid(t, nil, "import", file, "--addr", target.Nodes[0].Addr); err == nil || !strings.Contains(out, "give --after") {
		t.Fatalf("an import that cannot know of earlier ones gave %v: %s", err, out)
	}
	runBackup(t, target, "restored 3 and kept 0", "import", "--after", "0", file)
	if restored, err := to.Get(ctx, "k"); err != nil || restored.Version != changed.Version {
		t.Errorf("version %d came back as %d (%v)", changed.Version, restored.Version, err)
	}
	runBackup(t, target, "exported 3 registers", "export", file)
	runBackup(t, target, "the file holds 3 registers", "import", "--check", file)
}

func TestOldIDsDoNotRunAfterAnImport(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "backup.jsonl")
	source, target := foundBriefly(t, local.Options{Nodes: 1}), foundBriefly(t, local.Options{Nodes: 1})
	from, to := source.Nodes[0].Addr, target.Nodes[0].Addr
	var commands []string
	for i, at := range []time.Time{time.Now(), time.Now().Add(9 * time.Second)} { // the second from a fast clock
		uuid := fmt.Sprintf("%012x70008000%012x", at.UnixMilli(), i)
		for _, id := range []string{fmt.Sprintf("a%d:%d", i, at.UnixMicro()), fmt.Sprintf("b%d@%d", i, at.UnixMicro()), uuid} {
			commands = append(commands, "ONCE "+id+" INCR kept", "ONCE "+id+" INCR deleted")
		}
	}
	for i, command := range commands {
		expect(t, plain, from, command, strconv.Itoa(i/2+1))
	}
	expect(t, plain, from, "DEL deleted", "1")
	runBackup(t, source, "exported 1 registers", "export", file)
	runBackup(t, target, "restored 1 and kept 0", "import", file)
	for _, command := range commands {
		expect(t, plain, to, command, "IDEXPIRED")
	}
	expect(t, plain, to, "EXISTS deleted", "0")
	expect(t, plain, to, fmt.Sprintf("ONCE a0:%d INCR kept", time.Now().UnixMicro()), "7")
}

func TestImportOfSomeSlots(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "backup.jsonl")
	grid := foundBriefly(t, local.Options{Nodes: 1})
	addr := grid.Nodes[0].Addr
	for _, key := range []string{"a", "b", "c"} {
		expect(t, plain, addr, "SET "+key+" old", "OK")
	}
	runBackup(t, grid, "exported 3 registers", "export", file)
	for _, key := range []string{"a", "b", "c"} {
		expect(t, plain, addr, "DEL "+key, "1")
	}
	for _, bad := range []string{"", "16384", "9-3", "a"} {
		if out, err := regrid(t, nil, "import", "--addr", addr, "--slots", bad, file); err == nil || !strings.Contains(out, "slots") {
			t.Errorf("--slots %q: %v\n%s", bad, err, out)
		}
	}
	earlier := fmt.Sprint("ONCE lane:", time.Now().UnixMicro())
	// The keys are in the slots 15495, 3300 and 7365.
	runBackup(t, grid, "restored 2 and kept 0", "import", "--slots", "15000-16383, 7", "--slots", "3300", file)
	expect(t, plain, addr, "GET a", "old")
	expect(t, plain, addr, "GET b", "old")
	expect(t, plain, addr, "GET c", "nil")
	expect(t, plain, addr, earlier+" APPEND a x", "IDEXPIRED")
	expect(t, plain, addr, earlier+" APPEND c x", "1")
}

func TestExportNeedsAFoundedCluster(t *testing.T) {
	t.Parallel()
	grid := layOut(t, local.Options{Nodes: 1})
	must(t, grid.Start(t.Context()))
	if out, err := regrid(t, nil, "export", "--addr", grid.Nodes[0].Addr); err == nil || !strings.Contains(out, "run regrid init") {
		t.Errorf("%v\n%s", err, out)
	}
}

func TestExportAndImport(t *testing.T) {
	t.Parallel()
	ctx, file := t.Context(), filepath.Join(t.TempDir(), "backup.jsonl")
	source, target := foundBriefly(t, local.Options{Nodes: 3}), found(t, local.Options{Nodes: 1, Flags: []string{"--require-ids"}})
	from, to := dialClient(t, source), dialClient(t, target)
	keys := fillForBackup(t, from)
	source.Nodes[2].Kill()
	runBackup(t, source, "exported 1208 registers", "export", file)

	whole, err := os.ReadFile(file)
	must(t, err)
	must(t, os.WriteFile(file+".cut", whole[:bytes.LastIndex(whole, []byte(`{"registers"`))], 0o600))
	runBackup(t, target, "nothing was imported", "import", file+".cut")
	same(t, got(to.Query(ctx, "DBSIZE")), int64(0))

	runBackup(t, target, "restored 1208 and kept 0", "import", file)
	compareRegisters(t, from, to, keys)

	// The source went on after the export, and its versions must not come again.
	for _, key := range []string{"made later", "{tag}5"} {
		old, err := from.Add(ctx, key, 1)
		must(t, err)
		if again, err := to.Add(ctx, key, 100); err != nil || again.Version <= old.Version {
			t.Errorf("%s has version %d after %d (%v)", key, again.Version, old.Version, err)
		}
	}
	runBackup(t, target, "restored 0 and kept 1208", "import", file)
	same(t, got(to.Number(ctx, "{tag}5")), int64(105))
	runBackup(t, target, "nothing was imported", "import", "--overwrite", file)
	runBackup(t, target, "restored 1207 and kept 1", "import", "--overwrite", "--keep-others", file)
	same(t, got(to.Number(ctx, "{tag}5")), int64(5))
}

func TestASecondRestoreOfOneBackupRepeatsNoToken(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "backup.jsonl")
	var last int64
	for i := range 2 {
		grid := layOut(t, local.Options{Nodes: 1})
		must(t, grid.Start(t.Context()))
		must(t, grid.Init(t.Context(), "--retry-window", "8s"))
		if i == 0 {
			runBackup(t, grid, "exported 0 registers", "export", file)
		}
		runBackup(t, grid, "restored 0", "import", file)
		reply, err := plain.Do(t.Context(), grid.Nodes[0].Addr, "LEASE.ACQUIRE", "dispatch", "me", "60000")
		must(t, err)
		token := reply.Elems[1].Int
		if token <= last {
			t.Errorf("token %d follows %d", token, last)
		}
		last = token
	}
}

// Two files are imported in turn into new clusters, the second with higher versions than the first.
func TestVersionsAheadOfTheClockLowerNoToken(t *testing.T) {
	t.Parallel()
	file, first := filepath.Join(t.TempDir(), "backup.jsonl"), time.Now().UnixMicro()
	after, last := "0", int64(0)
	for _, version := range []int64{first, first + 1<<32, first} {
		grid := found(t, local.Options{Nodes: 1})
		addr := grid.Nodes[0].Addr
		must(t, os.WriteFile(file, fmt.Appendf(nil, `{"key":"migrated","version":%d,"value":"v"}`, version), 0o600))
		if out, err := regrid(t, nil, "import", "--partial", "--addr", addr, file); err == nil || !strings.Contains(out, "give --after") {
			t.Fatalf("an import that cannot know how high to start: %v\n%s", err, out)
		}
		expect(t, plain, addr, "DBSIZE", "0")
		out, err := regrid(t, nil, "import", "--partial", "--after", after, "--addr", addr, file)
		must(t, err)
		_, after, _ = strings.Cut(out, "--after ")
		after = strings.TrimSpace(after)
		reply, err := plain.Do(t.Context(), addr, "LEASE.ACQUIRE", "dispatch", "me", "60000")
		must(t, err)
		if token := reply.Elems[1].Int; token < max(last, version+1)+1<<32-1 {
			t.Errorf("token %d follows %d, and version %d", token, last, version)
		}
		last = reply.Elems[1].Int
		grid.Kill()
	}
}

func TestABackupFitsIntoAClusterLikeItsOwn(t *testing.T) {
	// Registers that were written without ids are smaller, so the import must go without too.
	for percent, flags := range map[int64][]string{90: nil, 96: {"--require-ids"}} {
		launch := func(flags ...string) *local.Cluster {
			grid := layOut(t, local.Options{Nodes: 1, Flags: append(flags, "--max-memory", "128MiB")})
			must(t, grid.Start(t.Context()))
			must(t, grid.Init(t.Context(), "--retry-window", "10s"))
			return grid
		}
		source, keys, file := launch(), 0, filepath.Join(t.TempDir(), "backup.jsonl")
		from := dialClient(t, source)
		for memory := (status.Memory{}); 100*memory.UsedBytes <= percent*memory.LimitBytes; memory = statusOf(t, source).Nodes[0].Memory {
			var writes errgroup.Group
			writes.SetLimit(256)
			for range 5000 {
				key := fmt.Sprintf("key:%08d", keys)
				keys++
				writes.Go(func() error { _, err := from.Query(t.Context(), "SET", key, "12345678"); return err })
			}
			must(t, writes.Wait())
		}
		runBackup(t, source, fmt.Sprintf("exported %d registers", keys), "export", file)
		source.Kill()
		target := launch(flags...)
		_, err := target.Run(t.Context(), "import", file)
		must(t, err)
		expect(t, plain, target.Nodes[0].Addr, "DBSIZE", strconv.Itoa(keys))
		target.Kill()
	}
}

// tapped returns a node, and the address by which it is known. Commands that pass there and have the word "restored" are first given to note.
func tapped(t *testing.T, note func(node *local.Node, command []string)) (_ *local.Node, addr string) {
	return tappedFor(t, "restored", note)
}

// tappedFor is tapped for the commands that have another word.
func tappedFor(t *testing.T, word string, note func(node *local.Node, command []string)) (_ *local.Node, addr string) {
	node := found(t, local.Options{Nodes: 1}).Nodes[0]
	tap, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { tap.Close() })
	node.Kill()
	node.Flags = append(node.Flags, "--advertise", tap.Addr().String())
	start(t, node)
	go func() {
		for caller, err := tap.Accept(); err == nil; caller, err = tap.Accept() {
			go relayNoting(caller, node.Addr, word, func(command []string) { note(node, command) })
		}
	}()
	return node, tap.Addr().String()
}

func importOne(t *testing.T, addr string, version int64, flags ...string) string {
	t.Helper()
	return importLines(t, addr, fmt.Sprintf(`{"key":"done","version":%d,"value":"restored"}`, version), flags...)
}

func importLines(t *testing.T, addr, lines string, flags ...string) string {
	t.Helper()
	file := filepath.Join(t.TempDir(), "backup.jsonl")
	must(t, os.WriteFile(file, []byte(lines), 0o600))
	out, err := regrid(t, nil, append([]string{"import", "--partial", "--addr", addr, file}, flags...)...)
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return out
}

// Every write of an import arrives once more after it has ended, as from a node that was paused.
func TestALateWriteOfAnImportRevivesNothing(t *testing.T) {
	t.Parallel()
	writes := make(chan []string, 1000)
	node, addr := tapped(t, func(_ *local.Node, write []string) { writes <- write })
	importOne(t, addr, 1)
	expectNoRevival(t, node, writes)
}

// The first import's file is ahead of the clock. Only its writes reach the cluster of the second, and late.
func TestAnyLaterImportShutsOutTheWritesOfOneThatWasCutShort(t *testing.T) {
	t.Parallel()
	writes := make(chan []string, 1000)
	_, addr := tapped(t, func(_ *local.Node, write []string) { writes <- write })
	importOne(t, addr, time.Now().UnixMicro(), "--after", "0")
	node := found(t, local.Options{Nodes: 1}).Nodes[0]
	importOne(t, node.Addr, 1)
	expectNoRevival(t, node, writes)
}

func expectNoRevival(t *testing.T, node *local.Node, writes chan []string) {
	t.Helper()
	if len(writes) == 0 {
		t.Fatal("no write was seen")
	}
	insist(t, node.Addr, "DEL done", "1")
	for range len(writes) {
		_, _ = plain.Do(t.Context(), node.Addr, <-writes...) // it may be refused in any way
	}
	insist(t, node.Addr, "EXISTS done", "0")
}

func TestAnImportCountsOnlyOthersRegistersAsKept(t *testing.T) {
	t.Parallel()
	// Each write has run already, as if its first reply had been lost.
	_, addr := tapped(t, func(node *local.Node, write []string) {
		if reply, err := plain.Do(t.Context(), node.Addr, write...); err != nil || len(reply.Elems) != 2 {
			t.Errorf("the first attempt got %s, %v", text(reply), err)
		}
	})
	// An application is just ahead of the import.
	_, raced := tapped(t, func(node *local.Node, _ []string) { insist(t, node.Addr, "SET done newer", "OK") })
	for _, c := range [][2]string{{addr, "restored 1 and kept 0"}, {addr, "restored 0 and kept 1"}, {raced, "restored 0 and kept 1"}} {
		if out := importOne(t, c[0], 1); !strings.Contains(out, c[1]) {
			t.Errorf("it should have %s:\n%s", c[1], out)
		}
	}
}

// Each write runs before its own attempt does, as if its first reply had been lost. Then something more happens.
func TestAnImportKnowsItsOwnRegistersWhateverFollowsTheirFirstWrite(t *testing.T) {
	t.Parallel()
	const plainLines = `{"key":"done","version":1,"value":"restored"}` + "\n" + `{"key":"also","version":1,"value":"restored"}`
	const unsorted = `{"key":"done","version":1,"type":"zset","items":["b","2","a","1"]}`
	raise := []string{"REG.RAISEFLOOR", "{done}floor", "4503599627370496"}
	for name, c := range map[string]struct {
		lines         string
		before, after []string
		want          string
	}{
		"two keys go together":              {plainLines, nil, nil, "restored 2 and kept 0"},
		"one of them exists":                {plainLines, []string{"SET", "also", "restored"}, nil, "restored 1 and kept 1"},
		"the floor reaches the fence":       {plainLines, nil, raise, "restored 2 and kept 0"},
		"a collection gets another version": {unsorted, []string{"REG.RAISEFLOOR", "{done}floor", "5"}, nil, "restored 1 and kept 0"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			do := func(node *local.Node, command []string) {
				if command == nil {
					return
				}
				if reply, err := plain.Do(t.Context(), node.Addr, command...); err != nil || reply.Err() != nil {
					t.Errorf("%s got %s, %v", command, text(reply), err)
				}
			}
			node, addr := tappedFor(t, "done", func(node *local.Node, write []string) {
				if strings.HasSuffix(write[0], "RESTORE") {
					do(node, write)
					do(node, c.after)
				}
			})
			insist(t, node.Addr, "EXISTS done", "0")
			do(node, c.before)
			if out := importLines(t, addr, c.lines); !strings.Contains(out, c.want) {
				t.Errorf("it should have %s:\n%s", c.want, out)
			}
		})
	}
}

// relayNoting passes a connection on, and notes the commands that have a word.
func relayNoting(caller net.Conn, addr, word string, note func([]string)) {
	defer caller.Close()
	node, err := net.Dial("tcp", addr)
	if err != nil {
		return
	}
	defer node.Close()
	go func() { _, _ = io.Copy(caller, node) }()
	commands := resp.NewReader(caller)
	for command, err := commands.Read(); err == nil; command, err = commands.Read() {
		var words []string
		for _, w := range command.Elems {
			words = append(words, string(w.Bytes))
		}
		if slices.Contains(words, word) {
			note(words)
		}
		_, _ = node.Write(resp.AppendCommand(nil, words...)) // if the node has gone, the import says so
	}
}

// The first file was exported just after an import, nearly as long ago as the clock takes to make up the margin.
func TestAnImportSetsNoFloorThatALaterOneWouldBeBelow(t *testing.T) {
	t.Parallel()
	exported := time.Now().Add(-(1<<20)*time.Millisecond + 10*time.Second)
	highest := exported.Sub(time.Date(2027, 1, 1, 0, 0, 2, 0, time.UTC)).Milliseconds() << 12
	var last int64
	for _, version := range []int64{max(highest, 1), 1} {
		grid, file := found(t, local.Options{Nodes: 1}), filepath.Join(t.TempDir(), "backup.jsonl")
		must(t, os.WriteFile(file, fmt.Appendf(nil, `{"format":"regrid-export","format_version":2,"started":%q}`+"\n"+`{"registers":0,"highest_version":%d}`,
			exported.Format(time.RFC3339), version), 0o600))
		runBackup(t, grid, "restored 0", "import", file)
		reply, err := plain.Do(t.Context(), grid.Nodes[0].Addr, "LEASE.ACQUIRE", "dispatch", "me", "60000")
		must(t, err)
		if token := reply.Elems[1].Int; token <= last || token < version+1<<32 {
			t.Errorf("token %d follows %d, and version %d", token, last, version)
		}
		last = reply.Elems[1].Int
	}
}
