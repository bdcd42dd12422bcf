package e2e

import (
	"regexp"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/server/cluster"
)

func declareLost(t *testing.T, survivor *local.Node, gone ...*local.Node) {
	t.Helper()
	for _, node := range gone {
		node.Kill()
	}
	for _, node := range gone {
		_, err := cluster.RemoveCall.Call(t.Context(), plain, survivor.Addr, patience, cluster.Removal{Name: node.Name, Lost: true})
		must(t, err)
	}
}

// The first reply may never have arrived.
func TestARepeatedRecoverListsWhatWasLost(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 4})
	awaitNodes(t, grid, 4)
	declareLost(t, grid.Nodes[3], grid.Nodes[:3]...)
	awaitProblem(t, grid, "regrid recover")
	lists := regexp.MustCompile(`(recent writes|start empty): [\d,-]+`).FindAllString(operate(t, grid, "recover", "--accept-data-loss"), -1)
	if len(lists) != 2 {
		t.Fatalf("the lists are %q", lists)
	}
	grid.Kill()
	start(t, grid.Nodes[3])
	awaitNodes(t, grid, 1)
	if again := operate(t, grid, "recover", "--accept-data-loss"); !strings.Contains(again, lists[0]) || !strings.Contains(again, lists[1]) {
		t.Errorf("after %q, a repeat says %q", lists, again)
	}
}

// loseAllButALeaver returns a cluster of which only the last node is left, and that was being removed.
func loseAllButALeaver(t *testing.T) (_ *local.Cluster, survivor *local.Node) {
	grid := found(t, local.Options{Nodes: 4})
	awaitNodes(t, grid, 4)
	survivor = grid.Nodes[3]
	grid.Nodes[2].Kill() // so that the removal cannot end
	eventually(t, "the removal begins", func() bool {
		_, err := cluster.RemoveCall.Call(t.Context(), plain, survivor.Addr, patience, cluster.Removal{Name: survivor.Name})
		return err == nil
	})
	declareLost(t, survivor, grid.Nodes[:3]...)
	awaitProblem(t, grid, "regrid recover")
	return grid, survivor
}

func TestRecoverGoesOnWithANodeThatWasLeaving(t *testing.T) {
	t.Parallel()
	grid, survivor := loseAllButALeaver(t)
	operate(t, grid, "recover", "--accept-data-loss")
	awaitNodes(t, grid, 1)
	plant(t, survivor)
}

func TestRecoverStartsTheSlotsThatItFoundsOnANewcomer(t *testing.T) {
	t.Parallel()
	grid, survivor := loseAllButALeaver(t)
	newcomer, err := grid.Add()
	must(t, err)
	newcomer.Join = []string{survivor.PeerAddr}
	start(t, newcomer)
	awaitProblem(t, grid, "Waiting to join")
	operate(t, grid, "recover", "--accept-data-loss")
	plant(t, newcomer)
}

// Nothing can bring back what only the emptied disks had. But nothing advises the step, or hides its cost.
func TestEmptyingANeededDiskIsNeverAdvisedAndNeverSilent(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	awaitNodes(t, grid, 3)
	behind, needed := grid.Nodes[0], grid.Nodes[1:]
	behind.Kill()
	insist(t, needed[0].Addr, "SET k saved", "OK")
	grid.Kill()
	start(t, behind)
	eventually(t, "status says to keep the disks", func() bool {
		out, _ := grid.Run(t.Context(), "status")
		if strings.Contains(string(out), "empty disk") {
			t.Fatalf("status says:\n%s", out)
		}
		return strings.Contains(string(out), "with its disk")
	})
	for _, node := range needed {
		wipe(t, node)
		start(t, node)
	}
	expect(t, plain, behind.Addr, "GET k", "ERR CLUSTERDOWN")
	for _, node := range needed {
		_, err := cluster.RemoveCall.Call(t.Context(), plain, behind.Addr, patience, cluster.Removal{Name: node.Name, Lost: true})
		must(t, err)
	}
	awaitProblem(t, grid, "which may lack saved writes")
	expect(t, plain, behind.Addr, "GET k", "ERR CLUSTERDOWN")
	if out := operate(t, grid, "recover", "--accept-data-loss"); !strings.Contains(out, "may have lost recent writes: 0-16383") {
		t.Errorf("recover says %q", out)
	}
	insist(t, behind.Addr, "GET k", "nil")
}
