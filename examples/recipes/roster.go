package recipes

import (
	"context"
	"fmt"
	"time"

	"github.com/regrid/regrid/client"
)

// EnterScript keeps a roster in a sorted set. A member's score is the Unix millisecond at which its term ends.
const EnterScript = `if not (ARGV[2]:match('^[1-9]%d*$') and ARGV[3]:match('^%d+$')) then return redis.error_reply('ERR term is a number from 1, and limit from 0') end
local time = redis.call('TIME')
local now = time[1] * 1000 + time[2] / 1000
redis.call('ZPOPMIN', KEYS[1], math.min(redis.call('ZCOUNT', KEYS[1], 0, now), 100))
if not redis.call('ZSCORE', KEYS[1], ARGV[1]) and redis.call('ZCARD', KEYS[1]) >= tonumber(ARGV[3]) then return 0 end
redis.call('ZADD', KEYS[1], now + ARGV[2], ARGV[1])
if redis.call('PTTL', KEYS[1]) < tonumber(ARGV[2]) then redis.call('PEXPIRE', KEYS[1], ARGV[2]) end
return 1`

// PresentScript lists the members of a roster whose terms have not ended.
const PresentScript = `local time = redis.call('TIME')
return redis.call('ZRANGEBYSCORE', KEYS[1], time[1] * 1000 + time[2] / 1000, '+inf')`

// Roster has up to Limit members, each for a Term. That makes a sliding window, a semaphore or a list of who is present.
type Roster struct {
	Client *client.Client
	Key    string
	Limit  int
	Term   time.Duration
}

// Enter starts a member's term anew, and reports false if it is new and there is no room.
func (r Roster) Enter(ctx context.Context, member string) (bool, error) {
	reply, err := r.Client.Eval(ctx, EnterScript, r.Key, []string{member, fmt.Sprint(r.Term.Milliseconds()), fmt.Sprint(r.Limit)})
	return reply == int64(1), err
}

// Leave ends a member's term.
func (r Roster) Leave(ctx context.Context, member string) error {
	_, err := r.Client.SortedSet(r.Key).Remove(ctx, member)
	return err
}

// Present lists the members, those whose terms end soonest first.
func (r Roster) Present(ctx context.Context) (members []string, _ error) {
	reply, err := r.Client.Query(ctx, "EVAL_RO", PresentScript, "1", r.Key)
	listed, _ := reply.([]any)
	for _, member := range listed {
		members = append(members, fmt.Sprint(member))
	}
	return members, err
}
