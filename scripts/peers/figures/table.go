package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
)

// best returns the step that a run stands for: its last, or that of the highest
// rate that its search found, which is empty if it found none.
func (r *run) best() step {
	if r.Limit == 0 {
		return r.Steps[len(r.Steps)-1]
	}
	if i := slices.IndexFunc(r.Steps, func(s step) bool { return s.Offered == r.Highest }); i >= 0 {
		return r.Steps[i]
	}
	return step{}
}

// writeTable groups runs by name and system.
func writeTable(w io.Writer, runs []run) error {
	groups := map[string][]step{}
	for _, r := range runs {
		row := r.name + " | " + r.System
		groups[row] = append(groups[row], r.best())
	}
	table := "| Workload | System | Runs | Median ops/s | Worst ops/s | p99 ms | Server CPU µs/op |\n|---|---|--:|--:|--:|--:|--:|\n"
	for _, row := range slices.Sorted(maps.Keys(groups)) {
		steps := groups[row]
		slices.SortFunc(steps, func(a, b step) int { return cmp.Compare(a.Rate, b.Rate) })
		median := steps[(len(steps)-1)/2]
		table += fmt.Sprintf("| %s | %d | %.0f | %.0f | %.2f | %.1f |\n", row, len(steps), median.Rate, steps[0].Rate, median.All.P99, median.ServerCPU)
	}
	_, err := io.WriteString(w, table)
	return err
}
