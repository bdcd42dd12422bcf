package e2e

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/backup"
	"github.com/regrid/regrid/internal/check/local"
)

// A few accounts are padded, so that an export reads each by itself.
const transferScript = `for i, step in ipairs{-1, 1} do
	local padding = KEYS[i]:match('%d+') % 200 == 0 and 40000 or 0
	redis.call('SET', KEYS[i], (redis.call('GET', KEYS[i]) or 0) + step .. string.rep(' ', padding + 200))
end`

func sumOfExport(t *testing.T, file []byte) (sum int) {
	for text := range bytes.Lines(file) {
		var line struct {
			Value string   `json:"value"`
			Items []string `json:"items"`
		}
		must(t, json.Unmarshal(text, &line))
		for pair := range slices.Chunk(append(line.Items, "", line.Value), 2) {
			n, _ := strconv.Atoi(strings.TrimSpace(pair[1]))
			sum += n
		}
	}
	return sum
}

func TestABackupHoldsNoHalfOfATransfer(t *testing.T) {
	t.Parallel()
	const accounts = 6000
	grid := foundBriefly(t, local.Options{Nodes: 3})
	c := dialClient(t, grid)
	transfer := func(from, to int) error {
		_, err := c.Query(t.Context(), "EVAL", transferScript, "2", fmt.Sprint("{bank}", from), fmt.Sprint("{bank}", to))
		return err
	}
	var group errgroup.Group
	group.SetLimit(64)
	for i := 0; i < accounts; i += 2 {
		group.Go(func() error { return transfer(i, i+1) })
	}
	must(t, group.Wait())
	defer keepMoving(t, accounts, transfer)()
	expectEvenBackups(t, c, accounts)
}

func TestABackupHoldsOneStateOfALargeCollection(t *testing.T) {
	t.Parallel()
	const fields, each = 40_000, 1000
	const move = `redis.call('HINCRBY', KEYS[1], ARGV[1], -1) redis.call('HINCRBY', KEYS[1], ARGV[2], 1)`
	c := dialClient(t, foundBriefly(t, local.Options{Nodes: 1}))
	field := func(i int) string { return fmt.Sprintf("%090d", i) }
	for first := 0; first < fields; first += each {
		var pairs []string
		for i := range each {
			pairs = append(pairs, field(first+i), "0")
		}
		_, err := c.Exec(t.Context(), "HSET", "accounts", pairs...)
		must(t, err)
	}
	defer keepMoving(t, fields, func(from, to int) error {
		_, err := c.Eval(t.Context(), move, "accounts", []string{field(from), field(to)})
		return err
	})()
	expectEvenBackups(t, c, 1)
}

// keepMoving makes random transfers until it is stopped.
func keepMoving(t *testing.T, accounts int, transfer func(from, to int) error) (stop func()) {
	const movers = 8
	var group errgroup.Group
	ctx, cancel := context.WithCancel(t.Context())
	for seed := range uint64(movers) {
		group.Go(func() (err error) {
			for random := rand.New(rand.NewPCG(seed, 0)); ctx.Err() == nil && err == nil; {
				err = transfer(random.IntN(accounts), random.IntN(accounts))
			}
			return err
		})
	}
	return func() {
		cancel()
		must(t, group.Wait())
	}
}

func expectEvenBackups(t *testing.T, c *client.Client, registers int64) {
	for range 5 {
		var file bytes.Buffer
		contents, err := backup.Export(t.Context(), c, &file, func(string, int64, int64) {})
		if sum := sumOfExport(t, file.Bytes()); sum != 0 || contents.Registers != registers || err != nil {
			t.Errorf("the backup has %v, whose sum is %d: %v", contents, sum, err)
		}
	}
}

func TestBoundKeysSurviveABackup(t *testing.T) {
	t.Parallel()
	ctx, file := t.Context(), filepath.Join(t.TempDir(), "backup.jsonl")
	source, target := foundBriefly(t, local.Options{Nodes: 1}), foundBriefly(t, local.Options{Nodes: 1})
	from, to := dialClient(t, source), dialClient(t, target)
	for _, lease := range []string{"{a}\xff", "{b}ended"} {
		_, err := from.Exec(ctx, "LEASE.ACQUIRE", lease, "me", "3600000")
		must(t, err)
		for _, size := range []int{1, 5000} {
			_, err = from.Exec(ctx, "REG.SET", fmt.Sprint(lease[:3], size), strings.Repeat("v", size), "BOUND", lease, "1")
			must(t, err)
		}
	}
	runBackup(t, source, "6 registers", "export", file)
	text, err := os.ReadFile(file)
	must(t, err)
	var kept []byte
	for line := range bytes.Lines(text) {
		if !bytes.HasPrefix(line, []byte(`{"key":"{b}ended"`)) {
			kept = append(kept, line...)
		}
	}
	must(t, os.WriteFile(file, kept, 0o600))
	runBackup(t, target, "left out 2 that were bound", "import", "--partial", file)
	same(t, got(to.Query(ctx, "EXISTS", "{a}1", "{a}5000")), got(int64(2), nil))
	restored, err := to.Get(ctx, "{a}\xff")
	must(t, err)
	_, err = to.Exec(ctx, "LEASE.RELEASE", "{a}\xff", fmt.Sprint(restored.Version))
	must(t, err)
	same(t, got(to.Query(ctx, "EXISTS", "{a}1", "{a}5000")), got(int64(0), nil))
}

func TestAKeyIsNotBoundToAnothersLeaseOutsideItsPrefix(t *testing.T) {
	t.Parallel()
	ctx, whole, part := t.Context(), filepath.Join(t.TempDir(), "whole"), filepath.Join(t.TempDir(), "part")
	north, south := foundBriefly(t, local.Options{Nodes: 1}), foundBriefly(t, local.Options{Nodes: 1})
	same(t, shown(dialClient(t, south).Exec(ctx, "LEASE.ACQUIRE", "lease:{a}", "south", "3600000")), "[1 1 south]")
	c := dialClient(t, north)
	same(t, shown(c.Exec(ctx, "LEASE.ACQUIRE", "lease:{a}", "north", "3600000")), "[1 1 north]")
	_, err := c.Exec(ctx, "REG.SET", "here:{a}", "north", "BOUND", "lease:{a}", "1")
	must(t, err)
	runBackup(t, north, "2 registers", "export", whole)
	runBackup(t, north, "1 register", "export", "--prefix", "here:", part)
	for _, file := range []string{whole, part} {
		runBackup(t, south, "left out 1 that were bound", "import", "--prefix", "here:", file)
		same(t, shown(dialClient(t, south).Query(ctx, "EXISTS", "here:{a}")), "0")
		same(t, shown(c.Exec(ctx, "DEL", "here:{a}")), "1")
		runBackup(t, north, "restored 1", "import", "--prefix", "here:", file)
		same(t, shown(c.Query(ctx, "GET", "here:{a}")), "north")
	}
}
