//go:build unix

package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/check/previous"
	"github.com/regrid/regrid/internal/server/cluster/identity"
	"github.com/regrid/regrid/internal/server/release"
)

func TestANodeThatLacksTheMemoryToCatchUpIsNotReady(t *testing.T) {
	t.Parallel()
	grid := layOut(t, local.Options{Nodes: 3})
	small, other := grid.Nodes[0], grid.Nodes[1]
	small.Flags = slices.Concat(small.Flags, []string{"--max-memory", "128MiB"})
	must(t, grid.Start(t.Context()))
	must(t, grid.Init(t.Context()))
	awaitOK(t, small, "/readyz")
	awaitOK(t, other, "/readyz")
	small.Pause()
	eventually(t, "the paused node is flagged", func() bool { return strings.Contains(say(t, plain, other.Addr, "CLUSTER NODES"), ",fail ") })
	for i := range 300 {
		insist(t, other.Addr, fmt.Sprint("SET k", i, " ", strings.Repeat("v", 500_000)), "OK")
	}
	small.Resume()
	eventually(t, "it says that its memory is full", func() bool {
		status, body := get(t, small, "/readyz")
		return status != http.StatusOK && strings.Contains(body, "the memory is full")
	})
	awaitOK(t, other, "/readyz")
}

func TestALeavingNodeThatStaysAwayIsGivenUp(t *testing.T) {
	t.Parallel()
	grid := filledCluster(t, "aaaa", 0.78, "--repair-after", "5s")
	expectOutput(t, grid, "node remove n4", false, "")
	grid.Nodes[3].Kill()
	eventually(t, "slots get their copy back", func() bool { return fullest(t, grid) > 0.85 })
}

func TestAFinishDoesWithoutStalledDisksUnlessAMajorityNeedsThem(t *testing.T) {
	t.Parallel()
	for stalled, want := range map[int]string{1: "", 2: "did not store its first step"} {
		t.Run(fmt.Sprint(stalled), func(t *testing.T) {
			t.Parallel()
			grid := found(t, local.Options{Nodes: 3, Binary: previous.Binary(t, release.V7)}).With(binary)
			defer grid.Kill()
			plant(t, grid.Nodes[0])
			for _, node := range grid.Nodes {
				restartOn(t, grid, node, binary)
			}
			heal(t, grid)
			for _, node := range grid.Nodes[3-stalled:] {
				path := filepath.Join(node.Dir, identity.FileName)
				must(t, os.Remove(path))
				must(t, syscall.Mkfifo(path, 0o600)) // To open it hangs.
			}
			expectOutput(t, grid, "upgrade finish", want == "", want)
			expectPlanted(t, grid.Nodes[0])
		})
	}
}
