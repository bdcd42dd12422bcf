package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/check/previous"
	"github.com/regrid/regrid/internal/server/cluster"
	"github.com/regrid/regrid/internal/server/cluster/identity"
	"github.com/regrid/regrid/internal/server/release"
)

// This file has nodes of this release beside those of earlier ones, outside a plain rolling upgrade.

// startOn starts nodes that are down on a release.
func startOn(t *testing.T, binary string, nodes ...*local.Node) {
	t.Helper()
	for _, node := range nodes {
		node.Binary = binary
	}
	start(t, nodes...)
}

// awaitStatusFrom waits until this release's command, asking one node, says some words.
func awaitStatusFrom(t *testing.T, node *local.Node, words string) {
	t.Helper()
	eventually(t, "status through "+node.Name+" says "+words, func() bool {
		out, _ := regrid(t, nil, "status", "--addr", node.Addr)
		return strings.Contains(out, words)
	})
}

// Release 5 says that it serves each slot in which it may count.
func TestResumeWorksThroughEitherRelease(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3, Binary: previous.Binary(t, release.V5)}).With(binary)
	plant(t, grid.Nodes[0])
	restartOn(t, grid, grid.Nodes[0], binary)
	for _, through := range grid.Nodes[:2] {
		heal(t, grid)
		powerCut(t, grid)
		start(t, grid.Nodes[:2]...)
		awaitStatusFrom(t, through, "regrid resume")
		if out, err := regrid(t, nil, "resume", "--addr", through.Addr); err != nil {
			t.Fatalf("through %s: %v: %s", through.Name, err, out)
		}
		expectPlanted(t, through)
	}
}

func TestANodeThatIsUpgradedBesideProtocol3Or4SaysSoAndCanGoBack(t *testing.T) {
	t.Parallel()
	for name, from := range map[string]release.Version{"release 3": release.V3, "release 4": release.V4} {
		t.Run(name, func(t *testing.T) {
			old := previous.Binary(t, from)
			grid := found(t, local.Options{Nodes: 3, Binary: old})
			early, other := grid.Nodes[0], grid.Nodes[1]
			plant(t, early)
			plantTimed(t, early, "timed") // so that it has something to commit
			must(t, early.Stop())
			startOn(t, binary, early)
			awaitLog(t, early, "an older release still runs on n2, n3")
			for _, node := range []*local.Node{early, other} {
				awaitStatusFrom(t, node, "stop every node, and start all on this release")
			}
			expect(t, plain, early.Addr, "SET k v", "ERR CLUSTERDOWN")
			eventually(t, "the others serve", func() bool { return say(t, plain, other.Addr, "SET k v") == "OK" })
			time.Sleep(time.Second) // Its first commit has now waited for as long as one on a stalled disk.
			if out, _ := regrid(t, nil, "status", "--addr", early.Addr); regexp.MustCompile(`(?m)^n1 .*a commit takes`).MatchString(out) {
				t.Errorf("the status blames its disk:\n%s", out)
			}

			restartOn(t, grid, early, old)
			heal(t, grid)
			expectPlanted(t, early)
			must(t, grid.Stop())
			startOn(t, binary, grid.Nodes...)
			heal(t, grid.With(binary))
			expectPlanted(t, early)
			expect(t, plain, early.Addr, "GET k", "v")
		})
	}
}

// unfinished returns three nodes of release 5, whose cluster still runs at protocol 4.
func unfinished(t *testing.T) (grid *local.Cluster, five string) {
	t.Helper()
	five = previous.Binary(t, release.V5)
	grid = found(t, local.Options{Nodes: 3, Binary: previous.Binary(t, release.V4)}).With(five)
	for _, node := range grid.Nodes {
		restartOn(t, grid, node, five)
	}
	plant(t, grid.Nodes[0])
	return grid, five
}

func TestANodeThatIsUpgradedTooSoonJoinsOnceRelease5HasFinished(t *testing.T) {
	t.Parallel()
	grid, _ := unfinished(t)
	early := grid.Nodes[2]
	must(t, early.Stop())
	startOn(t, binary, early)
	awaitStatusFrom(t, early, "an older release still runs on n1, n2")
	eventually(t, "release 5 finishes", func() bool {
		_, err := grid.Run(t.Context(), "upgrade", "finish")
		return err == nil
	})
	heal(t, grid)
	expectPlanted(t, early)
}

