//go:build linux

// Package bench is the load generator's coordinator. It starts the workers of
// package drive, and a local cluster if none is named, takes them through a run,
// and reports what they measured.
package bench

import (
	"cmp"
	"errors"
	"fmt"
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
)

// Options are the command's flags. A zero or nil one takes the workload's value.
type Options struct {
	Workload string `arg:"" optional:"" default:"rush" help:"What to send; see the list above."`

	Rate       []float64     `group:"Load" help:"Operations a second, in an open loop. Several are run in turn." placeholder:"N"`
	Callers    int           `group:"Load" help:"Run a closed loop of this many callers instead."`
	Search     time.Duration `group:"Load" help:"Starting at --rate, find the highest rate whose p99 is within this." placeholder:"10ms"`
	Overload   []float64     `group:"Load" help:"Find the peak with a closed loop, then offer these multiples of it from impatient clients." placeholder:"2,5"`
	Burst      float64       `group:"Load" help:"Multiply the rate by this for --burst-for, at the end of each --burst-every." placeholder:"FACTOR"`
	BurstFor   time.Duration `group:"Load" default:"100ms" help:"Length of a burst."`
	BurstEvery time.Duration `group:"Load" default:"1s" help:"Time from one burst to the next."`
	Bulk       float64       `group:"Load" help:"Add rewrites of large values, at this many MB a second of the first --rate." placeholder:"MB"`
	Duration   time.Duration `group:"Load" help:"Measured time at each rate, in whole seconds. Default: 10s, or 30s for the peak." placeholder:"TIME"`
	Warmup     time.Duration `group:"Load" default:"2s" help:"Unmeasured time before that, in whole seconds."`

	StartAt int64     `group:"Several machines" help:"Unix time at which to start the load." placeholder:"SECONDS"`
	Part    work.Part `group:"Several machines" help:"Send this part of --rate, to this part of the registers. Each register, hot or not, belongs to one part." placeholder:"2/5"`
	Record  string    `group:"Several machines" help:"Write the part's tallies to this file." placeholder:"FILE"`
	Merge   []string  `group:"Several machines" help:"Send nothing, and report the records of all parts as one load." placeholder:"FILE"`

	Registers int           `group:"Keys" help:"Number of registers."`
	Hot       int           `group:"Keys" help:"Number of hot counters in a rush. Default: 10."`
	HotShare  *float64      `group:"Keys" help:"Share of the load that goes to hot registers. Default: two thirds of a rush, and up to a third of the peak." placeholder:"SHARE"`
	Writes    *float64      `group:"Keys" help:"Share of operations that write." placeholder:"SHARE"`
	ValueSize int           `group:"Keys" default:"65536" help:"Bytes in a large value."`
	SmallSize work.Sizes    `group:"Keys" help:"Bytes in a small value. Default: 8." placeholder:"8-1024"`
	KeySize   work.Sizes    `group:"Keys" help:"Bytes in a key, which is at least --prefix and 7 more. Default: about 16." placeholder:"8-200"`
	MoveEvery time.Duration `group:"Keys" default:"2s" help:"How long the hot registers of 'moving' stay hot."`
	Prefix    string        `group:"Keys" default:"bench" help:"Start of every key. Keys under it are overwritten."`
	Shared    bool          `group:"Keys" help:"Other generators use the same keys at the same time."`
	NoPreload bool          `group:"Keys" help:"Start from new, absent registers."`
	Seed      *uint64       `group:"Keys" help:"Seed of the traffic. Default: a fresh one." placeholder:"N"`

	Addr          []string `env:"-" group:"Connections" help:"Client addresses of nodes. Default: start a local cluster." placeholder:"ADDR"`
	remote.Access `group:"Connections"`

	System    string         `group:"Connections" default:"regrid" enum:"regrid,valkey,etcd" help:"What answers at --addr: ${enum}."`
	Transport string         `group:"Connections" default:"" enum:",udp,tcp" help:"How lone calls travel: udp or tcp. Default: as the Go client's, by udp if they fit a packet and the nodes answer." placeholder:"udp|tcp"`
	Conns     int            `group:"Connections" help:"Connections in all. A simulated client has one to each node. By udp it has one socket instead, and this counts the clients. Default then: one for each 7.5 calls a second."`
	Pipeline  int            `group:"Connections" help:"Most operations in flight on a connection."`
	Route     string         `group:"Connections" default:"owner" enum:"owner,direct,fixed" help:"owner: to each key's owner, or round one that is behind or hot, as the Go client does. direct: never round it. fixed: to the nodes in turn, whatever the key."`
	IDs       string         `group:"Connections" name:"ids" default:"acks" enum:"acks,lane,uuid,none" help:"Ids of writes: ${enum}."`
	Gather    *time.Duration `group:"Connections" help:"Least time between a worker's turns in an open loop. Default: 100us, or 250us if pipelined." placeholder:"TIME"`
	QuickAcks *bool          `group:"Connections" negatable:"" help:"Acknowledge replies as they arrive. On loopback that moves work from the generator to the nodes. Default: only if the workers need it."`
	Silence   time.Duration  `group:"Connections" help:"Hedge once a node has been silent for this long. Default: as the Go client." placeholder:"TIME"`
	Timeout   time.Duration  `group:"Connections" help:"Give an operation up this long after it was due. Default: 10s, or three times --impatient." placeholder:"TIME"`
	Impatient time.Duration  `group:"Connections" help:"Repeat a command, with its id and with no budget, once it is unanswered for this long." placeholder:"TIME"`
	HangUp    bool           `group:"Connections" help:"Impatient clients also close the connection."`
	Clients   int            `group:"Connections" help:"Send the load through this many Go clients. One client is one process."`
	Batch     int            `group:"Connections" help:"Give the Go clients up to this many operations in one call."`
	Workers   int            `group:"Connections" help:"Worker processes. Default: as many as the load needs and the cores allow."`

	Nodes        int             `group:"Local cluster" default:"5" help:"Node processes."`
	Replicas     int             `group:"Local cluster" help:"Copies of each register. Default: as 'regrid init'."`
	Zones        int             `group:"Local cluster" help:"Deal the nodes into this many zones. Default: none, or three for the peak."`
	CoresPerNode int             `group:"Local cluster" help:"Pin each node to this many cores, and the generator to the rest. Default: two thirds of the cores, if that makes two each."`
	NoPin        bool            `group:"Local cluster" help:"Let the nodes and the generator share all cores."`
	Dir          string          `group:"Local cluster" help:"Where to make the temporary directory. It should be on a real disk." placeholder:"DIR"`
	Port         int             `group:"Local cluster" help:"First client port. Default: free ones."`
	Binary       string          `group:"Local cluster" type:"existingfile" help:"Run the nodes from this build of regrid, to compare builds. Default: this one." placeholder:"FILE"`
	ServeFlag    []string        `group:"Local cluster" sep:"none" help:"A flag for 'regrid serve'. May be repeated." placeholder:"FLAG"`
	KillAt       time.Duration   `group:"Local cluster" help:"Kill the busiest node, or zone, this long after the warm-up starts." placeholder:"TIME"`
	FreezeAt     time.Duration   `group:"Local cluster" help:"Freeze it instead. The peak does so unasked, after a quarter of the measured time." placeholder:"TIME"`
	DownFor      *time.Duration  `group:"Local cluster" help:"Bring it back after this long. Default: 3s, or a third of the peak's measured time." placeholder:"TIME"`
	Victims      int             `group:"Local cluster" help:"Kill or freeze this many nodes, whatever their zones."`
	NoCreds      bool            `group:"Local cluster" help:"Run the peak without TLS and passwords. Unless --creds is given, it makes throw-away ones."`
	NoFault      bool            `group:"Local cluster" help:"Run the peak with every node up."`
	Where        []time.Duration `group:"Local cluster" help:"Report where each node's time goes between these times, in whole seconds after the warm-up starts." placeholder:"TIME"`

	JSON  bool     `name:"json" help:"Print the result as JSON."`
	Apart []string `help:"Report apart the slots that these hosts or addresses own at the start, to see what their failure costs." placeholder:"HOST"`
	PIDs  []int    `name:"pids" help:"Server processes on this machine whose CPU and memory to report, with --addr." placeholder:"PID"`
}

