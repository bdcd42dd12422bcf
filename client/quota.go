package client

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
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

// The scripts get the end or the period, the units, a bound, and any booking's name. Their keys are the count, its bookings and its moves.
const (
	// checkShift deletes a count that has outlasted its end, as an expiry may by a moment.
	checkShift = `local ends, units, time = tonumber(ARGV[1]), tonumber(ARGV[2]), redis.call('TIME')
local now, counted = time[1] * 1000 + time[2] / 1000, redis.call('PEXPIRETIME', KEYS[1])
if not (units >= 0 and ARGV[3] == 'UBOUND' or units < 0 and ARGV[3] == 'LBOUND' and ARGV[4] == '0') then
  return redis.error_reply('ERR take units with UBOUND, and give them back with LBOUND 0')
end
local moved = counted ~= ends and KEYS[3] and tonumber(redis.call('HGET', KEYS[3], ARGV[1]))
if now >= math.min(ends, moved or ends) then return {0, 0, 1} end
if moved or counted > now and counted ~= ends then return redis.error_reply('ERR the key counts a shift with another end') end
if counted >= 0 and counted <= now then redis.call('DEL', KEYS[1]) end
`
	bookUntil = checkShift + `local expiry = {'PXAT', ARGV[1], 'ENX'}
` + changeBooking
	bookInPeriod = `local units = tonumber(ARGV[2])
local expiry = ARGV[1] == '0' and {} or {'PX', ARGV[1], 'ENX'}
` + changeBooking

	// checkBookings finds them in a hash, with the version and the number that the last call left in the count.
	// Beside another version they are void: somebody else may have ended or reset that count.
	checkBookings = `local noted = KEYS[2] and tonumber(redis.call('HGET', KEYS[2], 'version'))
local count = noted and redis.call('REG.GET', KEYS[1])
if noted and count[1] ~= noted -- An import gives both keys one version, far above.
  and not (count[1] > noted + 2^31 and count[1] == redis.call('REG.STAMP', KEYS[2]) and count[2] == redis.call('HGET', KEYS[2], 'used')) then
  redis.call('DEL', KEYS[2])
  noted = nil
end
`
	changeBooking = checkBookings + `local booked = units < 0 and tonumber(redis.call('HGET', KEYS[2], '=' .. ARGV[5])) or 0
if booked < -units then return {tonumber(redis.call('GET', KEYS[1])) or 0, 0} end
local usage = redis.call('INCREX', KEYS[1], 'BYINT', ARGV[2], ARGV[3], ARGV[4], unpack(expiry))
local books = usage[2] > 0 and ARGV[5]
local version = (noted or books) and redis.call('REG.GET', KEYS[1])[1]
if version and version ~= noted then redis.call('HSET', KEYS[2], 'version', version, 'used', usage[1]) end
if usage[2] < 0 then redis.call('HDEL', KEYS[2], '=' .. ARGV[5]) end
if books then
  redis.call('HSET', KEYS[2], '=' .. ARGV[5], ARGV[2])
  if #expiry > 0 then redis.call('PEXPIRE', KEYS[2], redis.call('PTTL', KEYS[1])) end
end
return usage`

	// moveEnd gets the new end, and any that the count must have now. The hash of moves says for each former end when its
	// shift ends now. Otherwise a call that is under way would start the shift again. A fourth key is a count with the former
	// ends, so that the slot refuses those after a step back of the clocks. That can take a retry window, which the hash outlasts.
	moveEnd = `local counted, time = redis.call('PEXPIRETIME', KEYS[1]), redis.call('TIME')
local now = time[1] * 1000 + math.floor(time[2] / 1000)
local old, last, kept = tonumber(ARGV[2]) or counted, 0, 25 * 3600 * 1000
if counted == -2 and (old <= now or redis.call('HGET', KEYS[3], old)) or counted ~= -2 and counted ~= old then return 0 end
if counted == -2 then -- This is refused if the count may have expired.
  redis.call('INCREX', KEYS[1], 'BYINT', 0, 'PXAT', old)
  redis.call('DEL', KEYS[1])
end
redis.call('HSET', KEYS[3], old, old)
local moves = redis.call('HGETALL', KEYS[3])
for i = 1, #moves, 2 do
  if moves[i] == ARGV[1] or tonumber(moves[i]) + kept <= now then
    redis.call('HDEL', KEYS[3], moves[i])
  else
    if tonumber(moves[i + 1]) == old then redis.call('HSET', KEYS[3], moves[i], ARGV[1]) end
    last = math.max(last, tonumber(moves[i]))
  end
end
redis.call('PEXPIREAT', KEYS[3], last + kept)
redis.call('SET', KEYS[4], 0, 'PXAT', math.max(old, now + 1))
redis.call('PEXPIREAT', KEYS[4], last, 'GT')
` + checkBookings + `redis.call('PEXPIREAT', KEYS[1], ARGV[1])
if noted then
  redis.call('HSET', KEYS[2], 'version', redis.call('REG.GET', KEYS[1])[1])
  redis.call('PEXPIREAT', KEYS[2], ARGV[1])
end
return 1`
)

