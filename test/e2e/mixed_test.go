package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/check/previous"
	"github.com/regrid/regrid/internal/server/cluster"
	"github.com/regrid/regrid/internal/server/cluster/identity"
	"github.com/regrid/regrid/internal/server/cluster/status"
	"github.com/regrid/regrid/internal/server/engine"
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

func TestResumeWorksThroughEitherRelease(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3, Binary: previous.Binary(t, release.V7)}).With(binary)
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

func TestANodeThatIsUpgradedBesideAnOldProtocolSaysSoAndCanGoBack(t *testing.T) {
	t.Parallel()
	for name, from := range map[string]release.Version{"release 3": release.V3, "release 4": release.V4, "release 5": release.V5, "release 6": release.V6} {
		t.Run(name, func(t *testing.T) {
			old := previous.Binary(t, from)
			grid := found(t, local.Options{Nodes: 3, Binary: old})
			early, other := grid.Nodes[0], grid.Nodes[1]
			plant(t, early)
			check := plantTimed(t, early, "timed") // It then has something to commit.
			must(t, early.Stop())
			startOn(t, binary, early)
			awaitLog(t, early, "an older release still runs on n2, n3")
			for _, node := range []*local.Node{early, other} {
				awaitStatusFrom(t, node, "stop every node, and start all on this release, or take the upgraded ones back, and go through release 7")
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
			check()
		})
	}
}

// unfinished returns three nodes of release 7, whose cluster still runs at protocol 6.
func unfinished(t *testing.T) (grid *local.Cluster, seven string) {
	t.Helper()
	seven = previous.Binary(t, release.V7)
	grid = found(t, local.Options{Nodes: 3, Binary: previous.Binary(t, release.V6)}).With(seven)
	for _, node := range grid.Nodes {
		restartOn(t, grid, node, seven)
	}
	plant(t, grid.Nodes[0])
	return grid, seven
}

func TestANodeThatIsUpgradedTooSoonJoinsOnceRelease7HasFinished(t *testing.T) {
	t.Parallel()
	grid, _ := unfinished(t)
	early := grid.Nodes[2]
	must(t, early.Stop())
	startOn(t, binary, early)
	awaitStatusFrom(t, early, "an older release still runs on n1, n2")
	eventually(t, "release 7 finishes", func() bool {
		_, err := grid.Run(t.Context(), "upgrade", "finish")
		return err == nil
	})
	heal(t, grid)
	expectPlanted(t, early)
}

func TestAnUnfinishedClusterOpensWithoutALostNodeAndCanGoBackToRelease7(t *testing.T) {
	t.Parallel()
	grid, seven := unfinished(t)
	grid.Kill()
	left := grid.Nodes[:2]
	startOn(t, binary, left...)
	awaitStatusFrom(t, left[0], "regrid node remove NAME --lost")
	expect(t, plain, left[0].Addr, "GET k", "ERR CLUSTERDOWN")
	_, err := cluster.RemoveCall.Call(t.Context(), plain, left[0].Addr, patience, cluster.Removal{Name: "n3", Lost: true})
	must(t, err)
	for _, binary := range []string{binary, seven} {
		if binary == seven {
			must(t, grid.Stop())
			startOn(t, seven, left...)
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
				return strings.Contains(readFile(t, "", filepath.Join(dir, identity.FileName)), `"format":5`)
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

// A new node of release 7 starts out as a peer of release 5 would need it, and may say so on its first links.
func TestNewNodesOfEitherReleaseJoinDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	old := previous.Binary(t, release.V7)
	grid := found(t, local.Options{Nodes: 3, Binary: old}).With(binary)
	defer grid.Kill() // The founders' clean-up does not know the nodes that are added.
	plant(t, grid.Nodes[0])
	restartOn(t, grid, grid.Nodes[0], binary)
	for _, program := range []string{old, binary} {
		node, err := grid.Add()
		must(t, err)
		node.Binary, node.Env = program, []string{"GOMAXPROCS=1"}
		must(t, grid.Start(t.Context()))
		eventually(t, "the new node owns slots", func() bool {
			return slices.ContainsFunc(statusOf(t, grid).Nodes, func(n status.Node) bool { return n.Name == node.Name && n.Owns > 0 })
		})
		expectPlanted(t, node)
	}
}

// Release 6 has begun a finish to its own version, which the nodes' upgrade overtakes.
func TestAStoppedClusterOpensAmidAnOlderFinish(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3, Binary: previous.Binary(t, release.V5)}).With(binary)
	plant(t, grid.Nodes[0])
	must(t, grid.Stop())
	file, err := identity.Load(grid.Nodes[0].Dir)
	must(t, err)
	must(t, file.Update(func(r *identity.Record) error {
		r.Finishing, r.Finishers = release.V6, []engine.NodeID{file.NodeID()}
		return nil
	}))
	startOn(t, binary, grid.Nodes...)
	heal(t, grid)
	expectPlanted(t, grid.Nodes[0])
}

// A finished release 7 still holds an expiry of format 5 whose age is lost, and asks the members about it. Until all have
// answered, no expiry of that slot may go by the time of day, so each has two ends after a power cut.
func TestRelease7GetsItsAnswersAboutOldHeads(t *testing.T) {
	t.Parallel()
	const tags, outage = 30, 5 * time.Second
	seven := previous.Binary(t, release.V7)
	grid := found(t, local.Options{Nodes: 3, Binary: previous.Binary(t, release.V5)}).With(seven)
	addr, end := grid.Nodes[0].Addr, time.Now().Add(time.Hour)
	plantEach := func(name string) {
		for tag := range tags { // so that each node owns some
			insist(t, addr, fmt.Sprintf("SET {%d}%s v PXAT %d", tag, name, end.UnixMilli()), "OK")
		}
	}
	rebootOn := func(programs ...string) {
		powerCut(t, grid)
		time.Sleep(outage)
		for i, node := range grid.Nodes { // Under the same boot id, a node would know how long that was.
			dir := t.TempDir()
			writeFile(t, dir, "boot", dir)
			node.Binary = programs[i]
			withMounts(t, node, "mount --bind "+filepath.Join(dir, "boot")+" /proc/sys/kernel/random/boot_id")
		}
		heal(t, grid)
	}
	plantEach("old")
	rebootOn(seven, seven, seven)
	operate(t, grid, "upgrade", "finish")
	plantEach("new")
	rebootOn(seven, seven, binary)
	for tag := range tags {
		eventually(t, "a time between the two ends is known to be later", func() bool {
			return say(t, plain, addr, fmt.Sprintf("PEXPIRE {%d}new %d LT", tag, (time.Until(end)+outage/2).Milliseconds())) == "0"
		})
	}
}

// A plain write just after a transaction leaves a spent undo, which release 7 takes for a whole one.
func TestRelease7TakesOverSlotsWithSpentUndos(t *testing.T) {
	t.Parallel()
	old := previous.Binary(t, release.V7)
	grid := found(t, local.Options{Nodes: 3, Binary: old})
	c := dialClient(t, grid)
	var rounds [32]atomic.Int64
	var writers sync.WaitGroup
	var stop atomic.Bool
	defer writers.Wait()
	defer stop.Store(true)
	for tag := range rounds {
		writers.Go(func() {
			a, b, pad := fmt.Sprintf("{%d}a", tag), fmt.Sprintf("{%d}b", tag), strings.Repeat("x", tag%2*5000) // Long values have parts.
			for ; !stop.Load() && !t.Failed(); rounds[tag].Add(1) {
				value := fmt.Sprint(rounds[tag].Load(), pad)
				same(t, shown(c.Exec(t.Context(), "MSET", a, value, b, value)), "OK")
				same(t, shown(c.Exec(t.Context(), "APPEND", a, "!")), fmt.Sprint(len(value)+1))
				same(t, shown(c.Query(t.Context(), "MGET", a, b)), fmt.Sprintf("[%s! %s]", value, value))
			}
		})
	}
	awaitRounds := func() {
		heal(t, grid)
		for tag := range rounds {
			from := rounds[tag].Load()
			eventually(t, "each writer goes on", func() bool { return t.Failed() || rounds[tag].Load() > from+1 })
		}
	}
	for _, upgraded := range [][]*local.Node{grid.Nodes[:1], grid.Nodes} { // a failover, and a crash of all
		for _, node := range upgraded {
			restartOn(t, grid, node, binary)
		}
		awaitRounds()
		for _, node := range upgraded {
			node.Kill()
			node.Binary = old
		}
		awaitRounds()
	}
}

// The prepare of a recovery asks torn copies to refuse. Either survivor may be the one that sends it.
func TestRecoverWorksBesideASurvivorOfRelease7(t *testing.T) {
	t.Parallel()
	old := previous.Binary(t, release.V7)
	for _, upgraded := range []int{3, 4} {
		grid := found(t, local.Options{Nodes: 5, Binary: old}).With(binary)
		survivor := grid.Nodes[upgraded]
		plant(t, survivor)
		restartOn(t, grid, survivor, binary)
		heal(t, grid)
		declareLost(t, survivor, grid.Nodes[:3]...)
		awaitStatusFrom(t, survivor, "regrid recover")
		if out, err := regrid(t, nil, "recover", "--accept-data-loss", "--addr", survivor.Addr); err != nil {
			t.Fatalf("through %s: %v: %s", survivor.Name, err, out)
		}
		expectPlanted(t, survivor)
		grid.Kill()
	}
}