func (o *Options) local() bool { return len(o.Addr) == 0 }

func (o *Options) faultAt() time.Duration { return max(o.KillAt, o.FreezeAt) }

// fillTimes sets the defaults of a run's length and its fault, which differ for the peak.
func (o *Options) fillTimes() {
	const peakZones = 3
	duration, downFor := 10*time.Second, 3*time.Second
	if o.Workload == work.Peak {
		duration = cmp.Or(o.Duration, worstSeconds*time.Second)
		downFor = duration / 3
	}
	o.Duration, o.DownFor = cmp.Or(o.Duration, duration), cmp.Or(o.DownFor, &downFor)
	if o.Workload != work.Peak || !o.local() {
		return
	}
	o.Zones = cmp.Or(o.Zones, min(peakZones, o.Nodes))
	survives := o.Zones >= peakZones && o.Replicas != 1
	if survives && !o.NoFault && o.faultAt() == 0 && len(o.Overload) == 0 {
		o.FreezeAt = o.Warmup + duration/4
	}
}

// check also fills in the defaults that it needs.
func (o *Options) check() error {
	o.fillTimes()
	counts := []int{o.Callers, o.Registers, o.Conns, o.Pipeline, o.Workers, o.CoresPerNode, o.Clients, o.Batch, o.Replicas, o.Zones, o.Victims}
	switch {
	case slices.Min(counts) < 0 || min(o.Search, o.Warmup, o.KillAt, o.FreezeAt, *o.DownFor, o.Silence, o.Timeout, o.Impatient) < 0:
		return errors.New("counts and times must not be negative")
	case slices.ContainsFunc(o.Rate, func(r float64) bool { return !(r >= 1 && r <= maxRate) }):
		return fmt.Errorf("--rate must be from 1 to %.0f", maxRate)
	case o.Conns > maxConns || o.Callers > maxConns || o.Clients > maxConns || o.Workers > maxWorkers:
		return fmt.Errorf("at most %d connections, callers or clients, and %d workers", maxConns, maxWorkers)
	case o.Callers > 0 && (len(o.Rate) > 0 || o.Search > 0):
		return errors.New("--callers runs a closed loop, which has no --rate or --search")
	case o.Duration < time.Second || o.Duration%time.Second != 0 || o.Warmup%time.Second != 0:
		return errors.New("--duration and --warmup must be whole seconds, and --duration at least one")
	}
	return cmp.Or(o.checkShape(), o.checkCluster(), o.checkWhere())
}

