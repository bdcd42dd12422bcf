//go:build linux

// Package drive is one worker of the load generator: a process with a single
// event loop that sends a share of the operations, retries them, and times them.
//
// A process may hold only so many files, and a loop can use only one core, so a
// run has several workers. They take their orders on standard input, report on
// standard output, and share the checks' ledger in memory.
package drive

import (
	"time"

	"github.com/regrid/regrid/internal/check/bench/work"
	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/routing"
)

// The ways to give writes an id.
const (
	IDsAcks = "acks" // ack~lane@micros
	IDsLane = "lane" // ack~lane:micros
	IDsUUID = "uuid"
	IDsNone = "none"
)

// Config is a worker's first order. Its counts are those of the whole run, of
// which each worker takes its share.
type Config struct {
	Work    work.Options
	Workers int
	// Remote names every node, and how to get in.
	Remote remote.Flags
	// ToOwner sends each operation to its key's owner, and not to any node.
	ToOwner bool
	// NoDetours does so even if a hot slot's owner is busier than its other members.
	NoDetours bool
	// Routes are those at the start, for ToOwner and Sharded.
	Routes routing.Table
	// Conns belong to clients, which have one to each node. Each carries up to Pipeline
	// operations at once, and is closed after ConnUses commands unless that is 0.
	Conns, Pipeline, ConnUses int
	IDs                       string
	// Datagrams, unless 0, is the number of clients that send their calls so. Each opens connections only when it needs them, and Conns is unused.
	Datagrams int
	// Gather is the least time between two turns of an open loop, in which operations
	// and replies collect.
	Gather time.Duration
	// QuickAcks has the kernel acknowledge a reply as it arrives, and not in the worker's read. The packets
	// are the same, but on loopback that work moves to the server's core, where both sockets are in the cache.
	// A worker then takes a third less time and a node a little more, so it is only for loads that the
	// workers could not offer otherwise. It needs Linux 6.15. See journal/load-generator.md.
	QuickAcks bool
	// Silence is how long a node may owe replies before its operations are hedged.
	Silence time.Duration
	// Impatience, unless 0, is how long an attempt is awaited. It is then repeated at once
	// and with no budget, and with HangUp its connection is closed.
	Impatience time.Duration
	HangUp     bool
	// Clients, unless 0, is the number of Go clients that carry the load, on Threads threads a worker.
	Clients, Threads int
	// NoDatagrams keeps them to TCP.
	NoDatagrams bool
	// Batch, unless 0, is the most operations that they are given in one call.
	Batch int
	// Sharded says that only a key's owner can serve it.
	Sharded bool
	// Timeout is how long after it was due an operation is given up. BulkTimeout may lengthen that for a preload or an audit.
	Timeout, BulkTimeout time.Duration
	// Barrier is the number of replicas that must have synced a batch of writes,
	// by Valkey's WAITAOF, before the writes count as done. Zero means no WAITAOF.
	Barrier int
	// Apart marks the slots whose waits are also tallied apart from the rest, or is nil.
	Apart []bool
}

// Simulated is the number of clients that have Conns between them.
func (c *Config) Simulated() int {
	if c.Datagrams > 0 {
		return c.Datagrams
	}
	nodes := len(c.Remote.Addr)
	return (c.Conns + nodes - 1) / nodes
}

// turnsOfLanes is the number of lanes that a client uses in turn. A register keeps a receipt for each lane, and
// the workloads count a real client for each connection. So one that sends lone calls has a lane for each.
func (c *Config) turnsOfLanes() int {
	if c.Pipeline == 1 && c.Datagrams == 0 {
		return len(c.Remote.Addr)
	}
	return 0
}

// share returns one worker's part of total.
func (c *Config) share(worker, total int) int {
	return (total + c.Workers - 1 - worker) / c.Workers
}

// Stage is a part of a run.
type Stage uint8

// The stages, in their order. Load may come more than once.
const (
	Connect Stage = iota
	Preload
	Load
	Audit
)

// Phase is an order to go through one stage.
type Phase struct {
	Stage Stage
	// Start is on the clock of Now.
	Start time.Duration
	// A Load lasts for Length. It is an open loop at Rate operations a second,
	// or if that is zero a closed loop of Callers.
	Length  time.Duration
	Rate    float64
	Callers int
	Burst   Burst
}

// Burst multiplies an open loop's rate by Factor for Length, first at the time First
// from the start and again after each Period. The zero value is no burst.
type Burst struct {
	Factor                float64
	First, Length, Period time.Duration
}

// factorAt returns the multiple of the rate at a time from the start.
func (b *Burst) factorAt(at time.Duration) float64 {
	if b.Length > 0 && at >= b.First && (at-b.First)%b.Period < b.Length {
		return b.Factor
	}
	return 1
}
