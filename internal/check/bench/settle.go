//go:build linux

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
	"github.com/regrid/regrid/internal/routing"
)

const (
	// fullCores is the machine that carries a whole workload beside its cluster.
	fullCores = 30
	// The peak on such a machine gives each core of three surviving nodes the load that it has among ten.
	localPeakRate, localPeakRegisters, localPeakConns = 450_000, 6_000_000, 40_000
	// workerRate is the unpipelined load that keeps a worker's core well short of full.
	workerRate = 25_000
	// quickAckRate is the most that it can send without drive.Config.QuickAcks, and keep its lag short.
	quickAckRate = 45_000
	// A pipelined run needs fewer workers, and batches better with few.
	pipelinedRate, callersPerWorker = 250_000, 256
	// pipelinedGather lets a batch form, as it would in a busy client. Without a
	// pipeline, leastGather only spares the waking.
	pipelinedGather, leastGather = 250 * time.Microsecond, 100 * time.Microsecond
	defaultTimeout               = 10 * time.Second
	// Under --overload, clients wait this long for each of so many attempts, and no pipeline holds them back.
	overloadImpatience, overloadAttempts, overloadPipeline = 100 * time.Millisecond, 3, 1 << 16
	// valkeyBarrier makes a majority of five with the primary.
	valkeyBarrier = 2
)

// settle fills in what the user left to the workload and the machine, and
// returns the workers' orders, except for the addresses.
func (o *Options) settle(m machine) (drive.Config, error) {
	w, err := work.Lookup(o.Workload)
	if err != nil {
		return drive.Config{}, err
	}
	if o.local() && o.Workload == work.Peak {
		w.Rate, w.Registers, w.Conns = localPeakRate, localPeakRegisters, localPeakConns
	}
	if o.local() && w.Rate > 0 {
		w = shrink(w, min(float64(m.cores)/fullCores, 1), m.files*o.Nodes)
	}
	if err := cmp.Or(o.settleLoad(&w), o.checkPart()); err != nil {
		return drive.Config{}, err
	}
	c := drive.Config{
		Work: o.workOptions(w), ToOwner: o.Route != "fixed", NoDetours: o.Route == "direct", IDs: o.IDs, Clients: o.Clients, Batch: o.Batch,
		Conns: cmp.Or(o.Conns, w.Conns), Pipeline: cmp.Or(o.Pipeline, w.Pipeline), ConnUses: w.ConnUses, Gather: leastGather,
		Silence: cmp.Or(o.Silence, routing.Silence), Impatience: o.Impatient, HangUp: o.HangUp,
		Timeout: cmp.Or(o.Timeout, overloadAttempts*o.Impatient, defaultTimeout), BulkTimeout: cmp.Or(o.Timeout, defaultTimeout),
	}
	if c.Pipeline > 1 && o.Clients == 0 {
		c.Gather = pipelinedGather
	}
	c.Gather = *cmp.Or(o.Gather, &c.Gather)
	c.Workers = cmp.Or(o.Workers, o.workersFor(c, m))
	needed := c.Pipeline == 1 && len(o.Rate) > 0 && slices.Max(o.Rate) > quickAckRate*float64(c.Workers)
	if *cmp.Or(o.QuickAcks, &needed) {
		err := drive.CheckQuickAcks()
		if err != nil && o.QuickAcks != nil {
			return c, fmt.Errorf("--quick-acks needs Linux 6.15: %w", err)
		}
		c.QuickAcks = err == nil
	}
	if o.Clients > 0 {
		c.NoDatagrams = o.Transport == tcp
		c.Workers = min(c.Workers, o.Clients)
		c.Threads = m.workerCores / c.Workers
	}
	if o.Impatient > 0 || o.System != "regrid" {
		c.Silence = time.Hour // These clients do not hedge.
	}
	if o.System != "regrid" {
		c.ToOwner, c.IDs = false, drive.IDsNone
	}
	if o.System == "valkey" {
		c.Barrier, c.Sharded = valkeyBarrier, true
	}
	return c, nil
}

// settleLoad chooses between an open and a closed loop, and fits the workload's connections to that.
func (o *Options) settleLoad(w *work.Workload) error {
	bulk, _ := work.Lookup("spread")
	if len(o.Overload) > 0 {
		o.Callers, o.Impatient = cmp.Or(o.Callers, w.Callers, bulk.Callers), cmp.Or(o.Impatient, overloadImpatience)
		if w.Pipeline > 1 {
			w.Pipeline = overloadPipeline
		}
	}
	if o.Clients > 0 {
		// These only preload and read back.
		w.Conns, w.Pipeline, w.ConnUses = bulk.Conns, bulk.Pipeline, 0
	}
	if len(o.Rate) == 0 && o.Callers == 0 {
		o.Callers = w.Callers
		if w.Rate > 0 {
			o.Rate = []float64{w.Rate}
		}
	}
	switch {
	case o.Search > 0 && len(o.Rate) != 1:
		return errors.New("--search needs one --rate to start from")
	case (o.Burst != 0 || o.Bulk != 0) && len(o.Rate) == 0:
		return errors.New("--burst and --bulk need a --rate")
	}
	return nil
}

// shrink sizes a workload to a machine that also runs the cluster.
func shrink(w work.Workload, scale float64, files int) work.Workload {
	if scale < 1 {
		// A node's rounds cost about the same however few operations they carry,
		// so the smaller a machine is, the less of its share it gets.
		w.Rate = math.Round(w.Rate * scale * math.Sqrt(scale))
	}
	if w.Conns > 1000 {
		w.Registers = int(float64(w.Registers) * scale)
		w.Conns = min(int(float64(w.Conns)*scale), files)
	}
	return w
}

func (o *Options) workOptions(w work.Workload) work.Options {
	fresh := rand.Uint64N(1 << 32)
	var largeShare float64
	if o.Bulk != 0 {
		largeShare = o.Bulk * megabyte / float64(o.ValueSize) / o.Rate[0]
	}
	return work.Options{
		KeySize: o.KeySize, SmallSize: o.SmallSize, MoveEvery: o.MoveEvery, LargeShare: largeShare,
		Name: o.Workload, Registers: cmp.Or(o.Registers, w.Registers), HotShare: *cmp.Or(o.HotShare, &w.HotShare), Writes: *cmp.Or(o.Writes, &w.Writes),
		ValueSize: o.ValueSize, Prefix: o.Prefix, Seed: *cmp.Or(o.Seed, &fresh),
		Shared: o.Shared, Part: o.Part, Hot: o.Hot, Absent: o.NoPreload, Redis: o.System == "valkey",
	}
}

func (o *Options) workersFor(c drive.Config, m machine) int {
	wanted, files := m.workerCores, c.Conns
	switch {
	case o.Clients > 0:
		files += o.Clients * max(o.Nodes, len(o.Addr))
	case len(o.Overload) > 0 || o.Search > 0 || c.ConnUses > 0:
	case o.Callers > 0 && c.Pipeline > 1:
		wanted = (o.Callers + callersPerWorker - 1) / callersPerWorker
	case o.Callers > 0:
		wanted = o.Callers
	case c.Pipeline > 1:
		wanted = int(math.Ceil(slices.Max(o.Rate) * max(o.Burst, 1) / pipelinedRate))
	default:
		wanted = int(math.Ceil(slices.Max(o.Rate) * max(o.Burst, 1) / workerRate))
	}
	return max(min(wanted, m.workerCores, c.Conns), (files+m.files-1)/m.files, 1)
}
