package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/check/previous"
	"github.com/regrid/regrid/internal/server/release"
)

// All keys share a slot, which the other team is using in the target.
func TestTheImportOfOneTeamLeavesAnothersIDsAlone(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ exported, imported []string }{
		{exported: []string{"--prefix", "pay*:"}},
		{imported: []string{"--prefix", "pay*:{t}"}},
	} {
		file := filepath.Join(t.TempDir(), "backup.jsonl")
		source, target := foundBriefly(t, local.Options{Nodes: 1}), found(t, local.Options{Nodes: 3}, "--retry-window", "1h")
		from, to := source.Nodes[0].Addr, target.Nodes[0].Addr
		once := func(lane string, ahead time.Duration) string {
			return fmt.Sprintf("ONCE %s:%d ", lane, time.Now().Add(ahead).UnixMicro())
		}
		old := []string{once("a", 0) + "INCR pay*:{t}kept", once("b", 9*time.Second) + "INCR pay*:{t}deleted", once("c", 0) + "MSETNX ride:{t}x 1 pay*:{t}x 1"}
		for _, command := range append(old, "DEL pay*:{t}deleted", "INCR pays:{t}") {
			expect(t, plain, from, command, "1")
		}
		runBackup(t, source, "exported", append([]string{"export", file}, c.exported...)...)
		for range 9 {
			say(t, plain, from, "INCR pay*:{t}kept")
		}
		say(t, plain, from, "LEASE.ACQUIRE pay*:{t}lease me 60000")

		answered, delayed := once("d", 0)+"INCR ride:{t}", once("e", 0)+"INCR ride:{t}"
		for _, command := range []string{answered, "INCR pay*:{t}kept", "DEL pay*:{t}kept"} {
			expect(t, plain, to, command, "1")
		}
		runBackup(t, target, "nothing was imported", "import", "--prefix", "pay*:*", file)
		runBackup(t, target, "restored 2 and kept 0", append([]string{"import", file}, c.imported...)...)
		target.Kill()
		heal(t, target)
		for _, command := range old {
			insist(t, to, command, "IDEXPIRED")
		}
		insist(t, to, "REG.RESOLVE ride:{t}x "+strings.Fields(old[2])[1], "IDEXPIRED")
		for _, step := range [][2]string{{answered, "1"}, {delayed, "2"}, {once("f", 0) + "INCR pay*:{t}x", "2"}, {"EXISTS pays:{t} ride:{t}x", "0"}} {
			insist(t, to, step[0], step[1])
		}
		restored, err := plain.Do(t.Context(), to, "REG.GET", "pay*:{t}kept")
		must(t, err)
		lease, err := plain.Do(t.Context(), to, "LEASE.ACQUIRE", "pay*:{t}lease", "you", "60000")
		if must(t, err); min(restored.Elems[0].Int, lease.Elems[1].Int) < 1<<32 || string(restored.Elems[1].Bytes) != "1" {
			t.Errorf("the source may have given out the version of %v, or the token of %v", restored, lease)
		}
		source.Kill()
		target.Kill()
	}
}

func TestBackupsWorkDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "backup.jsonl")
	grid := found(t, local.Options{Nodes: 3, Binary: previous.Binary(t, release.V7)}, "--retry-window", "20s").With(binary)
	restartOn(t, grid, grid.Nodes[1], binary)
	heal(t, grid)
	addr := grid.Nodes[0].Addr
	insist(t, addr, "SET pay:1 a", "OK")
	runBackup(t, grid, "exported 1", "export", file)
	insist(t, addr, "SET pay:1 b", "OK")
	runImport(t, nil, []string{"--addr", addr, "--overwrite", file}, true, "")
	insist(t, addr, "GET pay:1", "a")
}

func TestAClusterBeforeProtocol7IsNeitherExportedNorImportedInto(t *testing.T) {
	t.Parallel()
	const refusal = "the cluster is from before protocol 7"
	file := filepath.Join(t.TempDir(), "backup.jsonl")
	old := found(t, local.Options{Nodes: 1, Binary: previous.Binary(t, release.V6)}, "--retry-window", "20s")
	addr := old.Nodes[0].Addr
	insist(t, addr, "SET pay:1 a", "OK")
	expectOutput(t, old.With(binary), "export "+file, false, refusal)
	expectOutput(t, old, "export "+file, true, "")
	insist(t, addr, "SET pay:1 b", "OK")
	runImport(t, nil, []string{"--addr", addr, "--overwrite", file}, false, refusal)
	insist(t, addr, "GET pay:1", "b")
}
