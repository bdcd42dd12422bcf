package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/regrid/regrid/internal/check/local"
)

// withMounts has a node start in a mount namespace of its own, after some shell commands.
func withMounts(t *testing.T, node *local.Node, commands string) {
	t.Helper()
	if err := exec.Command("unshare", "--mount", "true").Run(); err != nil {
		t.Skip("needs a mount namespace: ", err)
	}
	script := fmt.Sprintf("#!/bin/sh\nexec unshare --mount sh -ec '%s; exec \"$@\"' - %s \"$@\"\n", commands, node.Binary)
	node.Binary = filepath.Join(t.TempDir(), "enter")
	must(t, os.WriteFile(node.Binary, []byte(script), 0o700))
}

// inCgroup has a node see a cgroup that is made of plain files, and returns a way to write those. Nothing enforces them.
func inCgroup(t *testing.T, node *local.Node) (set func(file, text string)) {
	t.Helper()
	dir := t.TempDir()
	set = func(file, text string) {
		must(t, os.WriteFile(filepath.Join(dir, "next"), []byte(text+"\n"), 0o600))
		must(t, os.Rename(filepath.Join(dir, "next"), filepath.Join(dir, file)))
	}
	set("cgroup", "0::/")
	set("mountinfo", "30 1 0:26 / /sys/fs/cgroup rw - cgroup2 cgroup2 rw")
	withMounts(t, node, fmt.Sprintf(`unset GOMAXPROCS; mount --bind %[1]s /sys/fs/cgroup
for file in cgroup mountinfo; do mount --bind %[1]s/$file /proc/$$/$file; done`, dir))
	return set
}

func TestTheBudgetFollowsTheCgroup(t *testing.T) {
	t.Parallel()
	grid := layOut(t, local.Options{Nodes: 1})
	node := grid.Nodes[0]
	set := inCgroup(t, node)
	set("memory.max", "max")
	set("memory.high", "400000000")
	must(t, grid.Start(t.Context()))
	must(t, grid.Init(t.Context()))
	if budget := gaugeOf(t, node, "memory_budget_bytes"); budget != 360e6 {
		t.Fatalf("the budget is %v", budget)
	}
	fill(t, node.Addr, 200)

	set("memory.max", "150000000")
	eventually(t, "the budget has fallen", func() bool { return gaugeOf(t, node, "memory_budget_bytes") == 135e6 })
	insist(t, node.Addr, "APPEND more x", "OOM ")
	awaitLog(t, node, "max_memory=\"129 MiB\"")

	set("memory.max", "max")
	set("memory.high", "600000000")
	insist(t, node.Addr, "SET another value", "OK")
	eventually(t, "CONFIG GET has the new budget", func() bool {
		reply, err := plain.Do(t.Context(), node.Addr, "CONFIG", "GET", "maxmemory")
		return err == nil && text(reply.Elems[1]) == "540000000"
	})
}

func TestWorkersFollowASmallCPUQuota(t *testing.T) {
	t.Parallel()
	for quota, workers := range map[string]int{"50000": 1, "100000": 1, "150000": min(2, runtime.NumCPU())} {
		grid := layOut(t, local.Options{Nodes: 1})
		inCgroup(t, grid.Nodes[0])("cpu.max", quota+" 100000")
		must(t, grid.Start(t.Context()))
		awaitLog(t, grid.Nodes[0], fmt.Sprintf("workers=%d ", workers))
	}
}
