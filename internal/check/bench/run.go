//go:build linux

package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/check/bench/drive"
	"github.com/regrid/regrid/internal/check/bench/work"
	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/wait"
)

var errLate = errors.New("this part's preloading has outlasted --start-at")

// runner holds one run together.
type runner struct {
	Options
	config   drive.Config
	plan     *work.Plan
	machine  machine
	progress io.Writer
	// cluster is nil with --addr.
	cluster *cluster
	crew    *crew
	result  *Result
	// seconds are kept for --record.
	seconds []*drive.Second
}

// Run carries out a benchmark, and tells progress how it goes. The command line
// worker must lead to drive.Main. Wrong answers are not an error here: see
// Result.Err.
func Run(ctx context.Context, o Options, worker []string, progress io.Writer) (*Result, error) {
	r := &runner{Options: o, progress: progress}
	m, err := r.prepare()
	if err != nil {
		return nil, err
	}
	if r.local() {
		fmt.Fprintf(progress, "starting %d nodes\n", r.Nodes)
		if r.cluster, err = startCluster(ctx, &r.Options, m); err != nil {
			return nil, err
		}
		defer r.cluster.remove()
		r.config.Remote = remote.Flags{Addr: r.cluster.Addrs(), Access: r.Access}
	}
	if len(m.workerCPUs) > 0 {
		// The coordinator would otherwise interrupt the nodes.
		if err := pinSelf(ctx, m.workerCPUs); err != nil {
			return nil, err
		}
	}
	err = r.runWith(ctx, func(i int) []string { return m.pinned(worker, i, r.config.Workers, max(r.config.Threads, 1)) })
	if r.cluster != nil {
		err = errors.Join(err, r.cluster.crashes())
	}
	return r.result, err
}

func (r *runner) prepare() (m machine, err error) {
	if err = r.check(); err != nil {
		return m, err
	}
	if m, err = surveyMachine(&r.Options); err != nil {
		return m, err
	}
	if r.config, err = r.settle(m); err != nil {
		return m, err
	}
	r.machine = m
	r.config.Remote = remote.Flags{Addr: r.Addr, Access: r.Access}
	r.plan, err = work.NewPlan(r.config.Work)
	return m, err
}

// runWith starts the workers, and takes them through the stages.
func (r *runner) runWith(ctx context.Context, worker func(i int) []string) error {
	target, err := r.config.Remote.Target()
	if err != nil {
		return err
	}
	if r.config.ToOwner {
		var table *routing.Table
		if target.Addrs, table, err = discover(ctx, target); err != nil {
			return err
		}
		r.config.Remote.Addr, r.config.Routes = target.Addrs, *table
		if r.config.Apart, err = slotsOwnedBy(r.Apart, table); err != nil {
			return err
		}
	}
	if err := r.chooseTransport(ctx, target); err != nil {
		return err
	}
	if r.config.Sharded {
		r.config.Routes = shardRoutes(target.Addrs)
	}
	if r.crew, err = startCrew(worker, r.config, r.plan); err != nil {
		return err
	}
	defer r.crew.stop()
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if r.config.Sharded {
		for _, addr := range target.Addrs {
			background.Go(func() { promptReplicas(ctx, target, addr) })
		}
	}
	if r.Record != "" {
		return r.recordedStages(ctx)
	}
	return r.stages(ctx)
}

// recordedStages makes the file first, so that a bad path costs no run. It stays empty unless all stages end.
func (r *runner) recordedStages(ctx context.Context) error {
	file, err := os.Create(r.Record)
	if err != nil {
		return err
	}
	if err := r.stages(ctx); err != nil {
		return errors.Join(err, file.Close())
	}
	return (&record{r.StartAt, r.result, r.seconds}).write(file)
}

