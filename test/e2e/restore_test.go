package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/backup"
	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/creds"
	"github.com/regrid/regrid/internal/lines"
)

const queueLength = 2000

// overwrite imports some lines, and tells paged how many pages of large collections it has written.
func overwrite(ctx context.Context, c *client.Client, file string, paged func(pages int)) error {
	var pages atomic.Int64
	_, err := backup.Import(ctx, c, strings.NewReader(file), backup.ImportOptions{Partial: true, Overwrite: true, KeepOthers: true, Progress: func(phase string, _, _ int64) {
		if strings.Contains(phase, "large collection") {
			paged(int(pages.Add(1)))
		}
	}})
	return err
}

func queueOf(letter string) string {
	items := strings.Repeat(`,"`+strings.Repeat(letter, 1000)+`"`, queueLength)
	return `{"key":"queue","version":1,"type":"list","items":[` + items[1:] + "]}\n"
}

func TestAnImportThatIsCutShortOrDisturbedSpoilsNoCollection(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	c := dialClient(t, grid)
	expectQueue := func(letter string) {
		t.Helper()
		insist(t, grid.Nodes[0].Addr, "LLEN queue", strconv.Itoa(queueLength))
		for _, end := range []string{"0", "-1"} {
			insist(t, grid.Nodes[0].Addr, "LINDEX queue "+end, strings.Repeat(letter, 1000))
		}
	}
	cutShort := func() {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		err := overwrite(ctx, c, queueOf("b"), func(pages int) {
			if pages == 2 {
				stop()
			}
		})
		if !errors.Is(err, context.Canceled) {
			t.Errorf("the import that was cut short gave %v", err)
		}
	}
	must(t, overwrite(t.Context(), c, queueOf("a"), func(pages int) {
		if pages == 2 {
			cutShort()
		}
	}))
	expectQueue("a")
	cutShort()
	grid.Kill()
	heal(t, grid)
	expectQueue("a")
	must(t, overwrite(t.Context(), c, queueOf("c"), func(int) {}))
	expectQueue("c")
}

func TestOverwritesTakeTurnsWhereTheyDoNotFitTogether(t *testing.T) {
	t.Parallel()
	grid := foundBriefly(t, local.Options{Nodes: 1})
	c := dialClient(t, grid)
	const queues = 12
	fileOf := func(letter string) string {
		var file strings.Builder
		for i := range queues {
			file.WriteString(strings.Replace(queueOf(letter), "queue", fmt.Sprint("promo:", i), 1))
		}
		return file.String()
	}
	must(t, overwrite(t.Context(), c, fileOf("a"), func(int) {}))
	setPrefixes(t, grid, "promo: 30MiB")
	eventually(t, "the prefix is counted", func() bool {
		prefixes := statusOf(t, grid).Prefixes
		return len(prefixes) == 1 && prefixes[0].Bytes >= queues*queueLength*1000
	})
	must(t, overwrite(t.Context(), c, fileOf("b"), func(int) {}))
	for i := range queues {
		insist(t, grid.Nodes[0].Addr, fmt.Sprintf("LINDEX promo:%d -1", i), strings.Repeat("b", 1000))
	}
}

func TestATeamCannotRaiseOthersVersions(t *testing.T) {
	t.Parallel()
	dir, _, anonymous := makeCreds(t)
	writeFile(t, dir, creds.UsersFile, "user team on >p ~a:* +@all\nuser wide on >p ~* +@all\n")
	addr := found(t, local.Options{Nodes: 1, Creds: dir}).Nodes[0].Addr
	team, wide := anonymous, anonymous
	team.User, team.Password, wide.User, wide.Password = "team", "p", "wide", "p"
	const high = "reg.restore a:k 5000000000 v"
	for _, commands := range []string{high, "multi; " + high + "; exec", "reg.restore a:k 1 v else 5000000000"} {
		if got := converse(t, team, addr).say(commands); !strings.Contains(got, "NOPERM") {
			t.Errorf("%s: %s", commands, got)
		}
	}
	same(t, converse(t, team, addr).say("reg.restore a:k 1000 v"), "[1 1000]\n")
	same(t, converse(t, wide, addr).say(high), "[1 5000000000]\n")
	same(t, converse(t, team, addr).say(high), "[1 5000000001]\n")
}

func TestAnImportBindsNoKeyToAnothersLease(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 1})
	addr, file := grid.Nodes[0].Addr, ""
	for lease, holder := range map[string]string{"own": "north", "other": "south"} {
		say(t, plain, addr, "LEASE.ACQUIRE "+lease+" "+holder+" 3600000")
		file += fmt.Sprintf(`{"key":"%s","version":1,"value":"north","lease_token":1,"lease_ttl_ms":3600000}
			{"key":"{%[1]s}","version":1,"value":"north:80","bound_to":"%[1]s","bound_token":1}`+"\n", lease)
	}
	must(t, overwrite(t.Context(), dialClient(t, grid), file, nil))
	expect(t, plain, addr, "GET {own}", "north:80")
	expect(t, plain, addr, "GET {other}", "nil")
}

