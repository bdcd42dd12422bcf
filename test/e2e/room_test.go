package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/server/cluster/status"
)

// filledCluster has three replicas, and a node in each of the zones. Its fullest uses a share of its memory.
func filledCluster(t *testing.T, zones string, share float64, flags ...string) *local.Cluster {
	t.Helper()
	grid := layOut(t, local.Options{Nodes: len(zones), Flags: append(flags, "--max-memory", "192MiB")})
	for i, node := range grid.Nodes {
		place(node, rune(zones[i]))
	}
	must(t, grid.Start(t.Context()))
	must(t, grid.Init(t.Context(), "--replicas", "3"))
	plant(t, grid.Nodes[0])
	s := session{addr: grid.Nodes[0].Addr}
	defer s.close()
	for key := 0; fullest(t, grid) < share; {
		for range 50 {
			eventually(t, "a value is stored", func() bool {
				_, err := s.do("SETRANGE", fmt.Sprint("value", key), "16000", "x")
				return err == nil
			})
			key++
		}
	}
	return grid
}

func place(node *local.Node, zone rune) {
	node.Flags = slices.Concat(node.Flags, []string{"--host", node.Name, "--zone", string(zone)})
}

func fullest(t *testing.T, grid *local.Cluster) (share float64) {
	for _, node := range grid.Nodes {
		if node.Running() {
			share = max(share, gaugeOf(t, node, "memory_used_bytes")/gaugeOf(t, node, "memory_limit_bytes"))
		}
	}
	return share
}

// awaitHeldBack waits until all has moved that fits, and expects new keys to have room.
func awaitHeldBack(t *testing.T, grid *local.Cluster, most float64) (st status.Status) {
	t.Helper()
	eventually(t, "only slots without room are left", func() bool {
		st = statusOf(t, grid)
		return st.Slots.NoRoom > 0 && st.Slots.NoRoom == st.Slots.Held && st.Slots.Moving == 0
	})
	if share := fullest(t, grid); share > most {
		t.Errorf("a node is %.0f%% full", 100*share)
	}
	for i := range 100 {
		insist(t, grid.Nodes[0].Addr, fmt.Sprintf("SET new%d x", i), "OK")
	}
	return st
}

func joinIn(t *testing.T, grid *local.Cluster, zone rune) {
	t.Helper()
	node := addNode(t, grid)
	place(node, zone)
	start(t, node)
}

func TestARemovalWithoutRoomWaitsAndCanBeCancelled(t *testing.T) {
	t.Parallel()
	grid := filledCluster(t, "aaaa", 0.78)
	expectRefusal(t, grid, "of its memory, and moves stop at 90%", "node", "remove", "n4")
	awaitHeldBack(t, grid, 0.85)
	awaitProblem(t, grid, "regrid node remove n4 --cancel")
	expectRefusal(t, grid, "can't be used together", "node", "remove", "n4", "--cancel", "--lost")
	operate(t, grid, "node", "remove", "n4", "--cancel")
	awaitNodes(t, grid, 4)

	expectRefusal(t, grid, "held back", "node", "remove", "n4")
	joinIn(t, grid, 'a')
	if st := awaitNodes(t, grid, 4); slices.ContainsFunc(st.Nodes, func(n status.Node) bool { return n.Name == "n4" }) {
		t.Error("n4 is still listed")
	}
	expectRefusal(t, grid, "no node is named", "node", "remove", "n4", "--cancel")
	expectPlanted(t, grid.Nodes[4])
}

func TestANewZoneWaitsForEnoughNodes(t *testing.T) {
	t.Parallel()
	grid := filledCluster(t, "aaabbb", 0.6)
	joinIn(t, grid, 'c')
	awaitHeldBack(t, grid, 0.7)
	awaitProblem(t, grid, "Add nodes in zone c")
	joinIn(t, grid, 'c')
	awaitNodes(t, grid, 8)
	expectPlanted(t, grid.Nodes[7])
}

func TestANewNodeGetsNoMoreThanItsDiskTakes(t *testing.T) {
	t.Parallel()
	grid := filledCluster(t, "aaa", 0.5)
	small := addNode(t, grid)
	place(small, 'a')
	withMounts(t, small, fmt.Sprintf("mkdir -p %[1]s; mount -t tmpfs -o size=48m,mode=700 none %[1]s", small.Dir))
	start(t, small)
	awaitHeldBack(t, grid, 0.6)
	awaitProblem(t, grid, "of its disk")
	if gaugeOf(t, small, "disk_full") != 0 {
		t.Error("its disk is full")
	}
}

func TestARepairWithoutRoomForAllRebuildsWhatFits(t *testing.T) {
	t.Parallel()
	grid := filledCluster(t, "aaaa", 0.78, "--repair-after", "2s")
	grid.Nodes[3].Kill()
	st := awaitHeldBack(t, grid, 0.95)
	if st.Slots.Degraded > st.Slots.Total*6/10 || !strings.Contains(fmt.Sprint(st.Problems), "lack the copy that was on n4") {
		t.Errorf("%d slots lack a copy, and status says %v", st.Slots.Degraded, st.Problems)
	}
	operate(t, grid, "node", "remove", "n4", "--lost")
	expectRefusal(t, grid, "cannot be undone", "node", "remove", "n4", "--cancel")
	joinIn(t, grid, 'a')
	awaitNodes(t, grid, 4)
	expectPlanted(t, grid.Nodes[4])
}

func TestARecoveryRebuildsNoMoreThanFits(t *testing.T) {
	t.Parallel()
	grid := filledCluster(t, "aaaaa", 0.78)
	declareLost(t, grid.Nodes[0], grid.Nodes[1:3]...)
	awaitProblem(t, grid, "regrid recover")
	operate(t, grid, "recover", "--accept-data-loss")
	awaitHeldBack(t, grid, 0.95)
	joinIn(t, grid, 'a')
	joinIn(t, grid, 'a')
	awaitNodes(t, grid, 5)
	expectPlanted(t, grid.Nodes[0])
}