func TestAnUnfinishedClusterOpensWithoutALostNodeAndCanGoBackToRelease5(t *testing.T) {
	t.Parallel()
	grid, five := unfinished(t)
	grid.Kill()
	left := grid.Nodes[:2]
	startOn(t, binary, left...)
	awaitStatusFrom(t, left[0], "regrid node remove NAME --lost")
	expect(t, plain, left[0].Addr, "GET k", "ERR CLUSTERDOWN")
	_, err := cluster.RemoveCall.Call(t.Context(), plain, left[0].Addr, patience, cluster.Removal{Name: "n3", Lost: true})
	must(t, err)
	for _, binary := range []string{binary, five} {
		if binary == five {
			must(t, grid.Stop())
			startOn(t, five, left...)
		}
		awaitStatusFrom(t, left[0], "16384 of 16384 serving")
		expectPlanted(t, left[0])
	}
}

// A disk of release 4 is replaced by its copy, which saves a write with n2. Then only the original and n3 run.
// Release 4 would count the two as a majority, and serve the old value.
func TestAnOriginalOfRelease4NeverCountsAgain(t *testing.T) {
	t.Parallel()
	old := previous.Binary(t, release.V4)
	grid := found(t, local.Options{Nodes: 3, Binary: old}).With(binary)
	moved, witness, behind := grid.Nodes[0], grid.Nodes[1], grid.Nodes[2]
	eventually(t, "a write is saved", func() bool { return say(t, plain, witness.Addr, "SET k old") == "OK" })
	must(t, grid.Stop())
	dir, flags := moved.Dir, moved.Flags
	moved.Dir, moved.Flags = t.TempDir(), slices.Clone(flags)
	moved.Flags[slices.Index(flags, "--marker-dir")+1] = markerDir(t)
	must(t, os.CopyFS(moved.Dir, os.DirFS(dir)))

	startOn(t, binary, moved, witness)
	awaitStatusFrom(t, witness, "serves once every node runs this release. No answer from n3")
	operateInVain(t, witness, "resume", "--accept-data-loss")
	expect(t, plain, witness.Addr, "SET k early", "ERR CLUSTERDOWN")
	startOn(t, binary, behind)
	heal(t, grid)
	must(t, behind.Stop())
	eventually(t, "a later write is saved", func() bool { return say(t, plain, witness.Addr, "SET k acknowledged") == "OK" })
	grid.Kill()

	behind.Binary = old
	must(t, behind.Start())
	if behind.Wait() == nil || !strings.Contains(behind.LogTail(1), "and this release reads") {
		t.Fatalf("release 4 should refuse n3, but said: %s", behind.LogTail(1))
	}
	moved.Dir, moved.Flags = dir, flags
	startOn(t, binary, behind)
	for _, original := range []string{old, binary} {
		moved.Kill()
		startOn(t, original, moved)
		if original == old {
			awaitStatusFrom(t, behind, "an older one on n1. They cannot link")
		} else {
			eventually(t, "the original has the raised map", func() bool {
				return strings.Contains(readFile(t, "", filepath.Join(dir, identity.FileName)), `"format":3`)
			})
		}
		for _, node := range []*local.Node{moved, behind} {
			operateInVain(t, node, "resume")
			expect(t, plain, behind.Addr, "GET k", "ERR CLUSTERDOWN")
		}
	}
	heal(t, grid)
	expect(t, plain, behind.Addr, "GET k", "acknowledged")
}

// operateInVain runs a command that would wait for every slot to serve.
func operateInVain(t *testing.T, node *local.Node, args ...string) {
	t.Helper()
	if out, err := regrid(t, nil, append(args, "--addr", node.Addr)...); err == nil {
		t.Fatalf("regrid %s through %s has succeeded: %s", args[0], node.Name, out)
	}
}

func TestANewNodeOfOneCoreJoinsAShardedClusterOfRelease5(t *testing.T) {
	t.Parallel()
	grid := layOut(t, local.Options{Nodes: 3, Binary: previous.Binary(t, release.V5)})
	must(t, grid.Start(t.Context()))
	t.Cleanup(grid.Kill)
	must(t, grid.Init(t.Context()))
	operate(t, grid, "shard")
	plant(t, grid.Nodes[0])
	node, err := grid.Add()
	must(t, err)
	node.Binary, node.Env = binary, []string{"GOMAXPROCS=1"}
	must(t, grid.Start(t.Context()))
	eventually(t, "the new node owns slots", func() bool {
		routes, err := plain.Do(t.Context(), grid.Nodes[0].Addr, "CLUSTER", "NODES")
		return err == nil && regexp.MustCompile(regexp.QuoteMeta(node.Addr)+`.* connected \d`).Match(routes.Bytes)
	})
	expectPlanted(t, node)
	if starts := strings.Count(node.LogTail(1000), "starting anew"); starts != 1 {
		t.Errorf("it started anew %d times", starts)
	}
}