func TestAnImportLeavesAWaitingLineAlone(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), dialClient(t, found(t, local.Options{Nodes: 1}))
	for _, holder := range []string{"north", "south"} {
		_, err := c.Exec(ctx, "LEASE.ACQUIRE", "lease", holder, "3600000", "TICKET", "")
		must(t, err)
	}
	before := got(c.Query(ctx, "GET", lines.Of("lease")))
	must(t, overwrite(ctx, c, fmt.Sprintf(`{"key":%q,"version":1,"value":".~oldest"}`, lines.Of("lease")), nil))
	same(t, got(c.Query(ctx, "GET", lines.Of("lease"))), before)
}

func TestARestoreBringsChannelsAndLimitsBack(t *testing.T) {
	t.Parallel()
	source, target, dir := foundBriefly(t, local.Options{Nodes: 1}), foundBriefly(t, local.Options{Nodes: 1}), t.TempDir()
	file, addr := filepath.Join(dir, "backup.jsonl"), target.Nodes[0].Addr
	writeFile(t, dir, "before", "promo: 32MiB\nsurge: none\nshift: 8MiB\n")
	writeFile(t, dir, "after", "shift: 16MiB\nown: 4MiB\n")
	operate(t, source, "configure", "--channels", "offers:", "--prefixes", filepath.Join(dir, "before"))
	operate(t, target, "configure", "--channels", "news:", "--prefixes", filepath.Join(dir, "after"))
	expect(t, plain, source.Nodes[0].Addr, "SET promo:final 1000", "OK")
	runBackup(t, source, "exported 1 ", "export", file)
	settings := func() string { return fmt.Sprint(got(backup.ReadSettings(t.Context(), dialClient(t, target)))) }

	runImport(t, nil, []string{"--addr", addr, "--prefix", "promo:", file}, true, "restored 1 ")
	same(t, settings(), "&{[news:] [{own: 4194304} {shift: 16777216}]}")
	runImport(t, nil, []string{"--addr", addr, file}, true, `"offers:" are channels`)
	same(t, settings(), "&{[news: offers:] [{own: 4194304} {promo: 33554432} {shift: 16777216} {surge: 0}]}")
	expect(t, plain, addr, "PUBLISH offers:d17 ride", "0")

	writeFile(t, dir, "earlier", `{"format":"regrid-export","format_version":6}`+"\n"+`{"registers":0}`)
	runImport(t, nil, []string{"--addr", addr, filepath.Join(dir, "earlier")}, true, "does not say which channels", "regrid configure")
}

func TestBookingsOutliveARestoreThatMovesTheirCountsEnd(t *testing.T) {
	t.Parallel()
	source, target := foundBriefly(t, local.Options{Nodes: 1}), foundBriefly(t, local.Options{Nodes: 1})
	ctx, file := t.Context(), filepath.Join(t.TempDir(), "backup.jsonl")
	same(t, got(dialClient(t, source).Quota("minutes", 100, time.Hour).Book(ctx, "ride", 50)), client.Usage{Applied: true, Used: 50, Left: 50})
	runBackup(t, source, "exported 2 ", "export", file)
	text, err := os.ReadFile(file)
	must(t, err)
	later := fmt.Sprintf(`"expires_unix_ms":%d${1}`, time.Now().Add(2*time.Hour).UnixMilli()) // as beside a step of the clocks
	must(t, os.WriteFile(file, regexp.MustCompile(`"expires_unix_ms":\d+(.*),"crc32":\d+`).ReplaceAll(text, []byte(later)), 0o600))
	runBackup(t, target, "restored 2 ", "import", file)
	same(t, got(dialClient(t, target).Quota("minutes", 100, time.Hour).GiveBack(ctx, "ride", 50)), client.Usage{Applied: true, Left: 100})
}

func TestBookingsOutliveAnImportThatGivesNewVersions(t *testing.T) {
	t.Parallel()
	grid, file := foundBriefly(t, local.Options{Nodes: 1}), filepath.Join(t.TempDir(), "backup.jsonl")
	ctx, c := t.Context(), dialClient(t, grid)
	quota := func(name string) client.Quota { return c.Quota("q:"+name, 100, time.Hour) }
	for _, name := range []string{"kept", "deleted", "moved", "void", "reset"} {
		same(t, got(quota(name).Book(ctx, "ride", 50)), client.Usage{Applied: true, Used: 50, Left: 50})
	}
	same(t, shown(c.Exec(ctx, "DECRBY", "q:void", "1")), "49")
	runBackup(t, grid, "exported 10 ", "export", "--prefix", "q:", file)
	same(t, shown(c.Exec(ctx, "DEL", "q:deleted")), "1")
	runBackup(t, grid, "restored 10 ", "import", "--replace", file)
	same(t, got(quota("moved").MoveEnd(ctx, time.Now().Add(2*time.Hour))), true)
	same(t, shown(c.Exec(ctx, "DECRBY", "q:reset", "50"))+shown(c.Exec(ctx, "INCRBY", "q:reset", "50")), "050")
	for name, left := range map[string]int64{"kept": 100, "deleted": 100, "moved": 100, "void": 51, "reset": 50} {
		same(t, got(quota(name).GiveBack(ctx, "ride", 50)), client.Usage{Applied: left == 100, Used: 100 - left, Left: left})
	}
}
