package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/server/store"
)

// snapshot stops a node, and returns what puts its data file back to how it is now, as
// a volume's snapshot would: with no sign on the file. The node is left stopped both times.
func snapshot(t *testing.T, node *local.Node, disguises ...func(image []byte)) (revert func()) {
	t.Helper()
	node.Kill()
	path := filepath.Join(node.Dir, store.DataFile)
	image, err := os.ReadFile(path)
	must(t, err)
	for _, disguise := range append(disguises, store.BlankFileID) {
		disguise(image)
	}
	return func() {
		node.Kill()
		must(t, os.WriteFile(path, image, 0o600))
	}
}

func TestFourOfFiveServeAfterAPowerCutThoughOneIsOld(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 5})
	revert := snapshot(t, grid.Nodes[0], store.HideFromNotes)
	heal(t, grid)
	grid.Nodes[1].Kill() // With these two away, the writes reach a bare majority.
	grid.Nodes[2].Kill()
	plant(t, grid.Nodes[0])
	powerCut(t, grid)
	revert()
	start(t, grid.Nodes[:4]...)
	expectPlanted(t, grid.Nodes[0])
}

func TestABareMajorityResumesOnTheOperatorsWord(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	plant(t, grid.Nodes[0])
	if out := operate(t, grid, "resume"); !strings.Contains(out, "no slot") {
		t.Errorf("a needless resume printed %q", out)
	}
	powerCut(t, grid)
	start(t, grid.Nodes[:2]...)
	awaitProblem(t, grid, "regrid resume")
	expect(t, plain, grid.Nodes[0].Addr, "REG.GET "+plantedKey(0), "ERR CLUSTERDOWN")
	if out := operate(t, grid, "resume"); !strings.Contains(out, "16384 slots resume") {
		t.Errorf("resume printed %q", out)
	}
	expectPlanted(t, grid.Nodes[1])
	heal(t, grid) // The third disk is not barred.

	expectRefusal(t, grid, "--automatic", "resume", "--automatic", "yes")
	for _, setting := range []string{"strict", "on"} {
		operate(t, grid, "resume", "--automatic", setting)
		if st := awaitNodes(t, grid, 3); st.Strict != (setting == "strict") || st.AutoResume != (setting == "on") {
			t.Errorf("status does not show the setting %s", setting)
		}
	}
	powerCut(t, grid)
	start(t, grid.Nodes[1:]...)
	expectPlanted(t, grid.Nodes[2])
}

func TestDirectoriesThatWereAllMovedResume(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	plant(t, grid.Nodes[0])
	powerCut(t, grid)
	for _, node := range grid.Nodes {
		moved := t.TempDir()
		must(t, os.CopyFS(moved, os.DirFS(node.Dir)))
		node.Dir = moved
	}
	start(t, grid.Nodes...)
	awaitProblem(t, grid, "moved on purpose")
	if out := operate(t, grid, "resume"); !strings.Contains(out, "16384 slots resume from copied disks") {
		t.Errorf("resume printed %q", out)
	}
	awaitNodes(t, grid, 3)
	expectPlanted(t, grid.Nodes[1])
}
