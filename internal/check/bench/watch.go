//go:build linux

package bench

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"time"

	"github.com/regrid/regrid/internal/check/bench/drive"
	"github.com/regrid/regrid/internal/check/bench/watch"
	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/wait"
)

// The workloads that RunWatch runs.
const (
	WatchWorkload  = "watch"
	WatchAbout     = "--conns subscribers watch ten of --registers each, which change --rate times a second in all"
	PrefixWorkload = "prefix"
	PrefixAbout    = "--conns subscribers follow one prefix, under which --rate new keys appear a second"
)

// Watches reports whether the workload is one of those.
func (o *Options) Watches() bool { return o.Workload == WatchWorkload || o.Workload == PrefixWorkload }

const (
	watchedEach      = 10
	watchedRegisters = 1000
	// subscribersPerCore makes 40,000 on sixteen cores.
	subscribersPerCore, mostSubscribers = 2500, 40_000
	mostFollowers, newKeysPerSecond     = 10_000, 5
)

// WatchResult is what the watch workload has measured.
type WatchResult struct {
	Workload  string  `json:"workload"`
	Seed      uint64  `json:"seed"`
	Conns     int     `json:"conns"`
	Each      int     `json:"keys_each"`
	Registers int     `json:"registers"`
	Rate      float64 `json:"changes_per_second"`
	// Changes is from when a write was due until each of its watchers had it.
	WritesAlone Waits `json:"writes_alone"`
	Writes      Waits `json:"writes_watched"`
	Changes     Waits `json:"changes"`
	Skipped     int64 `json:"skipped"`
	// These are of the watched phase. The first two are means over a local cluster's nodes.
	NodeCores float64 `json:"node_cores"`
	NodeRSS   float64 `json:"node_rss_mb"`
	Host      Host    `json:"host"`
	Wrong     int64   `json:"wrong"`
	Example   string  `json:"example,omitempty"`
}

// watchRun holds a run of the watch workload together.
type watchRun struct {
	Options
	machine machine
	cluster *cluster
	plan    watch.Plan
	// worker is a command line that leads to watch.Main. The first of the processes writes.
	worker    []string
	processes []*watchProcess
	result    WatchResult
}

type watchProcess struct {
	cmd     *exec.Cmd
	orders  *gob.Encoder
	reports *gob.Decoder
}

// RunWatch is Run for the watch workload. It times the writes first with no one watching.
func RunWatch(ctx context.Context, o Options, worker []string, progress io.Writer) (*WatchResult, error) {
	r := &watchRun{Options: o, worker: worker}
	if err := r.prepare(); err != nil {
		return nil, err
	}
	if r.local() {
		fmt.Fprintf(progress, "starting %d nodes\n", r.Nodes)
		var err error
		if r.cluster, err = startCluster(ctx, &r.Options, r.machine); err != nil {
			return nil, err
		}
		defer r.cluster.remove()
		r.plan.Remote.Addr = r.cluster.Addrs()
	}
	defer func() {
		for _, p := range r.processes {
			_ = p.cmd.Process.Kill() // it has nothing to save
			_ = p.cmd.Wait()
		}
	}()
	if err := r.stages(ctx, progress); err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return &r.result, nil
}

func (r *watchRun) prepare() (err error) {
	if err = r.check(); err != nil {
		return err
	}
	if len(r.Rate) > 1 || len(r.Overload)+r.Callers+r.Clients > 0 || r.Search+r.faultAt() > 0 || r.Burst+r.Bulk > 0 || r.System != "regrid" {
		return errors.New("watch takes one --rate, --conns, --registers and --workers, and has no other kind of load and no fault")
	}
	if r.machine, err = surveyMachine(&r.Options); err != nil {
		return err
	}
	m, seed := r.machine, rand.Uint64N(1<<32)
	if r.Seed != nil {
		seed = *r.Seed
	}
	most, each, follows := mostSubscribers, watchedEach, r.Workload == PrefixWorkload
	if follows { // Each register is written once, and all hear of it.
		r.Rate = append(r.Rate, newKeysPerSecond)
		r.Registers = int(math.Ceil(r.Rate[0] * (r.Warmup + r.Duration).Seconds()))
		most, each = mostFollowers, r.Registers
	}
	r.Registers = cmp.Or(r.Registers, watchedRegisters)
	r.Conns = cmp.Or(r.Conns, min(subscribersPerCore*m.cores, most, m.files*r.Nodes/2))
	r.Workers = min(cmp.Or(r.Workers, max(m.workerCores-1, (r.Conns+m.files-1)/m.files)), r.Conns)
	rate := append(r.Rate, float64(r.Registers))[0]
	r.plan = watch.Plan{
		Remote: remote.Flags{Addr: r.Addr, Access: r.Access}, Prefix: r.Prefix, Seed: seed, Follows: follows,
		Registers: r.Registers, Each: min(each, r.Registers), Period: time.Duration(float64(r.Registers) / rate * float64(time.Second)),
	}
	r.result = WatchResult{Workload: r.Workload, Seed: seed, Conns: r.Conns, Each: r.plan.Each, Registers: r.Registers, Rate: rate}
	return nil
}

