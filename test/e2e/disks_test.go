package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/server/cluster"
	"github.com/regrid/regrid/internal/server/cluster/status"
	"github.com/regrid/regrid/internal/server/store"
)

// powerCut kills the nodes and removes their markers, as a reboot would.
func powerCut(t *testing.T, grid *local.Cluster) {
	t.Helper()
	grid.Kill()
	removeMarkers(t, grid)
}

func removeMarkers(t *testing.T, grid *local.Cluster) {
	t.Helper()
	flags := grid.Nodes[0].Flags
	markers := flags[slices.Index(flags, "--marker-dir")+1]
	must(t, os.RemoveAll(markers))
	must(t, os.Mkdir(markers, 0o700))
}

func start(t *testing.T, nodes ...*local.Node) {
	t.Helper()
	for _, node := range nodes {
		must(t, node.Start())
		must(t, node.WaitListening(t.Context()))
	}
}

func wipe(t *testing.T, node *local.Node) {
	t.Helper()
	node.Kill()
	must(t, os.RemoveAll(node.Dir))
}

func TestAnEmptyDiskIsRefilledWithNoCommand(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	plant(t, grid.Nodes[0])
	for _, node := range grid.Nodes {
		wipe(t, node)
		start(t, node)
		awaitNodes(t, grid, 3)
	}
	expectPlanted(t, grid.Nodes[0])
}

// ruins are the ways to lose a whole data file and keep the identity beside it.
var ruins = map[string]func(path string) error{
	"missing": os.Remove,
	"empty":   func(path string) error { return os.Truncate(path, 0) },
	"zeros": func(path string) error {
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		return errors.Join(os.Truncate(path, 0), os.Truncate(path, info.Size()))
	},
}

func TestTheOnlyNodeRefusesToStartWithoutItsData(t *testing.T) {
	t.Parallel()
	for name, ruin := range ruins {
		grid := found(t, local.Options{Nodes: 1})
		node := grid.Nodes[0]
		expect(t, plain, node.Addr, "SET k v", "OK")
		powerCut(t, grid)
		must(t, ruin(filepath.Join(node.Dir, store.DataFile)))
		for range 2 { // a supervisor's second try finds the file that the first made
			if err := grid.Start(t.Context()); err == nil || !strings.Contains(err.Error(), "one replica") {
				t.Fatalf("%s: got %v", name, err)
			}
		}
	}
}

// Two of three nodes lose their data. With one replica the third serves its own slots.
func TestSlotsThatLostTheirMajorityNeverServeEmpty(t *testing.T) {
	t.Parallel()
	for _, replicas := range []string{"1", "3"} {
		grid := layOut(t, local.Options{Nodes: 3})
		must(t, grid.Start(t.Context()))
		must(t, grid.Init(t.Context(), "--replicas", replicas))
		keys := strings.Fields("a b c") // one in each third of the slots
		for _, key := range keys {
			expect(t, plain, grid.Nodes[0].Addr, "SET "+key+" v", "OK")
		}
		powerCut(t, grid)
		must(t, ruins["missing"](filepath.Join(grid.Nodes[0].Dir, store.DataFile)))
		must(t, ruins["empty"](filepath.Join(grid.Nodes[1].Dir, store.DataFile)))
		must(t, grid.Start(t.Context()))
		awaitProblem(t, grid, "slots have no owner", "--wait", "3s")
		for _, key := range keys {
			if got := say(t, plain, grid.Nodes[0].Addr, "GET "+key); got != "v" && !strings.HasPrefix(got, "ERR CLUSTERDOWN") {
				t.Errorf("with %s replicas, %s is %q", replicas, key, got)
			}
		}
		grid.Kill()
	}
}

