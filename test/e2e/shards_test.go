package e2e

import (
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/check/local"
)

func expectShards(t *testing.T, grid *local.Cluster, count string) {
	t.Helper()
	for _, node := range grid.Nodes {
		eventually(t, node.Name+" has "+count+" shards", func() bool {
			_, metrics := get(t, node, "/metrics")
			return strings.Contains(metrics, "\nregrid_shards "+count+"\n")
		})
	}
}

func TestAClusterSpreadsItsSlotsOnceEveryNodeHasTheCores(t *testing.T) {
	t.Parallel()
	grid := layOut(t, local.Options{Nodes: 3})
	for i, node := range grid.Nodes {
		node.Env = append(node.Env, []string{"GOMAXPROCS=1", "GOMAXPROCS=4", "GOMAXPROCS=4"}[i])
	}
	must(t, grid.Start(t.Context()))
	t.Cleanup(grid.Kill)
	must(t, grid.Init(t.Context()))
	plant(t, grid.Nodes[0])
	load := startLoad(t, func(lane int) func(string) (int64, bool) { return retryingCaller(t, grid.Addrs(), lane) })
	load.awaitProgress()
	expectShards(t, grid, "1")

	small := grid.Nodes[0]
	small.Env = append(small.Env, "GOMAXPROCS=3")
	restartOn(t, grid, small, binary)
	expectShards(t, grid, "4")
	load.awaitProgress()

	// A node keeps to its cluster's shards, whatever its size, and finds its data in them.
	small.Env = append(small.Env, "GOMAXPROCS=1")
	grid.Kill()
	heal(t, grid)
	expectShards(t, grid, "4")
	load.verify(small.Addr)
	expectPlanted(t, small)
}
