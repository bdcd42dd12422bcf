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
	// standstill is longer than the client's own patience, so that each request gets a second try.
	standstill = 45 * time.Second
)

// patient repeats a request that the client has given up on, until none has got through for a standstill.
// So an export goes at the pace that a rate or an overload allows.
type patient struct {
	Querier
	answeredAt atomic.Pointer[time.Time]
}

func (p *patient) Query(ctx context.Context, name string, args ...string) (any, error) {
	began := time.Now()
	reply, err := p.Querier.Query(ctx, name, args...)
	for mayPass(err) && sleep(ctx, askAgainAfter) == nil {
		deadline := p.standsStillSince(began).Add(standstill)
		if time.Now().After(deadline) {
			break
		}
		again, cancel := context.WithDeadline(ctx, deadline)
		repeated, failure := p.Querier.Query(again, name, args...)
		if failure == nil || again.Err() == nil { // A repeat that was cut short says less of the reason.
			reply, err = repeated, failure
		}
		cancel()
	}
	if err == nil {
		p.answeredAt.Store(new(time.Now()))
	}
	return reply, err
}

func (p *patient) standsStillSince(began time.Time) time.Time {
	if last := p.answeredAt.Load(); last != nil && last.After(began) {
		return *last
	}
	return began
}

func mayPass(err error) bool {
	return errors.Is(err, client.ErrOverloaded) || errors.Is(err, client.ErrUnavailable) || errors.Is(err, context.DeadlineExceeded)
}
