package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/check/previous"
	"github.com/regrid/regrid/internal/server/release"
)

// generationFile stands for a hypervisor. Tell writes a new generation.
func generationFile(t *testing.T) (flags []string, tell func(generation string)) {
	path := filepath.Join(t.TempDir(), "generation")
	tell = func(generation string) { must(t, os.WriteFile(path, []byte(generation), 0o600)) }
	tell("first")
	return []string{"--generation", path}, tell
}

// foundBesideAGuest returns a cluster of three, whose first node has a marker and a generation of its own.
func foundBesideAGuest(t *testing.T) (grid *local.Cluster, markers string, tell func(string)) {
	grid, markers = layOut(t, local.Options{Nodes: 3, Flags: []string{"--generation", "none"}}), markerDir(t)
	flags, tell := generationFile(t)
	grid.Nodes[0].Flags = append(flags, "--marker-dir", markers)
	must(t, grid.Start(t.Context()))
	must(t, grid.Init(t.Context()))
	return grid, markers, tell
}

func mustSet(t *testing.T, node *local.Node, key, value string) {
	t.Helper()
	eventually(t, "a write succeeds", func() bool { return say(t, plain, node.Addr, "SET "+key+" "+value) == "OK" })
}

// expectNoService gives the nodes time for a takeover. A slow machine can only make this show less.
func expectNoService(t *testing.T, node *local.Node) {
	t.Helper()
	for end := time.Now().Add(4 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		if reply, err := plain.Do(t.Context(), node.Addr, "GET", "k"); err == nil {
			t.Fatalf("a reverted node made a majority, which read %q", text(reply))
		}
	}
}

// The marker goes back with the data, as it does when the process has restarted since the revert.
func TestANodeThatStartsOnARevertedMachineLosesNoWrite(t *testing.T) {
	t.Parallel()
	grid, markers, tell := foundBesideAGuest(t)
	guest, saved := grid.Nodes[0], t.TempDir()
	copyInto := func(to, from string) { must(t, exec.Command("cp", "-a", from+"/.", to).Run()) }
	grid.Nodes[2].Kill()
	mustSet(t, guest, "k", "old")
	guest.Kill()
	copyInto(saved, markers)
	revertDisk := snapshot(t, guest)
	start(t, guest)
	mustSet(t, guest, "k", "acknowledged")
	grid.Kill()
	revertDisk()
	copyInto(markers, saved)
	tell("second")
	start(t, guest, grid.Nodes[2])
	expectNoService(t, grid.Nodes[2])
	heal(t, grid)
	expect(t, plain, guest.Addr, "GET k", "acknowledged")
}

func TestANodeStartsAnewWithoutItsBinary(t *testing.T) {
	t.Parallel()
	flags, tell := generationFile(t)
	copied := filepath.Join(t.TempDir(), "regrid")
	must(t, exec.Command("cp", binary, copied).Run())
	grid := found(t, local.Options{Nodes: 3, Binary: copied, Flags: flags}).With(binary)
	must(t, os.Remove(copied))
	tell("second")
	awaitLog(t, grid.Nodes[0], "starting anew")
	heal(t, grid)
	same(t, readFile(t, "/proc", fmt.Sprint(grid.Nodes[0].Pid(), "/comm")), "regrid\n")
}

// A process cannot be put back, so this one is only told that it has been. It must then act as if it had.
func TestANodeThatWakesOnARevertedMachineStartsAnewWithoutItsVote(t *testing.T) {
	t.Parallel()
	grid, _, tell := foundBesideAGuest(t)
	guest := grid.Nodes[0]
	mustSet(t, guest, "k", "saved")
	if out := operate(t, grid, "status", "--wait", patience.String()); !strings.Contains(out, "on n1: file, which misses a revert that leaves") ||
		!strings.Contains(out, "on n2, n3: none, which misses every revert") {
		t.Errorf("the status does not name the sources:\n%s", out)
	}
	pid := guest.Pid()
	guest.Pause()
	grid.Nodes[1].Kill()
	tell("second")
	guest.Resume()
	expectNoService(t, grid.Nodes[2])
	awaitLog(t, guest, "starting anew")
	heal(t, grid)
	if expect(t, plain, guest.Addr, "GET k", "saved"); guest.Pid() != pid {
		t.Error("it did not start anew by itself")
	}
}

// With a third node down, each restart would stop the cluster if it cost a vote.
func TestAFirstGenerationCostsNoVoteInAnUpgradeOrOnTheWayBack(t *testing.T) {
	t.Parallel()
	old := previous.Binary(t, release.V7)
	grid := found(t, local.Options{Nodes: 3, Binary: old, Flags: []string{"--generation", "none"}})
	flags, _ := generationFile(t)
	grid.Nodes[2].Kill()
	node := grid.Nodes[0]
	node.Flags = slices.Clone(node.Flags)
	copy(node.Flags[slices.Index(node.Flags, "--generation"):], flags)
	for _, program := range []string{binary, old, binary} {
		node.Kill()
		node.Binary = program
		start(t, node)
		mustSet(t, node, "k", "v")
	}
}
