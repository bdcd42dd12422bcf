package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/server/cluster"
	"github.com/regrid/regrid/internal/server/engine"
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
	operate(t, grid, "resume", "--automatic", "four-of-five")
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

func TestFourOfFiveWaitForTheOperator(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 5})
	plant(t, grid.Nodes[0])
	powerCut(t, grid)
	start(t, grid.Nodes[:4]...)
	awaitProblem(t, grid, "regrid resume")
	expect(t, plain, grid.Nodes[0].Addr, "REG.GET "+plantedKey(0), "ERR CLUSTERDOWN")
	operate(t, grid, "resume")
	expectPlanted(t, grid.Nodes[1])
}

func TestTwoRevertedVolumesLoseNothing(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 5})
	var reverts []func()
	for _, node := range grid.Nodes[:2] {
		reverts = append(reverts, snapshot(t, node, store.HideFromNotes))
		heal(t, grid)
	}
	grid.Nodes[2].Kill()
	grid.Nodes[3].Kill()
	plant(t, grid.Nodes[0])
	powerCut(t, grid)
	for _, revert := range reverts {
		revert()
	}
	start(t, grid.Nodes[:4]...)
	time.Sleep(engine.DefaultLimits().Grace + 2*time.Second) // A slow machine can only make this show less.
	expect(t, plain, grid.Nodes[0].Addr, "REG.GET "+plantedKey(0), "ERR CLUSTERDOWN")
	heal(t, grid)
	expectPlanted(t, grid.Nodes[0])
}

func TestASaferSettingMustReachEveryNode(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	operate(t, grid, "resume", "--automatic", "on")
	grid.Nodes[2].Kill()
	for _, setting := range []string{"four-of-five", "strict", "four-of-five", "off"} {
		eventually(t, "the command names the absent node", func() bool {
			_, err := grid.Run(t.Context(), "resume", "--automatic", setting)
			if err == nil {
				t.Fatalf("%s is set without n3", setting)
			}
			return strings.Contains(err.Error(), "n3 did not say so")
		})
	}
	heal(t, grid)
	operate(t, grid, "resume", "--automatic", "strict")
	grid.Nodes[2].Kill()
	eventually(t, "a less safe setting does without it", func() bool {
		_, err := grid.Run(t.Context(), "resume", "--automatic", "four-of-five")
		return err == nil
	})
}

// Other slots of the node stay down, so it never catches up in all.
func TestARefilledDiskKeepsItsVoteThroughAPowerCut(t *testing.T) {
	t.Parallel()
	grid := layOut(t, local.Options{Nodes: 6})
	must(t, grid.Start(t.Context()))
	must(t, grid.Init(t.Context(), "--replicas", "3"))
	moved, elsewhere := grid.Nodes[0], t.TempDir()
	for _, node := range []*local.Node{grid.Nodes[4], grid.Nodes[5], moved} {
		node.Kill()
	}
	moved.Flags = slices.Clone(moved.Flags)
	moved.Flags[slices.Index(moved.Flags, "--marker-dir")+1] = markerDir(t)
	must(t, os.CopyFS(elsewhere, os.DirFS(moved.Dir)))
	moved.Dir = elsewhere
	start(t, moved)
	const heededSign = store.BlockSize + 50
	eventually(t, "its sign is only shown", func() bool { return readData(t, moved)[heededSign] == byte(store.Copied) })
	eventually(t, "it is trusted in some slots", func() bool {
		st, err := cluster.StatusCall.Call(t.Context(), plain, moved.Addr, patience, cluster.None{})
		return err == nil && st.Nodes[0].Answers && st.Nodes[0].Untrusted < st.Nodes[0].Holds*3/4
	})
	powerCut(t, grid)
	start(t, grid.Nodes[:2]...)
	awaitProblem(t, grid, "run 'regrid resume' if")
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
	for _, setting := range []string{"strict", "four-of-five", "off", "on"} {
		operate(t, grid, "resume", "--automatic", setting)
		if st := awaitNodes(t, grid, 3); st.Strict != (setting == "strict" || setting == "off") || st.AutoResume != (setting == "on") {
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

func TestResumeCountsADiskInDoubtOnlyIfToldTo(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	plant(t, grid.Nodes[0])
	powerCut(t, grid)
	time.Sleep(store.WriteLease + 100*time.Millisecond)
	must(t, os.Chmod(filepath.Join(grid.Nodes[0].Dir, store.DataFile), 0o600))
	start(t, grid.Nodes[:2]...)
	awaitProblem(t, grid, "regrid resume --accept-data-loss")
	_, err := grid.Run(t.Context(), "resume")
	for _, words := range []string{"do not resume without --accept-data-loss", "missing: n3", "in doubt: n1 (the data file may have"} {
		if err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("resume should fail with %q, but gave %v", words, err)
		}
	}
	if out := operate(t, grid, "resume", "--accept-data-loss"); !strings.Contains(out, "regrid import --slots 0-16383\n") {
		t.Errorf("the slots at risk are not listed: %s", out)
	}
	awaitLog(t, grid.Nodes[0], "in_doubt=0-16383 accept_data_loss=true")
	expectPlanted(t, grid.Nodes[1])
}

func TestFilesWhoseModeWasChangedServeAfterAPowerCut(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	plant(t, grid.Nodes[0])
	must(t, grid.Stop())
	removeMarkers(t, grid)
	time.Sleep(store.WriteLease + 100*time.Millisecond)
	for _, node := range grid.Nodes {
		must(t, os.Chmod(filepath.Join(node.Dir, store.DataFile), 0o600))
	}
	heal(t, grid)
	expectPlanted(t, grid.Nodes[0])
}

func TestDirectoriesThatAreAllRestoredInPlaceWaitForTheOperator(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	expect(t, plain, grid.Nodes[0].Addr, "SET k old", "OK")
	must(t, grid.Stop())
	backups := map[*local.Node]string{}
	for _, node := range grid.Nodes {
		backups[node] = t.TempDir()
		must(t, exec.Command("cp", "-a", node.Dir+"/.", backups[node]).Run())
	}
	time.Sleep(store.WriteLease + 100*time.Millisecond)
	heal(t, grid)
	eventually(t, "a later write is saved", func() bool { return say(t, plain, grid.Nodes[0].Addr, "SET k acknowledged") == "OK" })
	powerCut(t, grid)
	for node, backup := range backups {
		must(t, exec.Command("cp", "-a", backup+"/.", node.Dir).Run())
	}
	start(t, grid.Nodes...)
	awaitProblem(t, grid, "is out of date")
	expect(t, plain, grid.Nodes[0].Addr, "GET k", "ERR CLUSTERDOWN")
	operate(t, grid, "resume", "--accept-data-loss")
	eventually(t, "the backup serves", func() bool { return say(t, plain, grid.Nodes[0].Addr, "GET k") == "old" })
}
