package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/check/previous"
	"github.com/regrid/regrid/internal/server/cluster/identity"
	"github.com/regrid/regrid/internal/server/engine"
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

// allButTheLastUpgraded returns five nodes.
func allButTheLastUpgraded(t *testing.T) *local.Cluster {
	t.Helper()
	grid := found(t, local.Options{Nodes: 5, Binary: previous.Binary(t, release.V7)}).With(binary)
	plant(t, grid.Nodes[0])
	for _, node := range grid.Nodes[:4] {
		restartOn(t, grid, node, binary)
	}
	return grid
}

// A finish does without n4 and n5, and n1 dies in it. The two that it has told are no majority.
func TestAFinishThatIsCutShortStopsNoSlot(t *testing.T) {
	t.Parallel()
	grid := allButTheLastUpgraded(t)
	var files []*identity.File
	var finishers []engine.NodeID
	for _, node := range grid.Nodes[:3] {
		must(t, node.Stop())
		file, err := identity.Load(node.Dir)
		must(t, err)
		files, finishers = append(files, file), append(finishers, file.NodeID())
	}
	for _, file := range files[1:] {
		must(t, file.Update(func(r *identity.Record) error {
			r.Finishing, r.Finishers = release.Current, finishers
			return nil
		}))
	}
	start(t, grid.Nodes[1:3]...)
	for _, node := range grid.Nodes[1:4] {
		awaitStatusFrom(t, node, "16384 of 16384 serving")
		expectPlanted(t, node)
	}
	insist(t, grid.Nodes[4].Addr, "GET k", "ERR CLUSTERDOWN")
}

// withANodeLeftBehind returns five nodes, of which the first has missed the finish, and returned on release 7.
func withANodeLeftBehind(t *testing.T, initFlags ...string) *local.Cluster {
	t.Helper()
	grid := found(t, local.Options{Nodes: 5, Binary: previous.Binary(t, release.V7)}, initFlags...).With(binary)
	plant(t, grid.Nodes[1])
	for _, node := range grid.Nodes[1:] {
		restartOn(t, grid, node, binary)
	}
	must(t, grid.Nodes[0].Stop())
	awaitStep(t, grid, "n1 can return only on the new release")
	expectOutput(t, grid, "upgrade finish", true, "finished without n1")
	start(t, grid.Nodes[0])
	awaitStatusFrom(t, grid.Nodes[1], "an older one on n1.")
	return grid
}

func operateThrough(t *testing.T, node *local.Node, args ...string) {
	t.Helper()
	if out, err := regrid(t, nil, append(args, "--addr", node.Addr)...); err != nil {
		t.Fatalf("regrid %s: %v: %s", args[0], err, out)
	}
}

func TestANodeThatWasLeftBehindDoesNotDefeatResume(t *testing.T) {
	t.Parallel()
	grid := withANodeLeftBehind(t)
	powerCut(t, grid)
	start(t, grid.Nodes...)
	operateThrough(t, grid.Nodes[1], "resume")
	expectPlanted(t, grid.Nodes[1])
}

func TestANodeThatWasLeftBehindCanBeRemoved(t *testing.T) {
	t.Parallel()
	grid := withANodeLeftBehind(t, "--replicas", "3")
	operateThrough(t, grid.Nodes[1], "node", "remove", "n1")
	expectPlanted(t, grid.Nodes[1])
}

func TestAnUpgradeIsFinishedWithoutNodesThatAreDown(t *testing.T) {
	t.Parallel()
	grid := allButTheLastUpgraded(t)
	first, down, frozen := grid.Nodes[0], grid.Nodes[3], grid.Nodes[4]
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

func TestANodeThatWasLeftBehindIsShownAsDown(t *testing.T) {
	t.Parallel()
	grid := withANodeLeftBehind(t)
	if out, _ := regrid(t, nil, "status", "--addr", grid.Nodes[0].Addr+","+grid.Nodes[1].Addr); !regexp.MustCompile(`(?m)^n1 +down`).MatchString(out) {
		t.Errorf("the status is:\n%s", out)
	}
}
