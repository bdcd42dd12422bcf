package client

import (
	"context"
	"fmt"
	"time"

	"github.com/regrid/regrid/internal/resp"
)

// Quota is a counter of units in use that never passes its limit.
type Quota struct {
	client *Client
	key    string
	limit  int64
	period time.Duration
}

// Usage is the outcome of taking from a Quota, or giving back.
type Usage struct {
	// Applied is false if nothing changed, because not all of the units were there.
	Applied    bool
	Used, Left int64
}

// Quota returns the quota at key. With a period above zero, it starts again
// from nothing that long after its first use.
func (c *Client) Quota(key string, limit int64, period time.Duration) Quota {
	return Quota{client: c, key: key, limit: limit, period: period}
}

// Take takes n units, or none if fewer are left. It takes WithID.
func (q Quota) Take(ctx context.Context, n int64, options ...Option) (Usage, error) {
	return q.change(ctx, n, n, Option{name: "UBOUND", number: q.limit}, options)
}

// GiveBack returns n units, or none if fewer are in use. It takes WithID.
func (q Quota) GiveBack(ctx context.Context, n int64, options ...Option) (Usage, error) {
	return q.change(ctx, n, -n, Option{name: "LBOUND"}, options)
}

// Used returns the number of units in use.
func (q Quota) Used(ctx context.Context) (int64, error) { return q.client.Number(ctx, q.key) }

func (q Quota) change(ctx context.Context, n, delta int64, bound Option, options []Option) (Usage, error) {
	if n <= 0 {
		return Usage{}, notApplied(q.key, fmt.Errorf("%w: %d units", ErrInvalid, n))
	}
	call := command(once, "INCREX", q.key).word("BYINT").number(delta).with([]Option{bound})
	if q.period > 0 {
		call.word("PX").number(millis(q.period)).word("ENX")
	}
	return do(ctx, q.client, call.with(options), q.decode)
}

func (q Quota) decode(v resp.Value) (Usage, bool) {
	if !shaped(v, 2, 2) {
		return Usage{}, false
	}
	used := v.Elems[0].Int
	return Usage{Applied: v.Elems[1].Int != 0, Used: used, Left: max(0, q.limit-used)}, true
}

// Number reads a counter. An absent one is 0.
func (c *Client) Number(ctx context.Context, key string) (int64, error) {
	value, err := c.Get(ctx, key)
	if err != nil || !value.Exists() {
		return 0, err
	}
	n, ok := resp.ParseInt(value.Data)
	if !ok {
		return 0, notApplied(key, fmt.Errorf("the value %.40q is not an integer", value.Data))
	}
	return n, nil
}
