//go:build linux

package bench

import (
	"context"
	"fmt"
	"sync"

	"github.com/regrid/regrid/internal/check/bench/drive"
	"github.com/regrid/regrid/internal/check/bench/work"
)

// crew is the worker processes of a run.
type crew struct {
	plan    *work.Plan
	shared  *drive.Shared
	workers []*drive.Process
	reports chan report
	stopped chan struct{}
	readers sync.WaitGroup
}

type report struct {
	drive.Report
	worker int
	err    error
}

// outcome is a phase's sum over all seconds, and the connections open at its end.
type outcome struct {
	total     *drive.Second
	conns     int
	dialError string
}

func startCrew(argv func(i int) []string, cfg drive.Config, plan *work.Plan) (*crew, error) {
	shared, err := drive.NewShared(plan)
	if err != nil {
		return nil, err
	}
	c := &crew{plan: plan, shared: shared, reports: make(chan report), stopped: make(chan struct{})}
	for i := range cfg.Workers {
		worker, err := drive.Start(argv(i), cfg, i, shared)
		if err != nil {
			c.stop()
			return nil, err
		}
		c.workers = append(c.workers, worker)
		c.readers.Go(func() { c.listen(i, worker) })
	}
	return c, nil
}

func (c *crew) listen(index int, worker *drive.Process) {
	for {
		r, err := worker.Next()
		select {
		case c.reports <- report{r, index, err}:
		case <-c.stopped:
			return
		}
	}
}

func (c *crew) stop() {
	close(c.stopped)
	for _, worker := range c.workers {
		worker.Stop()
	}
	c.readers.Wait()
	c.shared.Close()
}

// run takes the workers through a phase. It calls each with every second in
// order, as soon as all workers are done with it.
func (c *crew) run(ctx context.Context, phase drive.Phase, each func(*drive.Second)) (outcome, error) {
	for _, worker := range c.workers {
		if err := worker.Order(phase); err != nil {
			return outcome{}, fmt.Errorf("a worker stopped: %w", err)
		}
	}
	out := outcome{total: drive.NewSecond(0, len(c.plan.Classes))}
	merger := newMerger(len(c.workers))
	for running := len(c.workers); running > 0; {
		var r report
		select {
		case r = <-c.reports:
		case <-ctx.Done():
			r.err = context.Cause(ctx)
		}
		if r.err != nil {
			return out, r.err
		}
		if r.Second == nil {
			running--
			out.conns, out.dialError = out.conns+r.Conns, max(out.dialError, r.DialError)
		}
		for _, second := range merger.add(r.worker, r.Second) {
			out.total.Merge(second)
			each(second)
		}
	}
	return out, nil
}
