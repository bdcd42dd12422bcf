package keyspace

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/builtin"
)

// census lets all DBSIZE commands that wait share the next count, which asks
// every slot. A count that is under way cannot be shared: it may have missed their writes.
type census struct {
	begun atomic.Uint64

	mu sync.Mutex // held throughout a count
	// reply and err are the outcome of count number ended.
	ended uint64
	reply []byte
	err   error
}

const errPartOfASum = "ERR the sum of this client's counts could be wrong: call DBSIZE with a plain client, at any node's client port, which counts the whole cluster"

const errCountsElsewhere = "ERR the sum of this client's counts could be wrong, since nodes lack cluster ports: " +
	"call DBSIZE with a plain client at %s, or INFO keyspace at any node; both count the whole cluster"

func (k *Keyspace) dbSize(c builtin.Client, _ [][]byte) {
	// Nothing shows whether the client adds another node's count to this one.
	if c.Origin() == builtin.StockOnClusterPort {
		builtin.Error(c, errPartOfASum)
		return
	}
	stock := c.Origin() == builtin.Stock
	c.ReplySlowly(func(ctx context.Context) ([]byte, error) {
		if addr, elsewhere := k.CountsElsewhere(); stock && elsewhere {
			return nil, builtin.Refusal(fmt.Sprintf(errCountsElsewhere, addr))
		}
		return k.census.share(ctx, k.countKeys) // It needs no turn, since one runs at a time.
	})
}

func (c *census) share(ctx context.Context, count builtin.Work) ([]byte, error) {
	missed := c.begun.Load()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ended <= missed {
		c.ended = c.begun.Add(1)
		c.reply, c.err = count(context.WithoutCancel(ctx)) // others go on waiting if this client leaves
	}
	return append([]byte(nil), c.reply...), c.err
}

func (k *Keyspace) countKeys(ctx context.Context) ([]byte, error) {
	size, err := k.count(ctx)
	return resp.AppendInt(nil, size.Keys), err
}

func (k *Keyspace) count(ctx context.Context) (size Size, err error) {
	sums := make([]engine.ScanSum, engine.Slots)
	err = k.walk(ctx, maxWave, engine.ScanCount, func(at []position, pages []engine.ScanPage) error {
		for i := range pages {
			sums[at[i].slot].Add(&pages[i])
		}
		return nil
	})
	for _, sum := range sums {
		size.Keys, size.Expiring = size.Keys+int64(sum.Keys), size.Expiring+int64(sum.Timed)
	}
	return size, err
}
