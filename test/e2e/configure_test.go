package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/check/previous"
	"github.com/regrid/regrid/internal/server/cluster/identity"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/server/store"
)

// expectCopies also waits for former members, which drop their copies after a move has ended.
func expectCopies(t *testing.T, grid *local.Cluster, want int) {
	t.Helper()
	eventually(t, "no node holds a spare copy", func() bool {
		st, members, held := statusOf(t, grid), 0, 0
		for _, n := range st.Nodes {
			members, held = members+n.Slots, held+n.Holds
		}
		if st.Replicas != want || st.GrowingFrom != 0 {
			t.Fatalf("the cluster has %d replicas, and grows from %d", st.Replicas, st.GrowingFrom)
		}
		return members == want*engine.Slots && held == members
	})
}

func TestReplicasGrowAndShrinkUnderLoadAndKills(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 6}, "--replicas", "3")
	plant(t, grid.Nodes[0])
	load := startLoad(t, func(lane int) func(string) (int64, bool) { return retryingCaller(t, grid.Addrs(), lane) })
	for round, replicas := range []int{5, 3} {
		operate(t, grid, "configure", "--replicas", fmt.Sprint(replicas))
		grid.Nodes[round].Kill()
		load.awaitProgress()
		powerCut(t, grid) // Slots of both sizes must serve unasked.
		must(t, grid.Start(t.Context()))
		must(t, grid.WaitHealthy(t.Context(), 3*patience)) // Moves are paced under load.
		expectCopies(t, grid, replicas)
		for _, node := range grid.Nodes[2 : 2+replicas/2] {
			node.Kill()
		}
		load.awaitProgress()
		expectPlanted(t, grid.Nodes[0])
		heal(t, grid)
	}
	load.verify(grid.Nodes[0].Addr)
}

// snapshotVolume is snapshot with the cluster map too.
func snapshotVolume(t *testing.T, node *local.Node) (revert func()) {
	t.Helper()
	revertData, path := snapshot(t, node, store.HideFromNotes), filepath.Join(node.Dir, identity.FileName)
	image, err := os.ReadFile(path)
	must(t, err)
	return func() {
		revertData()
		must(t, os.WriteFile(path, image, 0o600))
	}
}

func TestTwoVolumesFromBeforeTheGrowthLoseNothing(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 5}, "--replicas", "3")
	var reverts []func()
	for _, node := range grid.Nodes[:2] {
		reverts = append(reverts, snapshotVolume(t, node))
		heal(t, grid)
	}
	operate(t, grid, "configure", "--replicas", "5")
	heal(t, grid)
	plant(t, grid.Nodes[0])
	powerCut(t, grid)
	for _, revert := range reverts {
		revert()
	}
	start(t, grid.Nodes[:3]...)
	awaitProblem(t, grid, "waiting for")
	if st := statusOf(t, grid); st.Slots.Serving != 0 {
		t.Errorf("%d slots serve", st.Slots.Serving)
	}
	heal(t, grid)
	expectCopies(t, grid, 5)
	expectPlanted(t, grid.Nodes[0])
}

func TestGrowthAsksForTheOperatorsWordIfADiskCannotLearnOfIt(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 6, Flags: []string{"--repair-after", "2s"}}, "--replicas", "3")
	grid.Nodes[5].Kill()
	expectRefusal(t, grid, "The disk of n6 cannot learn", "configure", "--replicas", "5", "--retry-window", "1h")
	if st := statusOf(t, grid); st.Replicas != 3 || st.RetryWindow != "2m0s" {
		t.Errorf("a refused change has left %d replicas and a window of %s", st.Replicas, st.RetryWindow)
	}
	operate(t, grid, "configure", "--replicas", "5", "--no-old-snapshots")
	must(t, grid.WaitHealthy(t.Context(), patience))
	expectCopies(t, grid, 5)

	operate(t, grid, "configure", "--replicas", "3")
	operate(t, grid, "node", "remove", "n6")
	expectRefusal(t, grid, "has removed or lost a disk", "configure", "--replicas", "5")
}

