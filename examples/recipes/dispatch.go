package recipes

import (
	"context"
	"strconv"

	"github.com/regrid/regrid/client"
)

// The verdicts of Assign.
const (
	Assigned  Verdict = "assigned"
	OverQuota Verdict = "over quota"
	LeaseLost Verdict = "lease lost"
)

// AssignScript gets the keys of a driver's ride, minutes and lease. It changes the first two together, and only while the lease is held.
const AssignScript = `local token, ride, minutes, limit = unpack(ARGV)
if not (minutes:match('^%d+$') and limit:match('^%d+$')) then return redis.error_reply('ERR minutes and limit are numbers from 0') end
if (redis.call('GET', KEYS[2]) or 0) + minutes > tonumber(limit) then return 'over quota' end
if redis.call('REG.SET', KEYS[1], ride, 'IFLEASE', KEYS[3], token)[1] == 0 then return 'lease lost' end
redis.call('INCRBY', KEYS[2], minutes)
return 'assigned'`

// Assign gives a ride to the driver whose lease this is, and books its minutes within a limit.
// The lease's key must have no braces, since it becomes the hash tag of the driver's other keys.
func Assign(ctx context.Context, c *client.Client, driver *client.Lease, ride string, minutes, limit int) (Verdict, error) {
	tag := "{" + driver.Key() + "}"
	args := []string{strconv.FormatUint(driver.Token(), 10), ride, strconv.Itoa(minutes), strconv.Itoa(limit)}
	reply, err := c.EvalKeys(ctx, AssignScript, []string{tag + ":ride", tag + ":minutes", driver.Key()}, args)
	verdict, _ := reply.(string)
	return Verdict(verdict), err
}