func TestARunningNodeIsNotDisplaced(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	original := grid.Nodes[1]
	namesake, clone := addNode(t, grid), addNode(t, grid)
	namesake.Name, clone.Name = original.Name, original.Name
	must(t, os.CopyFS(clone.Dir, os.DirFS(original.Dir)))
	for node, words := range map[*local.Node]string{namesake: "choose another --name", clone: "is a copy"} {
		must(t, node.Start())
		eventually(t, "the rival gives up", func() bool { return !node.Running() })
		if log := node.LogTail(5); node.Wait() == nil || !strings.Contains(log, words) {
			t.Errorf("the rival ended with %v and %q", node.Wait(), log)
		}
	}
	expectRefusal(t, grid, "is running", "node", "remove", original.Name, "--lost")
	if st := awaitNodes(t, grid, 3); st.Nodes[1].Addr != original.Addr || st.MapRevision != 1 {
		t.Errorf("revision %d has %+v", st.MapRevision, st.Nodes[1])
	}
}

func TestAllNodesComeBackAtNewAddresses(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 5})
	plant(t, grid.Nodes[0])
	powerCut(t, grid)
	moved := layOut(t, local.Options{Nodes: 5})
	for i, node := range moved.Nodes {
		node.Dir, node.Join = grid.Nodes[i].Dir, node.Join[:1]
	}
	must(t, moved.Start(t.Context()))
	eventually(t, "the map has the new addresses", func() bool {
		return slices.EqualFunc(awaitNodes(t, moved, 5).Nodes, moved.Nodes, func(a status.Node, b *local.Node) bool { return a.Addr == b.Addr })
	})
	expectPlanted(t, moved.Nodes[4])
}

func TestALostDiskAfterATotalPowerCut(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 5})
	plant(t, grid.Nodes[0])
	powerCut(t, grid)
	wipe(t, grid.Nodes[3])
	start(t, grid.Nodes[:4]...)
	awaitProblem(t, grid, "waiting for n4, n5")
	expect(t, plain, grid.Nodes[0].Addr, "GET "+plantedKey(0), "ERR CLUSTERDOWN")
	if out := operate(t, grid, "node", "remove", "n4", "--lost"); !strings.Contains(out, "regrid node remove n5 --lost") {
		t.Errorf("the next step is not named in %q", out)
	}

	powerCut(t, grid) // the declaration must have been stored
	start(t, grid.Nodes[:4]...)
	operate(t, grid, "node", "remove", "n5", "--lost")
	awaitNodes(t, grid, 4)
	expectPlanted(t, grid.Nodes[3])

	returned := grid.Nodes[4]
	must(t, returned.Start())
	eventually(t, "the lost disk is turned away", func() bool { return !returned.Running() })
	if log := returned.LogTail(5); !strings.Contains(log, "declared lost") {
		t.Errorf("its log ends with %q", log)
	}
}

func TestRecoveryListsEverySlotThatLostData(t *testing.T) {
	t.Parallel()
	grid := layOut(t, local.Options{Nodes: 6})
	must(t, grid.Start(t.Context()))
	must(t, grid.Init(t.Context(), "--replicas", "3"))
	plant(t, grid.Nodes[0])
	gone, survivor := grid.Nodes[:3], grid.Nodes[4] // the map's own slot goes too
	for _, node := range gone {
		node.Kill()
	}
	expectRefusal(t, grid, "--accept-data-loss", "recover")
	expectRefusal(t, grid, "no answer from n1, n2, n3", "recover", "--accept-data-loss")
	for _, node := range gone {
		_, err := cluster.RemoveCall.Call(t.Context(), plain, survivor.Addr, patience, cluster.Removal{Name: node.Name, Lost: true})
		must(t, err)
	}
	awaitProblem(t, grid, "regrid recover")

	out := operate(t, grid, "recover", "--accept-data-loss")
	if !strings.Contains(out, "recent writes: 2730-5460,13653-16383") || !strings.Contains(out, "start empty: 0-2729") {
		t.Errorf("recover printed %q", out)
	}
	awaitNodes(t, grid, 3)
	for _, key := range missing(t, survivor) {
		if slot := keyslot.Of([]byte(key)); slot > 5460 && slot < 13653 {
			t.Errorf("%s is gone from slot %d, which was not listed", key, slot)
		}
	}
	plant(t, survivor)
	newcomer := addNode(t, grid)
	newcomer.Join = []string{survivor.PeerAddr}
	start(t, newcomer)
	awaitNodes(t, grid, 4)
	expectPlanted(t, newcomer)
}