func TestGrowthAsksForTheOperatorsWordIfASlotMayHaveHadTwoMembers(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 5, Binary: previous.Binary(t, release.V6)}, "--replicas", "3")
	for _, node := range grid.Nodes {
		node.Kill()
		node.Binary = binary
	}
	heal(t, grid)
	for range 2 { // before the finish, and after it
		expectRefusal(t, grid, "may once have had two members", "configure", "--replicas", "5")
		_, err := regrid(t, nil, "upgrade", "finish", "--addr", grid.Nodes[0].Addr)
		must(t, err)
	}
	operate(t, grid, "configure", "--replicas", "5", "--no-old-snapshots")
	heal(t, grid)
	expectCopies(t, grid, 5)
}

func TestGrowthThatDoesNotFitIsHeldBackAndCanBeTakenBack(t *testing.T) {
	t.Parallel()
	grid := filledCluster(t, "aaaaa", 0.65)
	expectRefusal(t, grid, "of its memory, and moves stop at 90%", "configure", "--replicas", "5")
	if st := awaitHeldBack(t, grid, 0.75); st.GrowingFrom != 3 || st.Slots.NoRoom != engine.Slots {
		t.Errorf("the cluster grows from %d, with %+v", st.GrowingFrom, st.Slots)
	}
	powerCut(t, grid)
	must(t, grid.Start(t.Context()))
	expectPlanted(t, grid.Nodes[0])
	operate(t, grid, "configure", "--replicas", "3")
	heal(t, grid)
	expectCopies(t, grid, 3)
}

func TestConfigureRefusesWhatItCannotDo(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 1})
	for flags, words := range map[string]string{
		"": "say what to change", "--replicas 3": "cannot grow from one replica", "--replicas 4": "must be one of", "--replicas 0": "must be one of",
		"--retry-window 0": "from 1s to 24h", "--retry-window 25h": "from 1s to 24h", "--no-old-snapshots": "goes with --replicas",
	} {
		expectOutput(t, grid, "configure "+flags, false, words)
	}
}

func TestTheRetryWindowChangesAndNoIDRunsTwice(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3}, "--retry-window", "1h")
	addr := grid.Nodes[0].Addr
	once := func(key string, at time.Time) string {
		return fmt.Sprintf("ONCE lane:%d INCRBY %s 1", at.UnixMicro(), key)
	}
	ahead := time.Now().Add(14 * time.Minute)
	fare, fast := once("fare", time.Now()), once("fast", ahead)
	insist(t, addr, fare, "1")
	insist(t, addr, fast, "1")

	grid.Nodes[2].Kill()
	expectOutput(t, grid, "configure --retry-window 1s", true, "not stored by n3")
	eventually(t, "the receipt goes, though nothing is written", func() bool { return gaugeOf(t, grid.Nodes[0], "receipts") == 1 })
	insist(t, addr, fast, "1")
	exported := operate(t, grid, "export")
	var latest int64
	_, field, _ := strings.Cut(exported, `"latest_id_unix_ms":`)
	if _, err := fmt.Sscanf(field, "%d", &latest); err != nil || latest < ahead.UnixMilli() {
		t.Errorf("an import would let the id of %d run again (%v):\n%s", ahead.UnixMilli(), err, exported)
	}

	heal(t, grid)
	operate(t, grid, "configure", "--retry-window", "1h")
	tip := once("tip", time.Now())
	insist(t, addr, tip, "1")
	time.Sleep(4 * time.Second) // A slow machine can only make this show less.
	insist(t, addr, tip, "1")
	insist(t, addr, fare, "IDEXPIRED")
	insist(t, addr, "GET fare", "1")
}

func TestNoRetryWindowIsPromisedWhileASlotMayLackIt(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 2}, "--replicas", "1")
	withoutMap := grid.Nodes[1]
	if ownerAddrs(t, withoutMap)[0] == withoutMap.Addr {
		withoutMap = grid.Nodes[0]
	}
	withoutMap.Kill()
	expectRefusal(t, grid, "slots may keep the old retry window", "configure", "--retry-window", "1h")
	heal(t, grid)
	operate(t, grid, "configure", "--retry-window", "1h")
}
