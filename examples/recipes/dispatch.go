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

// moveInAndAssign first moves a ride and minutes that the earlier recipe has left outside.
const moveInAndAssign = `if KEYS[5] and redis.call('EXISTS', KEYS[5]) == 1 then
  redis.call('INCRBY', KEYS[5], redis.call('GET', KEYS[2]) or 0)
  redis.call('RENAME', KEYS[5], KEYS[2])
end
if KEYS[4] and redis.call('EXISTS', KEYS[4]) == 1 then redis.call('RENAME', KEYS[4], KEYS[1]) end
` + AssignScript

// Assign gives a ride to the driver whose lease this is, and books its minutes within a limit. Both lie Beside the lease.
func Assign(ctx context.Context, c *client.Client, driver *client.Lease, ride string, minutes, limit int) (Verdict, error) {
	lease := driver.Key()
	keys := []string{Beside(lease, "ride"), Beside(lease, "minutes"), lease}
	args := []string{strconv.FormatUint(driver.Token(), 10), ride, strconv.Itoa(minutes), strconv.Itoa(limit)}
	if !hasTag(lease) {
		return evalWithOutside(ctx, c, moveInAndAssign, keys, []string{outside(lease, "ride"), outside(lease, "minutes")}, args)
	}
	return verdictOf(c.EvalKeys(ctx, AssignScript, keys, args))
}
