package e2e

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/server/cluster"
	"github.com/regrid/regrid/internal/server/cluster/status"
)

// foundWithRepair founds a cluster of three replicas that soon rebuilds a dead node's slots.
func foundWithRepair(t *testing.T, nodes int) *local.Cluster {
	t.Helper()
	grid := layOut(t, local.Options{Nodes: nodes, Flags: []string{"--repair-after", "2s"}})
	must(t, grid.Start(t.Context()))
	must(t, grid.Init(t.Context(), "--replicas", "3"))
	awaitNodes(t, grid, nodes)
	return grid
}

// outlive kills a node, and waits until its slots have moved on without it.
func outlive(t *testing.T, grid *local.Cluster, node *local.Node) {
	t.Helper()
	node.Kill()
	eventually(t, "the dead node is out", func() bool {
		st := statusOf(t, grid)
		return st.Healthy && slices.ContainsFunc(st.Nodes, func(n status.Node) bool { return n.Name == node.Name && n.State == "out" })
	})
}

// By the headers that the absent node and the snapshot have, some slots have two members
// that are back and one that is lost. The nodes that know better are frozen.
func TestFormerMembersDoNotServeAnOldSlot(t *testing.T) {
	t.Parallel()
	grid := foundWithRepair(t, 5)
	informed, reverted, lost, absent := grid.Nodes[:2], grid.Nodes[2], grid.Nodes[3], grid.Nodes[4]
	revert := snapshot(t, reverted)
	heal(t, grid)
	outlive(t, grid, absent)
	lost.Kill()
	operate(t, grid, "node", "remove", lost.Name, "--lost")
	plant(t, informed[0])

	revert()
	removeMarkers(t, grid) // Its marker would reveal it.
	for _, node := range informed {
		node.Pause()
	}
	absent.Join = []string{reverted.PeerAddr}
	start(t, reverted, absent)
	// Nothing marks the moment at which they have given up, so this outlasts the grace.
	for end := time.Now().Add(7 * time.Second); time.Now().Before(end); time.Sleep(500 * time.Millisecond) {
		for i := range 30 {
			if got := say(t, plain, absent.Addr, "GET "+plantedKey(i)); !strings.Contains(got, "CLUSTERDOWN") {
				t.Fatalf("former members answer %q for %s", got, plantedKey(i))
			}
		}
	}
	for _, node := range informed {
		node.Resume()
	}
	awaitNodes(t, grid, 4)
	expectPlanted(t, absent)
}

func TestRecoveryLosesNothingToAFormerMember(t *testing.T) {
	t.Parallel()
	grid := foundWithRepair(t, 4)
	survivor, doomed, former := grid.Nodes[0], grid.Nodes[1:3], grid.Nodes[3]
	outlive(t, grid, former)
	plant(t, survivor)
	eventually(t, "the survivor has every write", func() bool { return statusOf(t, grid).Healthy })
	for _, node := range doomed {
		node.Kill()
	}
	start(t, former)
	for _, node := range doomed {
		_, err := cluster.RemoveCall.Call(t.Context(), plain, survivor.Addr, patience, cluster.Removal{Name: node.Name, Lost: true})
		must(t, err)
	}
	awaitProblem(t, grid, "regrid recover")
	if out := operate(t, grid, "recover", "--accept-data-loss"); !strings.Contains(out, "16384 slots go on from a minority") {
		t.Errorf("recover printed %q", out)
	}
	expect(t, plain, former.Addr, "INCR owners", "1")
	expect(t, plain, survivor.Addr, "INCR owners", "2")
	expectPlanted(t, former)
	awaitNodes(t, grid, 2)
	expectPlanted(t, survivor)
}
