package node

import (
	"context"
	"errors"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/cluster/status"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/stats"
)

// readyProbes is how many slots Serving tries, so that one slot's trouble does not
// take every node out of a load balancer.
const readyProbes = 3

// Ready returns nil if the node serves, and has come so far since its start that
// the next node may be stopped or replaced. Later moves and other nodes' failures do
// not undo that, or they would take every node out of a load balancer at once.
func (n *Node) Ready(ctx context.Context) error {
	if err := n.Serving(ctx); err != nil {
		return err
	}
	if err := n.agent.MayStandIn(ctx); err != nil || n.settled.Load() {
		return err
	}
	if err := n.agent.Settled(ctx, n.data.lacked); err != nil {
		return err
	}
	if sign := n.data.disk.Old(); sign != 0 {
		return errors.New(sign.String())
	}
	n.settled.Store(true)
	return nil
}

// Serving returns nil if clients should be sent here. It proves that with a read,
// which only a majority can answer.
func (n *Node) Serving(ctx context.Context) error {
	switch {
	case n.stopping.Load():
		return errors.New("shutting down")
	case !n.agent.Founded():
		return errors.New("waiting to join a cluster, or for regrid init")
	}
	probe := engine.Request{Kind: engine.Read, Key: []byte{engine.SystemSpace}, Op: (&op.Op{Code: op.Get, Shape: op.Versioned}).Append(nil)}
	for i := range uint64(readyProbes) {
		probe.Slot = uint16((uint64(n.data.identity.NodeID()) + i*engine.Slots/readyProbes) % engine.Slots)
		if n.driver.Execute(ctx, &probe) == nil && probe.Status == engine.OK {
			return nil
		}
	}
	return errors.New("no majority answers")
}

// Name is the operator's name for this node.
func (n *Node) Name() string { return n.config.Cluster.Name }

// Status asks the whole cluster how it is.
func (n *Node) Status(ctx context.Context) (*status.Status, error) { return n.agent.Status(ctx) }

// ClientStats returns the counters of this node's client connections.
func (n *Node) ClientStats() stats.Stats { return n.front.Stats() }

// memoryInUse returns what registers take, and what the whole process does.
func (n *Node) memoryInUse() (data, all int64) {
	m := n.coreStats().Memory
	return m.Used, m.Mapped + runtimeBytes()
}
