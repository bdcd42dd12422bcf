//go:build linux

package bench

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"text/tabwriter"
	"time"

	"github.com/regrid/regrid/internal/check/bench/drive"
	"github.com/regrid/regrid/internal/server/front/stats"
	"github.com/regrid/regrid/internal/wait"
)

// This file reports where the nodes' time goes, by their own metrics.

// Stretch is one node's work between two times, which count from the start of the warm-up.
type Stretch struct {
	From     int     `json:"from_s"`
	To       int     `json:"to_s"`
	Node     string  `json:"node"`
	Commands float64 `json:"commands_per_s"`
	Forwards float64 `json:"forwards_per_s"`
	// Cores is the node's use. Of that, Steps went to the shards, which several workers stepped for the share Wide of the time.
	Cores float64 `json:"cores"`
	Steps float64 `json:"steps"`
	Wide  float64 `json:"wide"`
	// Commit is the mean time of one.
	Commit Millis `json:"commit_ms"`
	// Stages are in the order of stats.StageNames.
	Stages []StageWaits `json:"stages"`
}

// StageWaits is the time that commands spent at one stage. P99 is interpolated between powers of two.
type StageWaits struct {
	Mean Millis `json:"mean_ms"`
	P99  Millis `json:"p99_ms"`
}

// survey reads the nodes' metrics at each of those times. A node that does not answer at both ends of a stretch is left out of it.
func (c *cluster) survey(ctx context.Context, start time.Duration, times []time.Duration) (stretches []Stretch) {
	var before []string
	for i, at := range times {
		if !wait.For(ctx, start+at-drive.Now()) {
			return nil
		}
		pages := c.metricPages(ctx)
		for n, earlier := range before {
			if earlier != "" && pages[n] != "" {
				stretches = append(stretches, newStretch(c.Nodes[n].Name, times[i-1], at, earlier, pages[n]))
			}
		}
		before = pages
	}
	return stretches
}

func newStretch(node string, from, to time.Duration, before, after string) Stretch {
	rate := func(name string) float64 {
		first, _ := metric(before, name)
		last, _ := metric(after, name)
		return (last - first) / (to - from).Seconds()
	}
	mean := func(name, labels string) Millis {
		return Millis(round(1000 * rate(name+"_sum"+labels) / max(rate(name+"_count"+labels), 1e-9)))
	}
	s := Stretch{
		From: int(from / time.Second), To: int(to / time.Second), Node: node,
		Commands: rate("regrid_commands_total"), Forwards: rate("regrid_forwards_total"),
		Cores: rate("process_cpu_seconds_total"), Steps: rate("regrid_step_seconds_total"), Wide: rate("regrid_wide_seconds_total"),
		Commit: mean("regrid_disk_commit_seconds", ""),
	}
	for _, stage := range stats.StageNames {
		within := func(bound string) float64 {
			return rate(fmt.Sprintf("regrid_stage_seconds_bucket{stage=%q,le=%q}", stage, bound))
		}
		s.Stages = append(s.Stages, StageWaits{mean("regrid_stage_seconds", fmt.Sprintf("{stage=%q}", stage)), p99Of(within)})
	}
	return s
}

// p99Of takes a histogram's count up to each of its bounds.
func p99Of(within func(bound string) float64) Millis {
	wanted := 0.99 * within("+Inf")
	var low time.Duration
	var below float64
	for _, high := range stats.LatencyBounds {
		count := within(strconv.FormatFloat(high.Seconds(), 'g', -1, 64))
		if count > wanted {
			return millis(low + time.Duration(float64(high-low)*(wanted-below)/(count-below)))
		}
		low, below = high, count
	}
	if wanted == 0 {
		return 0
	}
	return millis(low)
}

func writeStretches(w io.Writer, stretches []Stretch) {
	if len(stretches) == 0 {
		return
	}
	fmt.Fprintln(w, "where the time goes, with each stage's mean and p99 in ms:")
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	for _, title := range slices.Concat([]string{"seconds", "node", "commands/s", "forwards/s", "cores", "steps", "wide", "commit"}, stats.StageNames[:]) {
		fmt.Fprint(table, title, "\t")
	}
	for _, s := range stretches {
		fmt.Fprintf(table, "\n%d-%d\t%s\t%.0f\t%.0f\t%.2f\t%.2f\t%.2f\t%v\t", s.From, s.To, s.Node, s.Commands, s.Forwards, s.Cores, s.Steps, s.Wide, s.Commit)
		for _, stage := range s.Stages {
			fmt.Fprintf(table, "%.2f %.1f\t", stage.Mean, stage.P99)
		}
	}
	fmt.Fprintln(table)
	_ = table.Flush()
}
