package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/check/previous"
	"github.com/regrid/regrid/internal/server/cluster/identity"
	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/server/store"
)

// loseFileInPowerCut leaves slots that need a permit, and starts all nodes but the last.
func loseFileInPowerCut(t *testing.T, grid *local.Cluster) {
	t.Helper()
	powerCut(t, grid)
	must(t, os.Remove(filepath.Join(grid.Nodes[0].Dir, store.DataFile)))
	start(t, grid.Nodes[:len(grid.Nodes)-1]...)
}

func TestAPermitWaitsOnlyForNodesThatMayBeMembers(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 4, Flags: []string{"--repair-after", "2s"}})
	plant(t, grid.Nodes[0])
	grid.Nodes[3].Kill()
	for _, node := range grid.Nodes[:3] {
		eventually(t, "the dead node is known to hold nothing", func() bool {
			return strings.Contains(readFile(t, node.Dir, identity.FileName), `"state":"vacated"`)
		})
	}
	loseFileInPowerCut(t, grid)
	must(t, grid.WaitHealthy(t.Context(), patience))
	expectPlanted(t, grid.Nodes[0])

	must(t, grid.Start(t.Context()))
	awaitNodes(t, grid, 4)
	loseFileInPowerCut(t, grid)
	awaitProblem(t, grid, "may have a newer copy: n4.")
	heal(t, grid)
	expectPlanted(t, grid.Nodes[0])
}

func TestRoutineWorkGoesOnBesideADeadNode(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 4, Flags: []string{"--repair-after", "2s"}})
	plant(t, grid.Nodes[0])
	addr := grid.Nodes[0].Addr
	keys := say(t, plain, addr, "DBSIZE")
	grid.Nodes[3].Kill()
	insist(t, addr, "DBSIZE", keys)
	backup := filepath.Join(t.TempDir(), "backup.jsonl")
	operate(t, grid, "export", backup)
	if !strings.Contains(readFile(t, "", backup), `"registers":`+keys) {
		t.Errorf("the export lacks some of %s keys", keys)
	}
	start(t, addNode(t, grid))
	eventually(t, "the new node has slots", func() bool {
		nodes := statusOf(t, grid).Nodes
		return len(nodes) == 5 && nodes[4].Owns > 0
	})
	operate(t, grid, "node", "remove", "n2")
	must(t, grid.WaitHealthy(t.Context(), patience))
	expectPlanted(t, grid.Nodes[4])
}

func TestAnUpgradeIsFinishedWithoutNodesThatAreDown(t *testing.T) {
	t.Parallel()
	old := previous.Binary(t, release.V5)
	grid := found(t, local.Options{Nodes: 5, Binary: old}).With(binary)
	plant(t, grid.Nodes[0])
	for _, node := range grid.Nodes[:4] {
		restartOn(t, grid, node, binary)
	}
	first, down, frozen := grid.Nodes[0], grid.Nodes[3], grid.Nodes[4]
	expectOutput(t, grid, "configure --replicas 3", false, "finish the upgrade first")
	load := startLoad(t, func(lane int) func(string) (int64, bool) { return retryingCaller(t, grid.Addrs(), lane) })
	down.Kill()
	frozen.Pause()
	awaitStep(t, grid, "n4, n5 can return only on the new release")
	expectOutput(t, grid, "upgrade finish", true, "finished without n4, n5")
	check := plantTimed(t, first, "later")

	frozen.Resume()
	load.awaitProgress()
	insist(t, frozen.Addr, "GET later", "ERR CLUSTERDOWN")
	start(t, down) // It may meet the old node before it hears of the finish.
	insist(t, down.Addr, "GET later", "1")
	frozen.Kill()
	start(t, frozen)
	insist(t, frozen.Addr, "GET later", "ERR CLUSTERDOWN")
	awaitProblem(t, grid, "an older one on n5")

	restartOn(t, grid, frozen, binary)
	heal(t, grid)
	load.verify(frozen.Addr)
	expectPlanted(t, frozen)
	check()
}
