package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/check/previous"
	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/server/cluster"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/server/store"
)

// This file has outages in clusters of which some nodes still run an earlier release.

// partlyUpgraded returns three nodes, of which only n3 does.
func partlyUpgraded(t *testing.T, from release.Version) *local.Cluster {
	t.Helper()
	grid := found(t, local.Options{Nodes: 3, Binary: previous.Binary(t, from)}).With(binary)
	for _, node := range grid.Nodes[:2] {
		restartOn(t, grid, node, binary)
	}
	heal(t, grid)
	return grid
}

// resumeThrough does what the command of any release does.
func resumeThrough(t *testing.T, node *local.Node) (r cluster.Recovery) {
	t.Helper()
	eventually(t, "resume is taken", func() bool {
		var err error
		r, err = cluster.ResumeCall.Call(t.Context(), plain, node.Addr, patience, cluster.Resumption{})
		return err == nil
	})
	return r
}

// expectNoResumeThrough first waits until the node gets n1's account, which its recover shows by missing only n2.
func expectNoResumeThrough(t *testing.T, old *local.Node) {
	t.Helper()
	eventually(t, "release 4 hears n1", func() bool {
		_, err := cluster.RecoverCall.Call(t.Context(), plain, old.Addr, patience, cluster.None{})
		return err != nil && strings.Contains(err.Error(), "no answer from n2:")
	})
	if r := resumeThrough(t, old); !r.Resumed.IsZero() {
		t.Errorf("release 4 resumes %d slots", r.Resumed.Len())
	}
}

// bringBackAnOriginal moves n1 by a copy, which saves a write with n2. Then only the original and n3 run.
func bringBackAnOriginal(t *testing.T, grid *local.Cluster) (original, old *local.Node) {
	t.Helper()
	moved, witness, old := grid.Nodes[0], grid.Nodes[1], grid.Nodes[2]
	eventually(t, "a write is saved", func() bool { return say(t, plain, witness.Addr, "SET k old") == "OK" })
	must(t, moved.Stop())
	dir, flags := moved.Dir, moved.Flags
	moved.Dir, moved.Flags = t.TempDir(), slices.Clone(flags)
	moved.Flags[slices.Index(flags, "--marker-dir")+1] = markerDir(t)
	must(t, os.CopyFS(moved.Dir, os.DirFS(dir)))
	heal(t, grid)
	must(t, old.Stop())
	eventually(t, "a later write is saved", func() bool { return say(t, plain, witness.Addr, "SET k acknowledged") == "OK" })
	grid.Kill()

	moved.Dir, moved.Flags = dir, flags
	start(t, moved, old)
	return moved, old
}

func TestNoResumeCountsAnUpgradedOriginal(t *testing.T) {
	t.Parallel()
	grid := partlyUpgraded(t, release.V4)
	moved, old := bringBackAnOriginal(t, grid)
	awaitProblem(t, grid, "n2")
	expectNoResumeThrough(t, old)
	eventually(t, "the original has found that it is superseded", func() bool {
		resumed := resumeThrough(t, moved).Resumed
		say(t, plain, moved.Addr, "GET k") // A slot that is asked for campaigns first.
		return !resumed.Has(keyslot.Of([]byte("k")))
	})
	expect(t, plain, old.Addr, "GET k", "ERR CLUSTERDOWN")
	heal(t, grid)
	eventually(t, "the write is there", func() bool { return say(t, plain, old.Addr, "GET k") == "acknowledged" })
}

func TestRelease4ResumesByItselfWithNoUpgradedOriginal(t *testing.T) {
	t.Parallel()
	grid := partlyUpgraded(t, release.V4)
	operate(t, grid, "resume", "--automatic", "on")
	_, old := bringBackAnOriginal(t, grid)
	for end := time.Now().Add(2 * engine.DefaultLimits().Grace); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if say(t, plain, old.Addr, "GET k") == "old" { // A slow machine can only make this show less.
			t.Fatal("the write is lost")
		}
	}
	heal(t, grid)
	eventually(t, "the write is there", func() bool { return say(t, plain, old.Addr, "GET k") == "acknowledged" })

	powerCut(t, grid)
	start(t, grid.Nodes[1:]...)
	eventually(t, "a sound majority serves unasked", func() bool { return say(t, plain, old.Addr, "GET k") == "acknowledged" })
}

func TestANodeOfRelease4CountsNoUpgradedDiskInDoubt(t *testing.T) {
	t.Parallel()
	grid := partlyUpgraded(t, release.V4)
	doubted, old := grid.Nodes[0], grid.Nodes[2]
	plant(t, doubted)
	powerCut(t, grid)
	time.Sleep(store.WriteLease + 100*time.Millisecond)
	must(t, os.Chmod(filepath.Join(doubted.Dir, store.DataFile), 0o600))
	start(t, doubted, old)
	awaitProblem(t, grid, "regrid resume --accept-data-loss")
	expectNoResumeThrough(t, old)
	operate(t, grid, "resume", "--accept-data-loss")
	expectPlanted(t, doubted)
}

func TestResumeFindsAnUpgradedNode(t *testing.T) {
	t.Parallel()
	t.Run("release 3", func(t *testing.T) { findAnUpgradedNode(t, release.V3, "give --addr an upgraded node") })
	t.Run("release 4", func(t *testing.T) { findAnUpgradedNode(t, release.V4, "such as n2") })
}

func findAnUpgradedNode(t *testing.T, from release.Version, advice string) {
	t.Parallel()
	grid := partlyUpgraded(t, from)
	upgraded, old := grid.Nodes[1], grid.Nodes[2]
	plant(t, upgraded)
	powerCut(t, grid)
	start(t, upgraded, old)
	awaitProblem(t, grid, "regrid resume")
	eventually(t, "the command asks for an upgraded node", func() bool {
		out, err := regrid(t, nil, "resume", "--addr", old.Addr)
		return err != nil && strings.Contains(out, advice)
	})
	if out, err := regrid(t, nil, "resume", "--addr", old.Addr+","+upgraded.Addr); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	expectPlanted(t, upgraded)
}

func TestAnUpgradedFormerMemberHoldsNoSlotUp(t *testing.T) {
	t.Parallel()
	old := previous.Binary(t, release.V4)
	grid := layOut(t, local.Options{Nodes: 5, Binary: old, Flags: []string{"--repair-after", "3s"}})
	must(t, grid.Start(t.Context()))
	must(t, grid.Init(t.Context(), "--replicas", "3"))
	grid = grid.With(binary)
	former := grid.Nodes[0]
	restartOn(t, grid, former, binary)
	heal(t, grid)
	former.Kill()
	eventually(t, "its slots are rebuilt", func() bool {
		out, _ := grid.Run(t.Context(), "status")
		return strings.Contains(string(out), "1 out") && strings.Contains(string(out), "16384 of 16384 serving, 0 degraded, 0 moving")
	})
	powerCut(t, grid)
	start(t, grid.Nodes[:4]...)
	awaitProblem(t, grid, "n5")
	_, _ = grid.Run(t.Context(), "node", "remove", "n5", "--lost") // It may give up waiting first.
	eventually(t, "every slot serves", func() bool {
		st, err := cluster.StatusCall.Call(t.Context(), plain, former.Addr, patience, cluster.None{})
		return err == nil && st.Slots.Serving == engine.Slots
	})
}
