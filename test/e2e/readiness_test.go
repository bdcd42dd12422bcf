package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/server/store"
)

func awaitOK(t *testing.T, node *local.Node, path string) {
	t.Helper()
	eventually(t, node.Name+" passes "+path, func() bool {
		status, _ := get(t, node, path)
		return status == http.StatusOK
	})
}

func TestARollingReplacementCanGoByReadiness(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	plant(t, grid.Nodes[0])
	for _, node := range grid.Nodes {
		wipe(t, node)
		start(t, node)
		awaitOK(t, node, "/readyz")
	}
	grid.Nodes[0].Kill()
	awaitOK(t, grid.Nodes[1], "/servingz")
	expectPlanted(t, grid.Nodes[1])
}

func TestANodeOfABareMajorityServesButIsNotReady(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	grid.Nodes[0].Kill()
	grid.Nodes[1].Kill()
	start(t, grid.Nodes[0])
	awaitOK(t, grid.Nodes[0], "/servingz")
	eventually(t, "it says why it is not ready", func() bool {
		status, body := get(t, grid.Nodes[0], "/readyz")
		if status == http.StatusOK {
			t.Fatal("it is ready")
		}
		return strings.Contains(body, "bare majority")
	})
	start(t, grid.Nodes[1])
	awaitOK(t, grid.Nodes[0], "/readyz")
}

func TestANodeWhoseDiskAloneIsFullIsNotReady(t *testing.T) {
	t.Parallel()
	grid := layOut(t, local.Options{Nodes: 3})
	small := grid.Nodes[0]
	withMounts(t, small, fmt.Sprintf("mkdir -p %[1]s; mount -t tmpfs -o size=48m,mode=700 none %[1]s", small.Dir))
	must(t, grid.Start(t.Context()))
	must(t, grid.Init(t.Context()))
	awaitOK(t, small, "/readyz")
	written := 0
	eventually(t, "it says that its disk is full", func() bool {
		written++
		say(t, plain, grid.Nodes[1].Addr, fmt.Sprint("SET k", written, " ", strings.Repeat("v", 500_000)))
		status, body := get(t, small, "/readyz")
		return status != http.StatusOK && strings.Contains(body, "the disk is full")
	})
	awaitOK(t, small, "/servingz")
}

func TestAVanishedFileIsReportedUntilItIsRefilled(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	victim := grid.Nodes[0]
	grid.Kill()
	must(t, os.Remove(filepath.Join(victim.Dir, store.DataFile)))
	for range 2 {
		victim.Kill()
		start(t, victim)
		awaitProblem(t, grid, "On n1 the data file was missing")
	}
	awaitLog(t, victim, `level=ERROR msg="the data file is missing`)
	heal(t, grid)
	eventually(t, "the file is up to date", func() bool {
		_, metrics := get(t, victim, "/metrics")
		return strings.Contains(metrics, "\nregrid_disk_old 0")
	})
}

func TestTheLastCopyIsNeverSetAside(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	last := grid.Nodes[0]
	expect(t, plain, last.Addr, "SET k v", "OK")
	for _, node := range grid.Nodes[1:] {
		operate(t, grid, "node", "remove", node.Name, "--force")
		node.Kill()
	}
	awaitNodes(t, grid, 1)
	last.Kill()
	path := filepath.Join(last.Dir, store.DataFile)
	flip := func() {
		data, err := os.ReadFile(path)
		must(t, err)
		data[48] ^= 1
		must(t, os.WriteFile(path, data, 0o600))
	}
	flip()
	for range 2 {
		must(t, last.Start())
		if last.Wait() == nil || !strings.Contains(last.LogTail(1), "no other node can refill it") {
			t.Fatalf("its log ends with %q", last.LogTail(1))
		}
	}
	flip()
	start(t, last)
	eventually(t, "the mended file serves", func() bool {
		_, _ = grid.Run(t.Context(), "resume") // the file has been changed, so the operator must vouch for it
		return say(t, plain, last.Addr, "GET k") == "v"
	})
}

// moveAway copies the nodes' directories, as to other machines.
func moveAway(t *testing.T, grid *local.Cluster) {
	t.Helper()
	powerCut(t, grid)
	for _, node := range grid.Nodes {
		must(t, os.CopyFS(node.Dir+"-moved", os.DirFS(node.Dir)))
		node.Dir += "-moved"
	}
	must(t, grid.Start(t.Context()))
}

func TestAClusterThatWasCopiedServesOnTheOperatorsWord(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	plant(t, grid.Nodes[0])
	moveAway(t, grid)
	awaitProblem(t, grid, "regrid resume")
	expect(t, plain, grid.Nodes[0].Addr, "REG.GET "+plantedKey(0), "ERR CLUSTERDOWN")
	operate(t, grid, "resume")
	heal(t, grid)
	expectPlanted(t, grid.Nodes[0])
}

func TestACopyOfTheOnlyReplicaServes(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 1})
	expect(t, plain, grid.Nodes[0].Addr, "SET k v", "OK")
	moveAway(t, grid)
	heal(t, grid)
	expect(t, plain, grid.Nodes[0].Addr, "GET k", "v")
}
