package engine

import (
	"cmp"
	"math"
	"time"

	"github.com/regrid/regrid/internal/server/engine/execute"
	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/engine/hub"
	"github.com/regrid/regrid/internal/server/engine/persist"
	"github.com/regrid/regrid/internal/server/engine/rebalance"
	"github.com/regrid/regrid/internal/server/engine/repair"
)

// This file is what a node's shards have in common. Package shard runs them.

// Shared is the state of a whole node. Shards that run side by side meet only here.
type Shared struct {
	// Links takes frames in and gives them out.
	Links *hub.Hub
	// File takes the shards' records. Ask it for a commit after each Flush.
	File *File

	windows      repair.Windows
	intakes      rebalance.Intakes
	burden       rebalance.Burden
	reservations execute.Reservations
	searching    forward.Spell
}

// NewShared returns a node with no links or commits.
func NewShared(cfg Config) *Shared {
	cfg = cfg.withDefaults()
	links := hub.New(hub.Config{
		ID: cfg.ID, Incarnation: cfg.Incarnation, Run: cfg.Run, Layout: cfg.Layout, Limits: &cfg.Limits, Notes: cfg.Notes,
	})
	return &Shared{Links: links, File: persist.NewFile(cfg.Limits)}
}

// BusyEvery is how often NoteBusy should be called, unless the node is at rest.
const BusyEvery = repair.SpareEvery

// NoteBusy takes the share of the time since the last call for which the node's cores have been busy, and whether
// requests queue for them. Catch-ups that nothing awaits are paced by that, and an overloaded node gives slots away. Calls must not overlap.
func (s *Shared) NoteBusy(busy float64, crowded bool, cores int, elapsed time.Duration) {
	s.windows.SpareTime.Note(busy, crowded, cores, elapsed)
	s.burden.Note(busy, crowded, elapsed)
}

// Use returns how much the shard holds of the things that are bounded for a whole node.
func (n *Node) Use() Use { return n.executor.Use() }

// Share tells the shard what the others use. It may use all the room that they leave, since one slot can have most of a node's data and work.
func (n *Node) Share(others Use) {
	n.executor.Others, n.paxos.MemoryLimit = others, n.memory.Brim-others.Memory
	n.paxos.OtherFetchers = others.Fetchers
	l, whole := &n.cfg.Limits, &n.nodeLimits
	l.Pending, l.PendingBytes = whole.Pending-others.Pending, whole.PendingBytes-others.PendingBytes
	l.Waiting, l.WaitingBytes = whole.Waiting-others.Waiting, whole.WaitingBytes-others.WaitingBytes
	l.DeferredBytes, l.Watches = whole.DeferredBytes-others.DeferredBytes, whole.Watches-others.Watches
}

// trimSpares leaves them what the data does, up to the brim. A shard may use all that the others do not, and always has its share.
func (n *Node) trimSpares() {
	table, others := &n.paxos.Table, &n.executor.Others
	free := n.paxos.MemoryLimit - table.Used()
	table.TrimSpares(max(free-others.SpareBytes, free/int64(n.cfg.Layout.Shards)))
}

func (n *Node) shareMemory() {
	m := n.memory
	n.executor.MemoryLimit, n.paxos.MemoryLimit = m.Full, m.Brim-n.executor.Others.Memory
	n.executor.Window = int(cmp.Or(m.Window, math.MaxInt))
	n.paxos.Table.LimitCache(m.Cache / int64(n.cfg.Layout.Shards))
}