// Take takes n units for good, or none if fewer are left. It takes WithID.
func (q Quota) Take(ctx context.Context, n int64, options ...Option) (Usage, error) {
	keys := q.keys()
	if len(keys[1]) > MaxKey || keyslot.Of([]byte(keys[1])) != keyslot.Of([]byte(q.key)) {
		keys = keys[:1] // It can have neither bookings nor moves.
	}
	return q.send(ctx, n, q.change(keys, n).with(q.upToLimit()), options)
}

// Book is Take for units that may be given back. Each booking needs a name of its own, such as its ride's.
// It lasts until it is given back or its period ends, in a hash whose key starts with the quota's. So a period's bookings
// may take 64 MiB, and the quota's key must have a hash tag, or no braces.
func (q Quota) Book(ctx context.Context, booking string, n int64, options ...Option) (Usage, error) {
	return q.send(ctx, n, q.change(q.keys(), n).with(q.upToLimit()).word(booking), options)
}

// GiveBack returns n units of a booking, and ends it. It changes nothing if the booking has fewer, has been
// given back already, or was made in another period or before anything but a Quota changed the count. It takes WithID.
func (q Quota) GiveBack(ctx context.Context, booking string, n int64, options ...Option) (Usage, error) {
	return q.send(ctx, n, q.change(q.keys(), -n).word("LBOUND").number(0).word(booking), options)
}

// MoveEnd gives the running period another end, and keeps its bookings. An end that has passed ends both at once.
// It reports false if no period runs, or if that has another end than was given to QuotaUntil.
// Calls that still give QuotaUntil the old end change nothing, so the next shift needs another. It takes WithID.
func (q Quota) MoveEnd(ctx context.Context, end time.Time, options ...Option) (bool, error) {
	keys := q.keys()
	call := evalCall(moveEnd, append(keys, keys[2]+"-at"), nil).number(end.UnixMilli())
	if q.ends {
		call.number(q.end.UnixMilli())
	}
	return do(ctx, q.client, call.withIDOnly(options), decodeBool)
}

// Used returns the number of units in use.
func (q Quota) Used(ctx context.Context) (int64, error) { return q.client.Number(ctx, q.key) }

func (q Quota) upToLimit() []Option { return []Option{{name: "UBOUND", number: q.limit}} }

// keys are those of the count, of its bookings and of its moves.
func (q Quota) keys() []string {
	stem := q.key
	if _, rest, _ := strings.Cut(q.key, "{"); strings.IndexByte(rest, '}') <= 0 {
		stem += "{" + q.key + "}" // a hash tag for the count's slot
	}
	return []string{q.key, stem + ":regrid-bookings", stem + ":regrid-moves"}
}

// change starts a call, which still lacks the units' bound and any booking's name.
func (q Quota) change(keys []string, units int64) *call {
	if q.ends {
		return evalCall(bookUntil, keys, nil).number(q.end.UnixMilli()).number(units)
	}
	return evalCall(bookInPeriod, keys, nil).number(max(0, millis(q.period))).number(units)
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
