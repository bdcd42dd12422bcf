package e2e

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/prometheus/procfs"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/backup"
	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/check/previous"
	"github.com/regrid/regrid/internal/lines"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/release"
)

func noProgress(string, int64, int64) {}

// meddler passes an export's requests on one at a time. Its function must call send.
type meddler struct {
	client *client.Client
	mu     sync.Mutex
	meddle func(words []string, send func())
}

func (m *meddler) Query(ctx context.Context, name string, args ...string) (reply any, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.meddle(append([]string{name}, args...), func() { reply, err = m.client.Query(ctx, name, args...) })
	return reply, err
}

func exportBeside(t *testing.T, c *client.Client, prefix string, meddle func(words []string, send func())) []byte {
	var file bytes.Buffer
	m := &meddler{client: c, meddle: meddle}
	_, err := backup.ExportUnder(t.Context(), m, prefix, &file, noProgress)
	m.mu.Lock() // A request that keeps a cut alive may come later.
	defer m.mu.Unlock()
	m.meddle = func([]string, func()) {}
	must(t, err)
	return file.Bytes()
}

// valuesIn returns a file's keys, with their values as it spells them.
func valuesIn(t *testing.T, file []byte) map[string]string {
	values := map[string]string{}
	for text := range bytes.Lines(file) {
		var line struct {
			Key    string `json:"key"`
			Value  string `json:"value"`
			Base64 string `json:"value_base64"`
		}
		if must(t, json.Unmarshal(text, &line)); line.Key != "" {
			values[line.Key] = line.Value + line.Base64
		}
	}
	return values
}

func expectKeysIn(t *testing.T, file []byte, keys []string) {
	t.Helper()
	values := valuesIn(t, file)
	for _, key := range keys {
		if _, has := values[key]; !has {
			t.Errorf("the export lacks %s", key)
		}
	}
}

// Each release's export knows this error by its whole text.
func TestAViewEndsWithTheSameErrorAsInRelease7(t *testing.T) {
	t.Parallel()
	old := found(t, local.Options{Nodes: 1, Binary: previous.Binary(t, release.V7)})
	expect(t, plain, old.Nodes[0].Addr, fmt.Sprint("REG.DUMP k CUT ", op.FirstCutID), op.CutEnded.Error())
}

func TestOneUsersViewsDoNotHoldUpAnothersBackup(t *testing.T) {
	t.Parallel()
	dir, _, team := makeCreds(t)
	team.User, team.Password = "team", strings.Repeat("p", 32)
	writeFile(t, dir, "users.acl", fmt.Sprintf("user team on >%s ~team:* +@all\nuser other on >%s ~other:* +@all\n", team.Password, team.Password+"2"))
	addr := found(t, local.Options{Nodes: 1, Creds: dir}).Nodes[0].Addr
	for range 4 {
		say(t, team, addr, "REG.DUMP {t} NEWCUT")
	}
	expect(t, team, addr, "REG.DUMP {t} NEWCUT", "ERR TRYAGAIN")
	team.User, team.Password = "other", team.Password+"2"
	expect(t, team, addr, "SETBIT other:{t} 1000000 1", "0")
	out, err := regrid(t, []string{"REGRID_PASSWORD=" + team.Password}, "backup", "now", "--backups", t.TempDir(), "--addr", addr, "--creds", dir, "--user", "other")
	if err != nil || !strings.Contains(out, "only the keys that the user other may read") || !strings.Contains(out, "-other.jsonl") {
		t.Errorf("the backup should succeed, and say whose keys it has, also in its name: %v: %s", err, out)
	}
}

func TestAnExportOfAPrefixHasTheLinesOfItsLeases(t *testing.T) {
	t.Parallel()
	c := dialClient(t, foundBriefly(t, local.Options{Nodes: 1}))
	within := []string{"pay:a", lines.Of("pay:a"), lines.Of("pay:{b}")}
	for _, key := range append(within, lines.Of("ride:a"), lines.Of("ride:{b}")) {
		_, err := c.Exec(t.Context(), "SET", key, "12345678")
		must(t, err)
	}
	var file bytes.Buffer
	_, err := backup.ExportUnder(t.Context(), c, "pay:", &file, noProgress)
	must(t, err)
	expectKeysIn(t, file.Bytes(), within)
	contents, err := backup.CheckFor(t.Context(), &file, backup.ImportOptions{Scope: backup.Scope{Prefix: "pay:"}, Progress: noProgress})
	if err != nil || contents.Registers != 3 || contents.Selected != 3 {
		t.Errorf("an import of the prefix takes %d of %v: %v", contents.Selected, contents, err)
	}
}

func TestAPrefixThatSelectsNothingReplacesNoBackup(t *testing.T) {
	t.Parallel()
	grid, file := foundBriefly(t, local.Options{Nodes: 1}), filepath.Join(t.TempDir(), "backup.jsonl")
	insist(t, grid.Nodes[0].Addr, "SET promo:a 1", "OK")
	expectOutput(t, grid, "export --prefix promo: "+file, true, "")
	expectOutput(t, grid, "export --prefix promo:* "+file, false, "no pattern")
	expectKeysIn(t, []byte(readFile(t, "", file)), []string{"promo:a"})
}

func TestABackupsMemoryDependsOnNeitherZerosNorTinyMembers(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it reads /proc")
	}
	t.Parallel()
	const mostBytes = 320 << 20
	grid, dir := foundBriefly(t, local.Options{Nodes: 1}), t.TempDir()
	c := dialClient(t, grid)
	for i := range 400 {
		_, err := c.Exec(t.Context(), "RPUSH", "tiny", slices.Repeat([]string{"x"}, 10_000)...)
		if must(t, err); i < 150 {
			_, err = c.Exec(t.Context(), "SETBIT", fmt.Sprint("{days}", i), "8000000", "1")
			must(t, err)
		}
	}
	cmd := exec.CommandContext(t.Context(), binary, "backup", "schedule", "--backups", dir, "--addr", grid.Nodes[0].Addr)
	must(t, cmd.Start())
	defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }()
	eventually(t, "there is a backup", func() bool {
		names, _ := filepath.Glob(filepath.Join(dir, "regrid-*"))
		return len(names) > 0
	})
	process, err := procfs.NewProc(cmd.Process.Pid)
	must(t, err)
	status, err := process.NewStatus()
	if t.Logf("it took %d MiB", status.VmHWM>>20); err != nil || status.VmHWM > mostBytes {
		t.Errorf("the backup took over %d MiB: %v", mostBytes>>20, err)
	}
}
