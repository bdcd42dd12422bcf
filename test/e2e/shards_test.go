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

func TestAClusterSpreadsItsSlotsUnderLoadAndFindsThemAfterACrash(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	plant(t, grid.Nodes[0])
	load := startLoad(t, func(lane int) func(string) (int64, bool) { return retryingCaller(t, grid.Addrs(), lane) })
	load.awaitProgress()

	// One node misses it all, and must follow when it is back.
	must(t, grid.Nodes[2].Stop())
	for range 2 {
		expectOutput(t, grid, "shard", true, "the cluster is sharded")
	}
	heal(t, grid)
	expectShards(t, grid, "4")
	load.awaitProgress()

	grid.Kill()
	heal(t, grid)
	expectShards(t, grid, "4")
	load.verify(grid.Nodes[0].Addr)
	expectPlanted(t, grid.Nodes[2])
}
