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
	ends   bool
	end    time.Time
}

// Usage is the outcome of taking from a Quota, or giving back.
type Usage struct {
	// Applied is false if nothing changed, because not all of the units were there.
	Applied    bool
	Used, Left int64
	// Ended is set if nothing changed because the end given to QuotaUntil has passed.
	Ended bool
}

// Quota returns the quota at key. With a period above zero, it starts again
// from nothing that long after its first use.
func (c *Client) Quota(key string, limit int64, period time.Duration) Quota {
	return Quota{client: c, key: key, limit: limit, period: period}
}

// QuotaUntil returns a quota that is reset at a given moment, such as a shift's end. From
// then on, by the cluster's clock, its calls change nothing, so that a late one cannot
// touch the next shift. Until then, a call with another end fails: to book a later shift ahead,
// give it a key of its own.
func (c *Client) QuotaUntil(key string, limit int64, end time.Time) Quota {
	return Quota{client: c, key: key, limit: limit, end: end, ends: true}
}

// changeUntil deletes a count that has outlasted its end, as an expiry may by a moment.
const changeUntil = `local ends, units, time = tonumber(ARGV[1]), tonumber(ARGV[2]), redis.call('TIME')
local now, counted = time[1] * 1000 + time[2] / 1000, redis.call('PEXPIRETIME', KEYS[1])
if not (units >= 0 and ARGV[3] == 'UBOUND' or units < 0 and ARGV[3] == 'LBOUND' and ARGV[4] == '0') then
  return redis.error_reply('ERR take units with UBOUND, and give them back with LBOUND 0')
end
if now >= ends then return {0, 0, 1} end
if counted > now and counted ~= ends then return redis.error_reply('ERR the key counts a shift with another end') end
if counted >= 0 and counted <= now then redis.call('DEL', KEYS[1]) end
return redis.call('INCREX', KEYS[1], 'BYINT', ARGV[2], ARGV[3], ARGV[4], 'PXAT', ARGV[1], 'ENX')`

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
	if q.ends {
		call := newCall(once, q.key).word("EVAL").word(changeUntil).number(1).word(q.key).number(q.end.UnixMilli())
		return do(ctx, q.client, call.number(delta).with([]Option{bound}).withIDOnly(options), q.decode)
	}
	call := command(once, "INCREX", q.key).word("BYINT").number(delta).with([]Option{bound})
	if q.period > 0 {
		call.word("PX").number(millis(q.period)).word("ENX")
	}
	return do(ctx, q.client, call.withIDOnly(options), q.decode)
}

func (q Quota) decode(v resp.Value) (Usage, bool) {
	if shaped(v, 3, 3) {
		return Usage{Ended: true}, true
	}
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
