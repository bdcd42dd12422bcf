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

// PresentScript takes a cursor, and gives the next one and a page of the members whose terms have not ended.
const PresentScript = `local time, page, present = redis.call('TIME'), redis.call('ZSCAN', KEYS[1], ARGV[1], 'COUNT', 1000), {}
for i = 1, #page[2], 2 do
  if tonumber(page[2][i + 1]) >= time[1] * 1000 + time[2] / 1000 then table.insert(present, page[2][i]) end
end
return {page[1], present}`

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

// Present lists the members. One that enters or leaves meanwhile may be left out.
func (r Roster) Present(ctx context.Context) (members []string, _ error) {
	listed := map[any]bool{} // A roster that has become small is given whole again.
	for cursor := "0"; ; {
		reply, err := r.Client.Query(ctx, "EVAL_RO", PresentScript, "1", r.Key, cursor)
		if err != nil {
			return nil, err
		}
		page := reply.([]any)
		for _, member := range page[1].([]any) {
			if !listed[member] {
				members, listed[member] = append(members, member.(string)), true
			}
		}
		if cursor = page[0].(string); cursor == "0" {
			return members, nil
		}
	}
}
