//go:build linux

// Package bench is the load generator's coordinator. It starts the workers of
// package drive, and a local cluster if none is named, takes them through a run,
// and reports what they measured.
package bench

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/check/bench/drive"
	"github.com/regrid/regrid/internal/check/bench/work"
	"github.com/regrid/regrid/internal/remote"
)

const (
	maxRate    = 1e9
	maxConns   = 1_000_000
	maxWorkers = 256
	// fullCores is the machine that carries a whole workload beside its cluster.
	fullCores = 30
	// workerRate is the unpipelined load that keeps a worker's core well short of full.
	workerRate = 25_000
	// A pipelined run needs few workers, and batches better with few.
	pipelinedWorkers, callersPerWorker = 6, 256
	// pipelinedGather lets a batch form, as it would in a busy client.
	pipelinedGather = 250 * time.Microsecond
	// valkeyBarrier makes a majority of five with the primary.
	valkeyBarrier = 2
)

// Options are the command's flags. A zero or nil one takes the workload's value.
type Options struct {
	Workload string `arg:"" optional:"" default:"rush" help:"What to send; see the list above."`

	Rate     []float64     `group:"Load" help:"Operations a second, in an open loop. Several are run in turn." placeholder:"N"`
	Callers  int           `group:"Load" help:"Run a closed loop of this many callers instead."`
	Search   time.Duration `group:"Load" help:"Starting at --rate, find the highest rate whose p99 is within this." placeholder:"10ms"`
	Duration time.Duration `group:"Load" default:"10s" help:"Measured time at each rate, in whole seconds."`
	Warmup   time.Duration `group:"Load" default:"2s" help:"Unmeasured time before that, in whole seconds."`
	StartAt  int64         `group:"Load" help:"Unix time at which to start the load, to align several machines." placeholder:"SECONDS"`

	Registers int      `group:"Keys" help:"Number of registers."`
	HotShare  float64  `group:"Keys" default:"0.6667" help:"Share of a rush that goes to its ten hot registers."`
	Writes    *float64 `group:"Keys" help:"Share of operations that write." placeholder:"SHARE"`
	ValueSize int      `group:"Keys" default:"65536" help:"Bytes in a large value."`
	Prefix    string   `group:"Keys" default:"bench" help:"Start of every key. Keys under it are overwritten."`
	Shared    bool     `group:"Keys" help:"Other generators use the same keys at the same time."`
	NoPreload bool     `group:"Keys" help:"Start from new, absent registers."`
	Seed      *uint64  `group:"Keys" help:"Seed of the traffic. Default: a fresh one." placeholder:"N"`

	Addr          []string `env:"-" group:"Connections" help:"Client addresses of nodes. Default: start a local cluster." placeholder:"ADDR"`
	remote.Access `group:"Connections"`

	System   string         `group:"Connections" default:"regrid" enum:"regrid,valkey,etcd" help:"What answers at --addr: ${enum}."`
	Conns    int            `group:"Connections" help:"Connections in all, divided evenly among the nodes."`
	Pipeline int            `group:"Connections" help:"Most operations in flight on a connection."`
	Route    string         `group:"Connections" default:"owner" enum:"owner,fixed" help:"Send to each key's owner, or from clients fixed to one node each: ${enum}."`
	IDs      string         `group:"Connections" name:"ids" default:"acks" enum:"acks,lane,uuid,none" help:"Ids of writes: ${enum}."`
	Gather   *time.Duration `group:"Connections" help:"Time for a batch to form in an open loop. Default: 250us if pipelined." placeholder:"TIME"`
	Silence  time.Duration  `group:"Connections" default:"200ms" help:"Retry elsewhere once a node has been silent for this long."`
	Timeout  time.Duration  `group:"Connections" default:"10s" help:"Give an operation up this long after it was due."`
	Workers  int            `group:"Connections" help:"Worker processes. Default: as many as the load needs and the cores allow."`

	Nodes        int           `group:"Local cluster" default:"5" help:"Node processes."`
	CoresPerNode int           `group:"Local cluster" help:"Pin each node to this many cores, and the generator to the rest. Default: two thirds of the cores, if that makes two each."`
	NoPin        bool          `group:"Local cluster" help:"Let the nodes and the generator share all cores."`
	Dir          string        `group:"Local cluster" help:"Where to make the temporary directory. It should be on a real disk." placeholder:"DIR"`
	Port         int           `group:"Local cluster" help:"First client port. Default: free ones."`
	ServeFlag    []string      `group:"Local cluster" sep:"none" help:"A flag for 'regrid serve'. May be repeated." placeholder:"FLAG"`
	KillAt       time.Duration `group:"Local cluster" help:"Kill the busiest node this long after the warm-up starts." placeholder:"TIME"`
	FreezeAt     time.Duration `group:"Local cluster" help:"Freeze it instead." placeholder:"TIME"`
	DownFor      time.Duration `group:"Local cluster" default:"3s" help:"Bring it back after this long."`
	Victims      int           `group:"Local cluster" default:"1" help:"Number of nodes to kill or freeze."`

	JSON  bool     `name:"json" help:"Print the result as JSON."`
	Apart []string `help:"Report apart the slots that these hosts or addresses own at the start, to see what their failure costs." placeholder:"HOST"`
	PIDs  []int    `name:"pids" help:"Server processes on this machine whose CPU and memory to report, with --addr." placeholder:"PID"`
}

func (o *Options) local() bool { return len(o.Addr) == 0 }

func (o *Options) faultAt() time.Duration { return max(o.KillAt, o.FreezeAt) }

