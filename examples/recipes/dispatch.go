package recipes

import (
	"context"
	"strconv"

	"github.com/regrid/regrid/client"
)

// AssignScript keeps "token ride", and refuses a token below the one that it has.
const AssignScript = `if not ARGV[1]:match('^%d+$') then return redis.error_reply('ERR the token is a number from 0') end
local highest = tonumber((redis.call('GET', KEYS[1]) or '0'):match('^%d+'))
if tonumber(ARGV[1]) < highest then return 0 end
redis.call('SET', KEYS[1], ARGV[1] .. ' ' .. ARGV[2])
return 1`

// Assign records a driver's ride under the token of the lease on that driver. It reports
// false if a later holder has been there, as after a long pause of this process.
func Assign(ctx context.Context, c *client.Client, key string, token uint64, ride string) (bool, error) {
	reply, err := c.Eval(ctx, AssignScript, key, []string{strconv.FormatUint(token, 10), ride})
	return reply == int64(1), err
}
