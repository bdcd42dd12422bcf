//go:build linux

package bench

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	"github.com/regrid/regrid/internal/check/local"
)

// defaultPinning returns the cores for each node, or 0 if there are too few to divide. Left to the
// kernel, nodes keep interrupting the generator, whose queues then make most of the wait that it reports.
func defaultPinning(nodes, cpus int) (coresPerNode int) {
	coresPerNode = local.Share(cpus, nodes)
	if _, err := exec.LookPath("taskset"); err != nil || coresPerNode < 2 {
		return 0
	}
	return coresPerNode
}

// withoutInterrupted leaves out a CPU on which a worker would hold up the end of every commit.
func withoutInterrupted(cpus []string) []string {
	interrupts, _ := os.ReadFile("/proc/interrupts") // without it, none is known
	busy := interruptedCPU(string(interrupts))
	return slices.DeleteFunc(cpus, func(cpu string) bool { return cpu == busy })
}

// pinSelf keeps all of this process's threads on some CPUs.
func pinSelf(ctx context.Context, cpus []string) error {
	out, err := exec.CommandContext(ctx, "taskset", "-a", "-p", "-c", strings.Join(cpus, ","), strconv.Itoa(os.Getpid())).CombinedOutput()
	if err != nil {
		return fmt.Errorf("taskset: %w: %s", err, out)
	}
	return nil
}

// interruptedCPU returns the CPU, if any, that has taken most of the devices' interrupts.
// Package procfs looks for this table in a process's directory, where it is not.
func interruptedCPU(table string) string {
	header, rows, _ := strings.Cut(table, "\n")
	cpus := strings.Fields(strings.ReplaceAll(header, "CPU", ""))
	counts, total := make([]uint64, len(cpus)), uint64(0)
	for row := range strings.Lines(rows) {
		name, rest, _ := strings.Cut(row, ":")
		if _, err := strconv.Atoi(strings.TrimSpace(name)); err != nil {
			continue // the kernel's own, such as its timer's
		}
		fields := strings.Fields(rest)
		for i, field := range fields[:min(len(fields), len(cpus))] {
			count, _ := strconv.ParseUint(field, 10, 64)
			counts[i], total = counts[i]+count, total+count
		}
	}
	if i := slices.IndexFunc(counts, func(count uint64) bool { return 2*count > total }); i >= 0 {
		return cpus[i]
	}
	return ""
}