func (r *watchRun) stages(ctx context.Context, progress io.Writer) error {
	fmt.Fprintf(progress, "%s, seed %d: writing with no one watching\n", r.Workload, r.plan.Seed)
	if err := r.start(ctx, watch.Job{Plan: r.plan}); err != nil {
		return err
	}
	writes, _, err := r.phase(ctx, true)
	if err != nil {
		return err
	}
	r.result.WritesAlone = newWaits("writes, unwatched", &writes.Waits)

	fmt.Fprintf(progress, "subscribing on %d connections from %d workers, and writing again\n", r.Conns, r.Workers)
	var jobs []watch.Job
	for i := range r.Workers {
		jobs = append(jobs, watch.Job{Plan: r.plan, First: r.Conns * i / r.Workers, End: r.Conns * (i + 1) / r.Workers})
	}
	if err := r.start(ctx, jobs...); err != nil {
		return err
	}
	writes, heard, err := r.phase(ctx, false)
	r.result.Writes, r.result.Changes = newWaits("writes, watched", &writes.Waits), newWaits("changes heard", &heard.Waits)
	r.result.Skipped, r.result.Wrong, r.result.Example = heard.Skipped, heard.Wrong, heard.Example
	return err
}

// start returns when the new processes are ready.
func (r *watchRun) start(ctx context.Context, jobs ...watch.Job) error {
	first := len(r.processes)
	for _, job := range jobs {
		argv := r.machine.pinned(r.worker, len(r.processes), r.Workers+1, 1)
		cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
		cmd.Stderr = os.Stderr
		in, inErr := cmd.StdinPipe()
		out, outErr := cmd.StdoutPipe()
		if err := cmp.Or(inErr, outErr, cmd.Start()); err != nil {
			return fmt.Errorf("starting a worker: %w", err)
		}
		p := &watchProcess{cmd, gob.NewEncoder(in), gob.NewDecoder(out)}
		r.processes = append(r.processes, p)
		if err := p.orders.Encode(job); err != nil {
			return fmt.Errorf("starting a worker: %w", err)
		}
	}
	_, err := sumReports(r.processes[first:])
	return err
}

func (r *watchRun) phase(ctx context.Context, unwatched bool) (writes, heard watch.Report, err error) {
	start := drive.Now() + headStart
	phase := watch.Phase{Start: start, Measured: start + r.Warmup, End: start + r.Warmup + r.Duration, Unwatched: unwatched}
	for _, p := range r.processes {
		if err := p.orders.Encode(phase); err != nil {
			return writes, heard, fmt.Errorf("a worker stopped: %w", err)
		}
	}
	r.measureUse(ctx, phase)
	if writes, err = sumReports(r.processes[:1]); err == nil {
		heard, err = sumReports(r.processes[1:])
	}
	return writes, heard, err
}

func (r *watchRun) measureUse(ctx context.Context, phase watch.Phase) {
	var pids []int
	if r.cluster != nil {
		for _, node := range r.cluster.Nodes {
			pids = append(pids, node.Pid())
		}
	}
	gauges := make([]gauge, len(pids))
	sample := func(at time.Duration) (host hostTimes, cores, rss float64) {
		wait.For(ctx, at-drive.Now())
		for i, pid := range pids {
			seconds, bytes := gauges[i].read(pid)
			cores, rss = cores+seconds/r.Duration.Seconds()/float64(len(pids)), rss+bytes/megabyte/float64(len(pids))
		}
		return readHost(r.machine.cpus), cores, rss
	}
	before, _, _ := sample(phase.Measured)
	after, cores, rss := sample(phase.End)
	r.result.NodeCores, r.result.NodeRSS, r.result.Host.Steal = round(cores), round(rss), hostBetween(before, after, 0).Steal
}

func sumReports(processes []*watchProcess) (sum watch.Report, err error) {
	for _, p := range processes {
		var report watch.Report
		if err := p.reports.Decode(&report); err != nil {
			return sum, fmt.Errorf("a worker stopped: %w", err)
		}
		sum.Waits.Merge(&report.Waits)
		sum.Skipped, sum.Wrong, sum.Example = sum.Skipped+report.Skipped, sum.Wrong+report.Wrong, cmp.Or(sum.Example, report.Example)
	}
	return sum, nil
}

// WriteText writes the result for people.
func (r *WatchResult) WriteText(w io.Writer) {
	fmt.Fprintf(w, "%s, seed %d: %d connections watch %d of %d registers each, with %.0f changes a second\n", r.Workload, r.Seed, r.Conns, r.Each, r.Registers, r.Rate)
	const row = "%-18s %10v %8v %8s %8s %8s %8s\n"
	fmt.Fprintf(w, row, "", "count", "failed", "p50 ms", "p99", "p99.9", "max")
	for _, waits := range []Waits{r.WritesAlone, r.Writes, r.Changes} {
		fmt.Fprintf(w, row, waits.Class, waits.Ops, waits.Failed, waits.P50, waits.P99, waits.P999, waits.Max)
	}
	fmt.Fprintf(w, "the writers' p99 is %.2f times what it was; %d changes were skipped, and %d messages were wrong\n", r.Writes.P99/r.WritesAlone.P99, r.Skipped, r.Wrong)
	if r.NodeRSS > 0 {
		fmt.Fprintf(w, "each node used %.2f cores and %.0f MB\n", r.NodeCores, r.NodeRSS)
	}
	r.Host.writeText(w)
}

// Err says why the run does not count as passed, or is nil.
func (r *WatchResult) Err() error {
	if r.Wrong > 0 {
		return fmt.Errorf("%d wrong messages, such as: %s", r.Wrong, r.Example)
	}
	return nil
}
