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

// load runs one step: a warm-up and then the measured time, at one rate, or in a
// closed loop if that is zero.
func (r *runner) load(ctx context.Context, rate float64) (*Step, error) {
	step := &Step{Offered: rate, Callers: r.Callers, Warmup: int(r.Warmup / time.Second), Seconds: int(r.Duration / time.Second)}
	fmt.Fprintf(r.progress, "%s\n%s\n", step.title(), progressHeader)
	servers, before := r.servers(), r.cluster.counters(ctx)
	phase := drive.Phase{Stage: drive.Load, Start: drive.Now() + headStart, Length: r.Warmup + r.Duration, Rate: rate, Callers: r.Callers}
	measured := drive.NewSecond(0, len(r.plan.Classes))
	watch := newMonitor(servers, r.crew.workers)

	group, running := errgroup.WithContext(ctx)
	group.Go(func() error { return watch.run(running, phase) })
	if r.faultAt() > 0 {
		group.Go(func() (err error) {
			step.Events, err = r.cluster.disturb(running, &r.Options, phase.Start, watch)
			return err
		})
	}
	group.Go(func() error {
		out, err := r.crew.run(running, phase, func(s *drive.Second) {
			if s.Index >= step.Warmup {
				measured.Merge(s)
			}
			step.Series = append(step.Series, newPoint(s))
			fmt.Fprintln(r.progress, step.Series[s.Index].line(s.Index < step.Warmup))
		})
		if out.total != nil {
			r.result.count(out.total)
		}
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	step.summarise(r.plan.Classes, measured)
	watch.summarise(step)
	step.Counters = growth(before, r.cluster.counters(ctx))
	r.result.Steps = append(r.result.Steps, step)
	return step, nil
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