func (o *Options) checkWhere() error {
	earliest := time.Duration(0)
	for _, at := range o.Where {
		if at < earliest || at > o.Warmup+o.Duration || at%time.Second != 0 {
			return errors.New("--where takes whole seconds that rise, and lie within the run")
		}
		earliest = at + time.Second
	}
	if len(o.Where) > 0 && !o.local() {
		return errors.New("--where is for a local cluster")
	}
	return nil
}

// checkPart follows settleLoad, which may supply the rate.
func (o *Options) checkPart() error {
	switch {
	case o.Part.Of == 0 && o.Record != "":
		return errors.New("--record needs --part")
	case o.Part.Of > 0 && (o.local() || o.StartAt <= 0 || len(o.Rate) != 1 || o.Search > 0 || o.Shared):
		return errors.New("--part needs --addr, --start-at and one --rate, and has no --search or --shared")
	}
	return nil
}

// checkShape checks the flags that vary the load, and the kind of client.
func (o *Options) checkShape() error {
	const maxFactor = 1000
	isBad := func(factor float64) bool { return !(factor >= 1 && factor <= maxFactor) }
	impatient := o.Impatient > 0 || len(o.Overload) > 0
	switch {
	case slices.ContainsFunc(o.Overload, isBad) || o.Burst != 0 && isBad(o.Burst):
		return fmt.Errorf("--overload and --burst must be from 1 to %d", maxFactor)
	case o.BurstFor <= 0 || o.BurstFor > o.BurstEvery:
		return errors.New("--burst-for must be positive, and at most --burst-every")
	case len(o.Overload) > 0 && (len(o.Rate) > 0 || o.Search > 0 || o.Burst > 0 || o.faultAt() > 0):
		return errors.New("--overload sets its own rates, and has no --rate, --search, --burst or fault")
	case o.Watches() && (o.Part.Of > 0 || o.Record != ""):
		return errors.New("the watch and prefix workloads have no --part or --record")
	case o.Transport == udp && o.Clients > 0:
		return errors.New("--clients choose their own transport, unless it is to be tcp")
	case o.HangUp && !impatient:
		return errors.New("--hang-up needs --impatient or --overload")
	case o.Batch > 0 && o.Clients == 0:
		return errors.New("--batch needs --clients")
	case o.Clients > 0 && (impatient || o.System != "regrid" || o.IDs != drive.IDsAcks):
		return errors.New("--clients needs regrid, and leaves ids and retries to the Go client")
	}
	return nil
}

func (o *Options) checkCluster() error {
	switch {
	case !o.local() && (o.faultAt() > 0 || o.CoresPerNode > 0 || o.Replicas+o.Zones > 0 || len(o.ServeFlag) > 0 || o.Binary != ""):
		return errors.New("--kill-at, --freeze-at, --cores-per-node, --replicas, --zones, --binary and --serve-flag are for a local cluster, not for --addr")
	case len(o.Apart) > 0 && (o.Route == "fixed" || o.System != "regrid"):
		return errors.New("--apart needs --route owner or direct, and regrid")
	case o.local() && o.System != "regrid":
		return errors.New("--system " + o.System + " needs --addr")
	case o.NoCreds && (o.Creds != "" || !o.local()):
		return errors.New("--no-creds is for a local cluster without --creds")
	case o.NoPin && o.CoresPerNode > 0:
		return errors.New("choose one of --no-pin and --cores-per-node")
	case o.KillAt > 0 && o.FreezeAt > 0:
		return errors.New("choose one of --kill-at and --freeze-at")
	case o.faultAt() > 0 && o.faultAt()+*o.DownFor > o.Warmup+o.Duration:
		return errors.New("the node must be back before the run ends: raise --duration or lower --down-for")
	case o.NoFault && o.faultAt() > 0:
		return errors.New("--no-fault has no --kill-at or --freeze-at")
	case o.Nodes < max(o.Victims, o.Zones, 1):
		return errors.New("--nodes must be at least one, and no fewer than --victims or --zones")
	}
	return nil
}
