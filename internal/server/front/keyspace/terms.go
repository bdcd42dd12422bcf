package keyspace

import (
	"context"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/front/builtin"
)

// A cluster port answers DBSIZE with 0, which is right only as a term of a sum that has a client port's answer too.
// It refuses unless both the client's library and that other port say so; see journal/cluster-port.md.

const errLoneCount = "ERR the sum of this client's counts could be wrong: call DBSIZE with a plain client, at any node's client port, which counts the whole cluster"

// Sums tells the nodes of each other's counts.
type Sums interface {
	// OpenSum says that a client port has begun a count. It never blocks.
	OpenSum() (counted func())
	// JoinSum reports whether any has done so about now. Each count makes it true once.
	JoinSum(context.Context) bool
}

func (k *Keyspace) leaveToCounter(c builtin.Client) {
	sums := c.Library().SumsCounts()
	c.ReplyLater(func(ctx context.Context) ([]byte, error) {
		if !sums || !k.Sums.JoinSum(ctx) {
			return nil, builtin.Refusal(errLoneCount)
		}
		return resp.AppendInt(nil, 0), nil
	})
}
