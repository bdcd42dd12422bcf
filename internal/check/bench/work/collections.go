package work

import (
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/resp"
)

// This file has the traffic on collections, which is spelled alike for regrid and Valkey.

// fieldNames are those of the counters in a hash.
var fieldNames = func() (names [100]string) {
	for i := range names {
		names[i] = "field:" + strconv.Itoa(i)
	}
	return names
}()

// window is a sliding log in a sorted set, which admits up to limit requests in any span of its length.
type window struct {
	length time.Duration
	limit  int64
}

// slideScript returns how many are in the window with this one, or 0 if it is refused.
const slideScript = `local time = redis.call('TIME')
local now = time[1] * 1000000 + time[2]
redis.call('ZREMRANGEBYSCORE', KEYS[1], 0, now - ARGV[1] * 1000)
local count = redis.call('ZCARD', KEYS[1])
if count >= tonumber(ARGV[2]) then return 0 end
redis.call('ZADD', KEYS[1], now, ARGV[3])
redis.call('PEXPIRE', KEYS[1], ARGV[1])
return count + 1`

// begin starts a new count every half window: c.value is the acknowledged admissions that were sent since c.until.
func (k window) begin(s *Source, op *Op, c *cell) {
	switch op.purpose {
	case toPreload:
		op.verb = reset
	case toWrite:
		op.verb, op.value = script, s.rng.Int64()
		if c.issued++; s.now-c.until > k.length/2 {
			c.until, c.value = s.now, 0
		}
	}
}

var errLeftEarly = errors.New("the window lacks requests that it has only just admitted")

func (k window) check(s *Source, op *Op, c *cell, a answer) (bool, error) {
	count, least := a.number, op.before.value
	if op.verb == script && count == 0 {
		count = k.limit
	} else if op.verb == script {
		if least++; op.before.at >= c.until {
			c.value++
		}
	}
	switch {
	case op.verb == reset:
	case count > k.limit:
		return false, errOversold
	case count > c.issued && !s.plan.Shared:
		return false, errExtraAdd
	case count < least && s.now-op.before.until < k.length-clockSlack:
		return false, errLeftEarly
	}
	return false, nil
}

// onCollection reports whether the operation's commands are those of collectionCommand.
func (op *Op) onCollection() bool {
	_, isWindow := op.kind.(window)
	_, isPromo := op.kind.(promo)
	return isWindow || isPromo || op.field != ""
}

func (op *Op) collectionScript() string {
	if _, isPromo := op.kind.(promo); isPromo {
		return admitScript
	}
	return slideScript
}

// collectionCommand appends the arguments that follow the key. The name is empty for collectionScript.
func (s *Source) collectionCommand(op *Op, args []string) (name string, _ []string) {
	if k, isPromo := op.kind.(promo); isPromo {
		return k.command(op, args)
	}
	switch k, isWindow := op.kind.(window); {
	case isWindow && op.verb == script:
		return "", append(args, strconv.FormatInt(k.length.Milliseconds(), 10), strconv.FormatInt(k.limit, 10), strconv.FormatInt(op.value, 36))
	case isWindow && op.verb == reset:
		return "DEL", args
	case isWindow:
		return "ZCARD", args
	case op.verb == add:
		return "HINCRBY", append(args, op.field, "1")
	case op.verb == reset && !s.plan.Shared:
		return "HSET", append(args, op.field, "0")
	case op.verb == reset:
		return "HSETNX", append(args, op.field, "0")
	}
	return "HGET", append(args, op.field)
}

func (s *Source) appendOnCollection(dst []byte, op *Op, id []byte) []byte {
	name, args := s.collectionCommand(op, make([]string, 0, 3))
	if name == "" {
		dst = startScript(dst, id, op.collectionScript(), op, len(args))
	} else {
		dst = start(dst, id, name, op, len(args))
	}
	for _, arg := range args {
		dst = resp.AppendBulk(dst, arg)
	}
	return dst
}

func (s *Source) callOnCollection(ctx context.Context, c *client.Client, op *Op) (resp.Value, error) {
	switch name, args := s.collectionCommand(op, []string{string(op.key)}); {
	case name == "":
		return toReply(c.Eval(ctx, op.collectionScript(), args[0], args[1:]))
	case op.Writes():
		return toReply(c.Exec(ctx, name, args[0], args[1:]...))
	default:
		return toReply(c.Query(ctx, name, args...))
	}
}

func (s *Source) enlistOnCollection(b *client.Batch, op *Op) {
	if name, args := s.collectionCommand(op, nil); name == "" {
		b.Eval(op.collectionScript(), string(op.key), args)
	} else {
		b.Exec(name, string(op.key), args)
	}
}
