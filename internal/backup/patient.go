package backup

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/client"
)

// Querier is what an export needs of a client.Client.
type Querier interface {
	Query(ctx context.Context, name string, args ...string) (any, error)
}

const (
	// askAgainAfter keeps a request that is refused at once from spinning.
	askAgainAfter = 100 * time.Millisecond
	// standstill is longer than the client's own patience, so that each request gets that twice.
	standstill = 45 * time.Second
)

// patient repeats a request that the client has given up on, until none has got through for a standstill.
// So an export goes at the pace that a rate or an overload allows.
type patient struct {
	Querier
	answered atomic.Int64
}

func (p *patient) Query(ctx context.Context, name string, args ...string) (any, error) {
	for seen, since := p.answered.Load(), time.Now(); ; {
		reply, err := p.Querier.Query(ctx, name, args...)
		if err == nil {
			p.answered.Add(1)
		} else if now := p.answered.Load(); now != seen {
			seen, since = now, time.Now()
		}
		if !mayPass(err) || time.Since(since) > standstill || sleep(ctx, askAgainAfter) != nil {
			return reply, err
		}
	}
}

func mayPass(err error) bool {
	return errors.Is(err, client.ErrOverloaded) || errors.Is(err, client.ErrUnavailable) || errors.Is(err, context.DeadlineExceeded)
}