func (o *Options) check() error {
	counts := []int{o.Callers, o.Registers, o.Conns, o.Pipeline, o.Workers, o.CoresPerNode}
	switch {
	case slices.Min(counts) < 0 || min(o.Search, o.Warmup, o.KillAt, o.FreezeAt, o.DownFor) < 0:
		return errors.New("counts and times must not be negative")
	case slices.ContainsFunc(o.Rate, func(r float64) bool { return !(r >= 1 && r <= maxRate) }):
		return fmt.Errorf("--rate must be from 1 to %.0f", maxRate)
	case o.Conns > maxConns || o.Callers > maxConns || o.Workers > maxWorkers:
		return fmt.Errorf("at most %d connections or callers, and %d workers", maxConns, maxWorkers)
	case o.Callers > 0 && (len(o.Rate) > 0 || o.Search > 0):
		return errors.New("--callers runs a closed loop, which has no --rate or --search")
	case o.Duration < time.Second || o.Duration%time.Second != 0 || o.Warmup%time.Second != 0:
		return errors.New("--duration and --warmup must be whole seconds, and --duration at least one")
	case o.Silence <= 0 || o.Timeout <= 0:
		return errors.New("--silence and --timeout must be positive")
	}
	return o.checkCluster()
}

func (o *Options) checkCluster() error {
	switch {
	case !o.local() && (o.faultAt() > 0 || o.CoresPerNode > 0 || len(o.ServeFlag) > 0):
		return errors.New("--kill-at, --freeze-at, --cores-per-node and --serve-flag are for a local cluster, not for --addr")
	case len(o.Apart) > 0 && (o.Route != "owner" || o.System != "regrid"):
		return errors.New("--apart needs --route owner, and regrid")
	case o.local() && o.System != "regrid":
		return errors.New("--system " + o.System + " needs --addr")
	case o.NoPin && o.CoresPerNode > 0:
		return errors.New("choose one of --no-pin and --cores-per-node")
	case o.KillAt > 0 && o.FreezeAt > 0:
		return errors.New("choose one of --kill-at and --freeze-at")
	case o.faultAt() > 0 && o.faultAt()+o.DownFor > o.Warmup+o.Duration:
		return errors.New("the node must be back before the run ends: raise --duration or lower --down-for")
	case o.Victims < 1 || o.Victims > o.Nodes:
		return errors.New("--victims must be from 1 to --nodes")
	}
	return nil
}

// settle fills in what the user left to the workload and the machine, and
// returns the workers' orders, except for the addresses.
func (o *Options) settle(m machine) (drive.Config, error) {
	w, _ := work.Lookup(o.Workload) // NewPlan reports an unknown name.
	if o.local() && w.Rate > 0 {
		w = shrink(w, min(float64(m.cores)/fullCores, 1), m.files*o.Nodes)
	}
	if len(o.Rate) == 0 && o.Callers == 0 {
		o.Callers = w.Callers
		if w.Rate > 0 {
			o.Rate = []float64{w.Rate}
		}
	}
	if o.Search > 0 && len(o.Rate) != 1 {
		return drive.Config{}, errors.New("--search needs one --rate to start from")
	}
	c := drive.Config{
		Work: o.workOptions(w), ToOwner: o.Route == "owner", IDs: o.IDs, Silence: o.Silence, Timeout: o.Timeout,
		Conns: cmp.Or(o.Conns, w.Conns), Pipeline: cmp.Or(o.Pipeline, w.Pipeline), ConnUses: w.ConnUses,
	}
	if c.Pipeline == 1 {
		c.Lanes = c.Conns
	} else {
		c.Gather = pipelinedGather
	}
	c.Gather = *cmp.Or(o.Gather, &c.Gather)
	c.Workers = cmp.Or(o.Workers, o.workersFor(c, m))
	if o.System != "regrid" {
		c.ToOwner, c.IDs = false, drive.IDsNone
	}
	if o.System == "valkey" {
		c.Barrier = valkeyBarrier
	}
	return c, nil
}

// shrink sizes a workload to a machine that also runs the cluster.
func shrink(w work.Workload, scale float64, files int) work.Workload {
	if scale < 1 {
		// A node's rounds cost about the same however few operations they carry,
		// so a small machine gets less than its share.
		w.Rate = math.Round(w.Rate * scale / 2)
	}
	if w.Conns > 1000 {
		w.Registers = int(float64(w.Registers) * scale)
		w.Conns = min(int(float64(w.Conns)*scale), files)
	}
	return w
}

func (o *Options) workOptions(w work.Workload) work.Options {
	fresh := rand.Uint64N(1 << 32)
	return work.Options{
		Name: o.Workload, Registers: cmp.Or(o.Registers, w.Registers), HotShare: o.HotShare, Writes: *cmp.Or(o.Writes, &w.Writes),
		ValueSize: o.ValueSize, Prefix: o.Prefix, Seed: *cmp.Or(o.Seed, &fresh),
		Shared: o.Shared, Absent: o.NoPreload, Redis: o.System == "valkey",
	}
}

func (o *Options) workersFor(c drive.Config, m machine) int {
	wanted := m.workerCores
	switch {
	case o.Callers > 0 && c.Pipeline > 1:
		wanted = min(pipelinedWorkers, o.Callers/callersPerWorker)
	case o.Callers > 0:
		wanted = o.Callers
	case c.Pipeline > 1:
		wanted = pipelinedWorkers
	case o.Search == 0 && c.ConnUses == 0 && len(o.Rate) > 0:
		wanted = int(math.Ceil(slices.Max(o.Rate) / workerRate))
	}
	return max(min(wanted, m.workerCores, c.Conns), (c.Conns+m.files-1)/m.files, 1)
}
