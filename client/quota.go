package client

import (
	"context"
	"fmt"
	"strings"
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
	// Applied is false if nothing changed, because not all of the units were there, or booked.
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

// The scripts get the end or the period, the units, and a bound. Their keys are the count and any booking.
const (
	// checkShift deletes a count that has outlasted its end, as an expiry may by a moment.
	checkShift = `local ends, units, time = tonumber(ARGV[1]), tonumber(ARGV[2]), redis.call('TIME')
local now, counted = time[1] * 1000 + time[2] / 1000, redis.call('PEXPIRETIME', KEYS[1])
if not (units >= 0 and ARGV[3] == 'UBOUND' or units < 0 and ARGV[3] == 'LBOUND' and ARGV[4] == '0') then
  return redis.error_reply('ERR take units with UBOUND, and give them back with LBOUND 0')
end
if now >= ends then return {0, 0, 1} end
if counted > now and counted ~= ends then return redis.error_reply('ERR the key counts a shift with another end') end
if counted >= 0 and counted <= now then redis.call('DEL', KEYS[1]) end
`
	takeUntil = checkShift + `return redis.call('INCREX', KEYS[1], 'BYINT', ARGV[2], ARGV[3], ARGV[4], 'PXAT', ARGV[1], 'ENX')`

	// A shift may have been extended, so its booking is current until the end that it was made with.
	bookUntil = checkShift + `local expiry = {'PXAT', ARGV[1], 'ENX'}
local current = units < 0 and redis.call('PEXPIRETIME', KEYS[2]) > now
` + changeBooking
	bookInPeriod = `local units = tonumber(ARGV[2])
local expiry = ARGV[1] == '0' and {} or {'PX', ARGV[1], 'ENX'}
local current = units < 0 and redis.call('PEXPIRETIME', KEYS[2]) == redis.call('PEXPIRETIME', KEYS[1])
` + changeBooking

	// changeBooking makes a booking as a copy of the count, so that the two end at the same moment.
	changeBooking = `local booked = current and tonumber(redis.call('GET', KEYS[2])) or 0
if booked < -units then return {tonumber(redis.call('GET', KEYS[1])) or 0, 0} end
local usage = redis.call('INCREX', KEYS[1], 'BYINT', ARGV[2], ARGV[3], ARGV[4], unpack(expiry))
if usage[2] < 0 then redis.call('DEL', KEYS[2]) end
if usage[2] > 0 and KEYS[2] then
  redis.call('COPY', KEYS[1], KEYS[2], 'REPLACE')
  redis.call('SET', KEYS[2], ARGV[2], 'KEEPTTL')
end
return usage`
)

// Take takes n units for good, or none if fewer are left. It takes WithID.
func (q Quota) Take(ctx context.Context, n int64, options ...Option) (Usage, error) {
	if q.ends {
		return q.send(ctx, n, evalCall(takeUntil, []string{q.key}, nil).number(q.end.UnixMilli()).number(n).with(q.upToLimit()), options)
	}
	call := command(once, "INCREX", q.key).word("BYINT").number(n).with(q.upToLimit())
	if q.period > 0 {
		call.word("PX").number(millis(q.period)).word("ENX")
	}
	return q.send(ctx, n, call, options)
}

// Book is Take for units that may be given back. Each booking needs a name of its own, such as its ride's.
// It is a key that starts with the quota's, and lasts until it is given back or its period ends.
// The quota's key must have a hash tag, or no braces.
func (q Quota) Book(ctx context.Context, booking string, n int64, options ...Option) (Usage, error) {
	return q.send(ctx, n, q.onBooking(booking).number(n).with(q.upToLimit()), options)
}

// GiveBack returns n units of a booking, and ends it. It changes nothing if the booking has fewer, has been
// given back already, or was made in another period. It takes WithID.
func (q Quota) GiveBack(ctx context.Context, booking string, n int64, options ...Option) (Usage, error) {
	return q.send(ctx, n, q.onBooking(booking).number(-n).word("LBOUND").number(0), options)
}

// Used returns the number of units in use.
func (q Quota) Used(ctx context.Context) (int64, error) { return q.client.Number(ctx, q.key) }

func (q Quota) upToLimit() []Option { return []Option{{name: "UBOUND", number: q.limit}} }

// onBooking starts a call, which still lacks its units and their bound.
func (q Quota) onBooking(booking string) *call {
	stem := q.key
	if _, rest, _ := strings.Cut(q.key, "{"); strings.IndexByte(rest, '}') <= 0 {
		stem += "{" + q.key + "}" // a hash tag for the count's slot
	}
	keys := []string{q.key, stem + ":booking:" + booking}
	if q.ends {
		return evalCall(bookUntil, keys, nil).number(q.end.UnixMilli())
	}
	return evalCall(bookInPeriod, keys, nil).number(max(0, millis(q.period)))
}

func (q Quota) send(ctx context.Context, units int64, call *call, options []Option) (Usage, error) {
	if units <= 0 {
		return Usage{}, notApplied(q.key, fmt.Errorf("%w: %d units", ErrInvalid, units))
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