func (r *runner) stages(ctx context.Context) error {
	if err := r.connect(ctx); err != nil {
		return err
	}
	preload, err := r.preload(ctx)
	if err != nil || preload.Wrong > 0 {
		return err
	}
	if failed := preload.All().Failed; failed > 0 {
		return fmt.Errorf("%d registers could not be preloaded: %s", failed, describeErrors(preload.Errors, preload.Texts))
	}
	if late := time.Since(time.Unix(r.StartAt, 0)); late > 0 && r.Part.Of > 0 {
		return fmt.Errorf("%w, by %v", errLate, late.Round(time.Millisecond))
	}
	if r.StartAt > 0 && !wait.For(ctx, time.Until(time.Unix(r.StartAt, 0))) {
		return context.Cause(ctx)
	}
	if err := r.loads(ctx); err != nil {
		return err
	}
	audit, err := r.bulk(ctx, drive.Audit, "read back")
	if err == nil {
		r.result.ReadBack, r.result.Unread = audit.All().Answered(), audit.All().Failed-audit.Wrong
	}
	if r.result.Unread > 0 {
		r.result.UnreadAfter = describeErrors(audit.Errors, audit.Texts)
	}
	return err
}

func (r *runner) connect(ctx context.Context) error {
	c := r.config
	fmt.Fprintf(r.progress, "%s, seed %d: starting %d clients of %d nodes in %d workers\n", r.Workload, c.Work.Seed, c.Simulated(), len(c.Remote.Addr), c.Workers)
	out, err := r.crew.run(ctx, drive.Phase{Stage: drive.Connect}, nil)
	switch {
	case err != nil:
		return err
	case out.conns == 0:
		return errors.New("cannot connect: " + out.dialError)
	case out.conns < c.Conns && c.Datagrams == 0:
		fmt.Fprintf(r.progress, "warning: only %d connections are open: %s\n", out.conns, out.dialError)
	}
	r.result = &Result{
		System: r.System, Transport: r.Transport, Workload: c.Work, Nodes: len(c.Remote.Addr), CoresPerNode: r.CoresPerNode, Conns: out.conns, Simulated: max(c.Simulated(), c.Workers),
		Pipeline: c.Pipeline, Route: r.Route, IDs: c.IDs, TLS: r.Creds != "" || r.CA != "", Workers: c.Workers, Clients: c.Clients, Batch: c.Batch, QuickAcks: c.QuickAcks,
	}
	if c.Sharded && len(c.Remote.Addr) > 1 {
		r.result.System = fmt.Sprintf("%s in %d shards", r.System, len(c.Remote.Addr))
	}
	if !c.ToOwner && !c.Sharded {
		r.result.Route = "fixed"
	}
	return nil
}

// preload resets the registers. Its writes have no ids, which would leave a receipt
// in each, so a try that was given up on may take effect after its retry and make a
// right answer look wrong. A pass that left a try open is therefore run again.
func (r *runner) preload(ctx context.Context) (*drive.Second, error) {
	const maxPasses = 3
	for pass := 1; ; pass++ {
		total, err := r.bulk(ctx, drive.Preload, "preloaded")
		if err != nil || total.OpenResets == 0 || total.All().Failed > 0 || pass == maxPasses {
			return total, err
		}
		fmt.Fprintf(r.progress, "preloading again, after %s\n", describeErrors(total.Errors, total.Texts))
	}
}

// bulk goes once over the registers. It stops early if the cluster serves nothing.
func (r *runner) bulk(ctx context.Context, stage drive.Stage, verb string) (*drive.Second, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var done int64
	out, err := r.crew.run(ctx, drive.Phase{Stage: stage, Start: drive.Now()}, func(s *drive.Second) {
		all := s.All()
		if all.Answered() == 0 && all.Failed > s.Wrong {
			cancel(fmt.Errorf("registers could not be %s: %s", verb, describeErrors(s.Errors, s.Texts)))
		}
		done += all.Answered()
		fmt.Fprintf(r.progress, "%s %d registers\n", verb, done)
	})
	if out.total != nil {
		r.result.count(out.total)
	}
	return out.total, err
}

func (r *runner) loads(ctx context.Context) error {
	if len(r.Overload) > 0 {
		return r.overload(ctx)
	}
	if r.Search > 0 {
		var err error
		r.result.HighestRate, err = search(r.Rate[0], func(rate float64) (bool, error) {
			step, err := r.load(ctx, r.phase(rate))
			return err == nil && step.All.P99.within(r.Search), err
		})
		r.result.SearchLimit = millis(r.Search)
		return err
	}
	if r.Callers > 0 {
		r.Rate = []float64{0}
	}
	for _, rate := range r.Rate {
		if _, err := r.load(ctx, r.phase(rate)); err != nil {
			return err
		}
	}
	return nil
}
