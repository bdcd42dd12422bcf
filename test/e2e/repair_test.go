package e2e

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/check/need"
	"github.com/regrid/regrid/internal/server/cluster/status"
	"github.com/regrid/regrid/internal/server/engine"
)

// awaitRepair waits until every slot has all its copies on other nodes than these.
func awaitRepair(t *testing.T, grid *local.Cluster, nodes ...*local.Node) {
	t.Helper()
	eventually(t, "the slots are rebuilt", func() bool {
		st := statusOf(t, grid)
		needed := func(n status.Node) bool {
			return n.Slots > 0 && slices.ContainsFunc(nodes, func(node *local.Node) bool { return node.Name == n.Name })
		}
		return st.Slots.Serving == engine.Slots && st.Slots.Degraded+st.Slots.Moving == 0 && !slices.ContainsFunc(st.Nodes, needed)
	})
}

func TestADeathIsRepairedAfterAnother(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 5, Flags: []string{"--repair-after", "2s"}}, "--replicas", "3")
	plant(t, grid.Nodes[0])
	for _, node := range grid.Nodes[3:] {
		node.Kill()
		awaitRepair(t, grid, node)
	}
	expectPlanted(t, grid.Nodes[0])
}

func TestALostZoneIsRepairedAndGetsItsCopiesBack(t *testing.T) {
	t.Parallel()
	grid := layOut(t, local.Options{Nodes: 6, Flags: []string{"--repair-after", "2s"}})
	for i, node := range grid.Nodes {
		place(node, rune("aabbcc"[i]))
	}
	must(t, grid.Start(t.Context()))
	must(t, grid.Init(t.Context(), "--replicas", "3"))
	plant(t, grid.Nodes[0])
	zone := grid.Nodes[4:]
	zone[0].Kill()
	zone[1].Kill()
	awaitRepair(t, grid, zone...)
	start(t, zone...)
	if st := awaitNodes(t, grid, 6); st.Nodes[4].Slots+st.Nodes[5].Slots != engine.Slots {
		t.Errorf("the zone has %d and %d slots", st.Nodes[4].Slots, st.Nodes[5].Slots)
	}
	grid.Nodes[0].Kill()
	grid.Nodes[1].Kill()
	expectPlanted(t, zone[0])
}

func TestAHungDiskIsRepairedAndTakenBack(t *testing.T) {
	t.Parallel()
	grid := layOut(t, local.Options{Nodes: 4, Flags: []string{"--repair-after", "2s"}})
	hung := grid.Nodes[3]
	freeze := onOwnDisk(t, hung)
	must(t, grid.Start(t.Context()))
	must(t, grid.Init(t.Context(), "--replicas", "3"))
	freeze("--freeze")
	plant(t, grid.Nodes[0])
	awaitRepair(t, grid, hung)
	freeze("--unfreeze")
	awaitNodes(t, grid, 4)
	expectPlanted(t, hung)
}

// onOwnDisk gives a node a file system that only it sees, and returns what runs fsfreeze on that.
func onOwnDisk(t *testing.T, node *local.Node) (fsfreeze func(option string)) {
	image, probe := filepath.Join(t.TempDir(), "disk"), t.TempDir()
	must(t, exec.Command(need.Program(t, "mkfs.ext4"), "-q", image, "400M").Run())
	if err := exec.Command("unshare", "--mount", "mount", "-o", "loop", image, probe).Run(); err != nil {
		t.Skip("needs a loop device: ", err)
	}
	mounts := []string{"mkdir -p " + node.Dir, "mount -o loop " + image + " " + node.Dir, "rmdir " + node.Dir + "/lost+found", "chmod 700 " + node.Dir}
	withMounts(t, node, strings.Join(mounts, "; "))
	run := func(option string) error {
		dir := fmt.Sprintf("/proc/%d/root%s", node.Pid(), node.Dir)
		var own, outer syscall.Stat_t
		if err := errors.Join(syscall.Stat(dir, &own), syscall.Stat(probe, &outer)); err != nil || own.Dev == outer.Dev {
			return errors.Join(errors.New("the node has no file system of its own"), err)
		}
		return exec.Command("fsfreeze", option, dir).Run()
	}
	t.Cleanup(func() { _ = run("--unfreeze") }) // A node on a frozen disk cannot be killed.
	return func(option string) { must(t, run(option)) }
}
