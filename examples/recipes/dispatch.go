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

// moveInAndAssign first takes in the ride and the minutes that an earlier recipe has left outside, and deletes them there.
// They may be mere copies. A note then has the count and the copies' versions from when they were made, and only what has changed since is new.
// A key that exists inside keeps its end. Another gets the time that is left, and the very same end unless the clocks have stepped.
// It uses no RENAME, which needs more rights than the earlier recipe did.
const moveInAndAssign = `if KEYS[4] and redis.call('EXISTS', KEYS[4], KEYS[5], KEYS[6]) > 0 then
  local noted, rideVersion, minutesVersion = (redis.call('GET', KEYS[6]) or '0 0 0 0 0'):match('^%d+ %d+ (%S+) (%d+) (%d+)')
  local function changed(from, version)
    local present = redis.call('REG.GET', from)[1]
    return present > 0 and present ~= tonumber(version)
  end
  local function moveIfAbsent(from, to)
    if not redis.call('SET', to, redis.call('GET', from), 'NX') then return false end
    local left, ends = redis.call('PTTL', from), redis.call('PEXPIRETIME', from)
    if left > 0 then redis.call('PEXPIRE', to, left) end
    if left > 0 and math.abs(redis.call('PEXPIRETIME', to) - ends) < 1000 then redis.call('PEXPIREAT', to, ends) end
    return true
  end
  if changed(KEYS[4], rideVersion) then moveIfAbsent(KEYS[4], KEYS[1]) end
  if changed(KEYS[5], minutesVersion) and not moveIfAbsent(KEYS[5], KEYS[2]) then
    local inner, outer = tonumber(redis.call('GET', KEYS[2])), tonumber(redis.call('GET', KEYS[5]))
    local shared = math.min(inner, outer) >= tonumber(noted) and noted or 0
    redis.call('INCRBY', KEYS[2], outer - shared)
  end
  redis.call('DEL', KEYS[4], KEYS[5], KEYS[6])
end
` + AssignScript

// Assign gives a ride to the driver whose lease this is, and books its minutes within a limit. Both lie Beside the lease.
func Assign(ctx context.Context, c *client.Client, driver *client.Lease, ride string, minutes, limit int) (Verdict, error) {
	lease := driver.Key()
	keys := []string{Beside(lease, "ride"), Beside(lease, "minutes"), lease}
	args := []string{strconv.FormatUint(driver.Token(), 10), ride, strconv.Itoa(minutes), strconv.Itoa(limit)}
	if !hasTag(lease) {
		others := []string{outside(lease, "ride"), outside(lease, "minutes"), outside(lease, "minutes:shared")}
		return evalWithOutside(ctx, c, moveInAndAssign, keys, others, args)
	}
	return verdictOf(c.EvalKeys(ctx, AssignScript, keys, args))
}
