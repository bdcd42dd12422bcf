//go:build linux

package bench

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrid/regrid/internal/check/bench/drive"
)

// headStart is the time for an order to reach every worker.
const headStart = 50 * time.Millisecond

// phase returns the usual load: at one rate, or in a closed loop if that is zero.
func (r *runner) phase(rate float64) drive.Phase {
	p := drive.Phase{Stage: drive.Load, Length: r.Warmup + r.Duration, Rate: rate, Callers: r.Callers}
	if r.Burst > 0 {
		p.Burst = drive.Burst{Factor: r.Burst, First: r.BurstEvery - r.BurstFor, Length: r.BurstFor, Period: r.BurstEvery}
	}
	return p
}

// load runs one step: a warm-up, the measured time, and whatever is left of the phase.
func (r *runner) load(ctx context.Context, phase drive.Phase) (*Step, error) {
	step := &Step{Offered: phase.Rate, Burst: phase.Burst.Factor, Callers: phase.Callers, Warmup: int(r.Warmup / time.Second), Seconds: int(r.Duration / time.Second)}
	fmt.Fprintf(r.progress, "%s\n%s\n", step.title(), progressHeader)
	servers, before := r.servers(), r.cluster.counters(ctx)
	phase.Start = drive.Now() + headStart
	var writes int64
	sums := newStepSums(step, r.plan.Classes)
	watch := newMonitor(servers, r.crew.workers, r.machine.cpus)

	group, running := errgroup.WithContext(ctx)
	group.Go(func() error { return watch.run(running, phase) })
	if len(r.Where) > 0 {
		group.Go(func() error {
			step.Stretches = r.cluster.survey(running, phase.Start, r.Where)
			return nil
		})
	}
	if r.faultAt() > 0 {
		group.Go(func() (err error) {
			step.Events, err = r.cluster.disturb(running, &r.Options, phase.Start, watch)
			return err
		})
	}
	group.Go(func() error {
		out, err := r.crew.run(running, phase, func(s *drive.Second) {
			sums.add(s)
			if r.Record != "" {
				r.seconds = append(r.seconds, s)
			}
			fmt.Fprintln(r.progress, step.Series[s.Index].line(s.Index < step.Warmup))
		})
		if out.total != nil {
			r.result.count(out.total)
			writes = countWrites(out.total)
		}
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	sums.finish()
	watch.summarise(step)
	after := r.cluster.counters(ctx)
	step.Counters = growth(before, after)
	for _, s := range after {
		step.Shards = max(step.Shards, s.shards)
	}
	if writes > 0 {
		step.DiskBytes = round(step.Counters["disk_written_bytes"] / float64(writes))
		step.PeerBytes = round(step.Counters["peer_sent_bytes"] / float64(writes))
	}
	if r.cluster == nil {
		step.Host.Others = 0 // The servers may be among them.
	}
	step.Host.judge(step.All.P99)
	r.result.Steps = append(r.result.Steps, step)
	return step, nil
}

// stepSums works out a step's waits from its seconds.
type stepSums struct {
	step     *Step
	classes  []string
	measured *drive.Second
	worst    *worstFinder
}

func newStepSums(step *Step, classes []string) stepSums {
	step.Series, step.Classes = nil, nil
	return stepSums{step, classes, drive.NewSecond(0, len(classes)), newWorstFinder(classes, step.Seconds)}
}

// add takes the seconds in order.
func (t stepSums) add(s *drive.Second) {
	if s.Index >= t.step.Warmup && s.Index < t.step.Warmup+t.step.Seconds {
		t.measured.Merge(s)
		t.worst.add(s)
	}
	t.step.Series = append(t.step.Series, newPoint(s, t.classes))
}

func (t stepSums) finish() {
	t.step.summarise(t.classes, t.measured)
	t.step.Worst = t.worst.result()
}

// countWrites relies on the classes being reads and writes in turn.
func countWrites(s *drive.Second) (writes int64) {
	for i := 1; i < len(s.Classes); i += 2 {
		writes += s.Classes[i].Answered()
	}
	return writes
}

func (r *runner) servers() (servers []server) {
	for _, pid := range r.PIDs {
		servers = append(servers, server{name: fmt.Sprint("pid ", pid), pid: func() int { return pid }})
	}
	if r.cluster != nil {
		for _, node := range r.cluster.Nodes {
			servers = append(servers, server{name: node.Name, dir: node.Dir, pid: node.Pid})
		}
	}
	return servers
}
