package engine

import (
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/quota"
	"github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/server/table"
)

// countedPerTick records take about 0.2 ms.
const countedPerTick = 4096

// SetPrefixes has the shard count its keys toward the node's accounts, and heed their limits.
func (n *Node) SetPrefixes(accounts *quota.Accounts) {
	n.publishPrefixes()
	counting := table.Counting{Space: UserSpace, HasValue: register.HasValue}
	if n.executor.Ledger = quota.NewLedger(accounts); accounts != nil {
		counting.Ledger = n.executor.Ledger
	}
	n.paxos.Table.Count(counting)
}

// Counting reports whether some keys have yet to be counted for a new prefix.
func (n *Node) Counting() bool { return n.paxos.Table.CountSome(0) }

func (n *Node) publishPrefixes() {
	if ledger := n.executor.Ledger; ledger != nil {
		ledger.Publish()
	}
}

func (n *Node) tickPrefixes() {
	if n.paxos.Table.CountSome(countedPerTick) {
		n.clock.TickBy(n.clock.Awake + timing.BusyTick)
	}
}
