package recipes

import (
	"context"
	"fmt"
	"time"

	"github.com/regrid/regrid/client"
)

// WindowsScript enters a request in all of its keys, each of which is a sorted set of times, or in none.
const WindowsScript = `local time = redis.call('TIME')
local now = time[1] * 1000 + time[2] / 1000
for i, key in ipairs(KEYS) do
  local length, limit = ARGV[2 * i], ARGV[2 * i + 1]
  if not (length:match('^[1-9]%d*$') and limit:match('^%d+$')) then return redis.error_reply('ERR length is a number from 1, and limit from 0') end
  redis.call('ZPOPMIN', key, math.min(redis.call('ZCOUNT', key, 0, now - length), 100))
  if redis.call('ZCARD', key) >= tonumber(limit) then return 0 end
end
for i, key in ipairs(KEYS) do
  redis.call('ZADD', key, now, ARGV[1])
  redis.call('PEXPIRE', key, ARGV[2 * i])
end
return 1`

// Window admits up to Limit requests in any time of its Length.
type Window struct {
	Key    string
	Length time.Duration
	Limit  int
}

// Admit counts a request, whose name must be new, if all the windows have room. Their keys must share a hash tag.
func Admit(ctx context.Context, c *client.Client, request string, windows ...Window) (bool, error) {
	keys, args := []string{}, []string{request}
	for _, w := range windows {
		keys, args = append(keys, w.Key), append(args, fmt.Sprint(w.Length.Milliseconds()), fmt.Sprint(w.Limit))
	}
	reply, err := c.EvalKeys(ctx, WindowsScript, keys, args)
	return reply == int64(1), err
}
