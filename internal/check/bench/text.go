//go:build linux

package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/regrid/regrid/internal/check/bench/work"
)

const progressHeader = "  second      ops/s   p50 ms   p99 ms   max ms   lag ms"

// lagShare is the part of the p99 beyond which the generator's own lag is pointed out.
const lagShare, lagFloor = 0.5, Millis(1)

func (p Point) line(warmup bool) string {
	line := fmt.Sprintf("%8d %10d %8v %8v %8v %8v", p.Second, p.Completed, p.P50, p.P99, p.Max, p.LagP99)
	if warmup {
		line += "  warm-up"
	}
	if len(p.Errors) > 0 {
		line += "  " + describeErrors(p.Errors, nil)
	}
	if p.Wrong > 0 {
		line += fmt.Sprintf("  %d WRONG", p.Wrong)
	}
	return line
}

func describeErrors(counts map[string]int64, texts map[string]string) string {
	var parts []string
	for _, prefix := range slices.Sorted(maps.Keys(counts)) {
		// The prefix is the server's text, which must not reach a terminal raw.
		part := fmt.Sprintf("%s %d", strings.Trim(fmt.Sprintf("%q", prefix), `"`), counts[prefix])
		if text, ok := texts[prefix]; ok {
			part += fmt.Sprintf(" (%q)", text)
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, ", ")
}

func (s *Step) title() string {
	if s.Callers > 0 {
		return fmt.Sprintf("closed loop of %d callers for %d s", s.Callers, s.Seconds)
	}
	if s.Burst > 0 {
		return fmt.Sprintf("open loop at %.0f ops/s, with bursts of %.0f, for %d s", s.Offered, s.Offered*s.Burst, s.Seconds)
	}
	return fmt.Sprintf("open loop at %.0f ops/s for %d s", s.Offered, s.Seconds)
}

// WriteText prints the result for people.
func (r *Result) WriteText(w io.Writer) {
	through := fmt.Sprintf("%d clients by TCP, on %d connections (pipeline %d, route %s), ids %s", r.Simulated, r.Conns, r.Pipeline, r.Route, r.IDs)
	if r.QuickAcks {
		through += ", quick ACKs"
	}
	if r.Transport == udp {
		through = fmt.Sprintf("%d clients by UDP, ids %s", r.Simulated, r.IDs)
	}
	if r.Clients > 0 {
		through = fmt.Sprintf("%d Go clients (route %s)", r.Clients, r.Route)
	}
	if r.TLS {
		through += ", with credentials"
	}
	if r.Batch > 0 {
		through += fmt.Sprintf(", batches of %d", r.Batch)
	}
	if r.Parts > 0 {
		through += fmt.Sprintf(", in %d parts", r.Parts)
	}
	fmt.Fprintf(w, "\n%s on %s: %d nodes, %d registers, %s, seed %d\n", r.Workload.Name, r.System, r.Nodes, r.Workload.Registers, through, r.Workload.Seed)
	for _, step := range r.Steps {
		step.writeText(w, r.Transport)
		if r.Workload.Name == work.Peak || len(step.Events) > 0 || step.Seconds > worstSeconds {
			step.Worst.writeText(w)
		}
	}
	if r.SearchLimit > 0 {
		fmt.Fprintf(w, "\nhighest rate with p99 within %v ms: %.0f ops/s\n", r.SearchLimit, r.HighestRate)
	}
	fmt.Fprintf(w, "\n%d answers checked, %d registers read back: %d wrong\n", r.Checked+r.Wrong, r.ReadBack, r.Wrong)
	for _, example := range r.Examples {
		fmt.Fprintln(w, " ", example)
	}
}

func (s *Step) writeText(w io.Writer, transport string) {
	fmt.Fprintf(w, "\n%s: %.0f ops/s answered\n", s.title(), s.Rate)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "class\tops\tfailed\tp50 ms\tp99 ms\tp99.9 ms\tmax ms\t")
	rows := slices.Concat(s.Classes, []Waits{s.All}, s.Sides)
	if s.Small != nil {
		rows = append(rows, *s.Small)
	}
	for _, c := range rows {
		fmt.Fprintf(table, "%s\t%d\t%d\t%v\t%v\t%v\t%v\t\n", c.Class, c.Ops, c.Failed, c.P50, c.P99, c.P999, c.Max)
	}
	_ = table.Flush()
	for _, e := range s.Events {
		who := e.Node
		if e.Zone != "" {
			who = fmt.Sprintf("zone %s (%s)", e.Zone, e.Node)
		}
		fmt.Fprintf(w, "%s %s at %.2f s\n", who, e.What, e.At)
	}
	if len(s.Errors) > 0 {
		fmt.Fprintln(w, "failed attempts:", describeErrors(s.Errors, s.ErrorTexts))
	}
	if s.Detours > 0 {
		fmt.Fprintf(w, "%d operations went round a busy owner\n", s.Detours)
	}
	if transport == udp {
		fmt.Fprintf(w, "%d calls fell back to TCP, and the routes were fetched %d times. %d packets were sent again, %d more for a node's stamp, and %d as probes\n",
			s.FellBack, s.Refreshes, s.Resent, s.Restamped, s.Probes)
	}
	s.writeOverload(w)
	s.writeGenerator(w)
	s.Host.writeText(w)
	s.writeServers(w)
	writeStretches(w, s.Stretches)
}

func (s *Step) writeGenerator(w io.Writer) {
	fmt.Fprintf(w, "generator: %.2f cores, %.1f µs an operation", s.GeneratorCores, s.GeneratorCPU)
	if s.Callers == 0 {
		fmt.Fprintf(w, ", own lag p99 %v ms, max %v ms", s.Lag.P99, s.Lag.Max)
	}
	if s.Lag.P99 > max(min(s.All.P99*lagShare, goodP99), lagFloor) {
		fmt.Fprint(w, " (short of CPU: the waits above include this)")
	}
	fmt.Fprintln(w)
}

func (s *Step) writeServers(w io.Writer) {
	if len(s.Servers) == 0 {
		return
	}
	fmt.Fprintf(w, "servers: %.1f µs of CPU an operation", s.ServerCPU)
	if s.DiskBytes > 0 {
		fmt.Fprintf(w, ", %.0f disk and %.0f peer bytes a write", s.DiskBytes, s.PeerBytes)
	}
	if s.Shards > 1 {
		fmt.Fprintf(w, ", %d shards", s.Shards)
	}
	for _, name := range slices.Sorted(maps.Keys(s.Counters)) {
		fmt.Fprintf(w, ", %s %.0f", name, s.Counters[name])
	}
	fmt.Fprintln(w)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "node\tcores\tRSS MB first, peak, last\tdisk MB first, peak, last\t")
	for _, u := range s.Servers {
		fmt.Fprintf(table, "%s\t%.2f\t%s\t%s\t\n", u.Name, sum(u.Cores[s.Warmup:][:s.Seconds])/float64(s.Seconds), course(u.RSS), course(u.Disk))
	}
	_ = table.Flush()
}

func course(samples []float64) string {
	if slices.Max(samples) == 0 {
		return "-"
	}
	return fmt.Sprintf("%.0f, %.0f, %.0f", samples[0], slices.Max(samples), samples[len(samples)-1])
}
