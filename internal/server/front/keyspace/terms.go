package keyspace

import (
	"context"
	"time"

	"github.com/regrid/regrid/internal/server/front/builtin"
)

// A cluster port answers SCAN and DBSIZE with nothing, which is right only as a term of a sum that has a client
// port's answer too. This file refuses the commands that can be shown to be no such term; see journal/cluster-port.md.

const (
	errOldList = "ERR this client's list of nodes is out of date, so it could miss keys: read the slots again, as ioredis does at refreshSlotsCache() or with a slotsRefreshInterval"
	errLoneAsk = `ERR this port leaves the count to another node, which was not asked: use dbsize(target_nodes="primaries")`
)

// Counter tells of the node that lists of nodes name by its client port. Its methods may block.
type Counter interface {
	IsCounter() bool
	WasCounterSince(time.Time) bool
}

// Sums tells the nodes of each other's counts.
type Sums interface {
	// OpenSum says that a client port has begun a count. It never blocks.
	OpenSum() (counted func())
	// JoinSum reports whether any has done so about now. Each count makes it true once.
	JoinSum(context.Context) bool
}

// leaveToCounter answers with nothing, in the form that the command has for that.
func (k *Keyspace) leaveToCounter(c builtin.Client, nothing string, mayBeAlone bool) {
	drops, connected := c.Library().DropsNodes(), c.Connected()
	c.ReplyLater(func(ctx context.Context) ([]byte, error) {
		switch {
		case drops && k.Counter.IsCounter():
			return nil, builtin.Refusal(errOldList)
		case drops && k.Counter.WasCounterSince(connected):
			// A new list would not end this connection, so the node does. A client that has no other reads the slots again.
			return nil, builtin.Parting(errOldList)
		case mayBeAlone && !k.Sums.JoinSum(ctx):
			return nil, builtin.Refusal(errLoneAsk)
		}
		return []byte(nothing), nil
	})
}
