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

// shareAndAssign keeps the ride and the minutes outside too, where callers of the earlier recipe have them, if the user may.
// A note has both places' versions, and the count, from when they were last made equal. So whichever has changed since is the true one, also
// after a reset. If both have, it adds up what each has gained, or all of both if one has shrunk.
// The note lies outside and never expires, so that it is there whenever the copies are, and a backup of the prefix has neither.
// It has its own version too. If an import has given it another, only the count tells whether the copies have changed.
// A copy gets the time that is left, and the very same end unless the clocks have stepped. So the note has the ends too, and one is copied only if it has changed.
// It uses no COPY and no hash, which need more rights than the earlier recipe did.
const shareAndAssign = `local function assign()
` + AssignScript + `
end
if not KEYS[4] then return assign() end
local function version(i) return redis.call('REG.GET', KEYS[i])[1] end
local function count(i) return tonumber(redis.call('GET', KEYS[i]) or 0) end
local note = {}
for number in (redis.call('GET', KEYS[6]) or ''):gmatch('%S+') do note[#note + 1] = tonumber(number) end
local function noted(i) return note[i] or 0 end
local function changed(i) return version(i) ~= noted(i) end
local function ending(i) return redis.call('PEXPIRETIME', KEYS[i]) end
local ends = {note[7], note[8], false, note[9], note[10]}
local function endAlike(i, j) return ending(i) == ending(j) or ending(i) == ends[i] and ending(j) == ends[j] end
local function endWith(from, to)
  local left = redis.call('PTTL', KEYS[from])
  if left <= 0 or redis.call('PEXPIRE', KEYS[to], left, 'NX') == 0 then return end
  if math.abs(ending(to) - ending(from)) < 1000 then redis.call('PEXPIREAT', KEYS[to], ending(from)) end
  ends[from], ends[to] = ending(from), ending(to)
end
local function copy(from, to)
  local value = redis.call('GET', KEYS[from])
  if not value then return redis.call('DEL', KEYS[to]) end
  if endAlike(from, to) then return redis.call('SET', KEYS[to], value, 'KEEPTTL') end
  redis.call('SET', KEYS[to], value)
  endWith(from, to)
end
if version(6) > noted(6) + 1 and count(5) == noted(3) then note[4], note[5] = version(4), version(5) end
if changed(4) and (not changed(1) or version(4) > 0) then copy(4, 1) end
if changed(5) and not changed(2) then copy(5, 2)
elseif changed(5) and version(5) > 0 then
  local shared = math.min(count(2), count(5)) >= noted(3) and noted(3) or 0
  redis.call('INCRBY', KEYS[2], count(5) - shared)
  endWith(5, 2)
end
local verdict = assign()
copy(1, 4)
copy(2, 5)
redis.call('SET', KEYS[6], '')
redis.call('SET', KEYS[6], string.format('%d %d %d %d %d %d %d %d %d %d',
  version(1), version(2), count(2), version(4), version(5), version(6), ending(1), ending(2), ending(4), ending(5)))
return verdict`

// Assign gives a ride to the driver whose lease this is, and books its minutes within a limit. Both lie Beside the lease.
func Assign(ctx context.Context, c *client.Client, driver *client.Lease, ride string, minutes, limit int) (Verdict, error) {
	lease := driver.Key()
	keys := []string{Beside(lease, "ride"), Beside(lease, "minutes"), lease}
	args := []string{strconv.FormatUint(driver.Token(), 10), ride, strconv.Itoa(minutes), strconv.Itoa(limit)}
	if !hasTag(lease) {
		others := []string{outside(lease, "ride"), outside(lease, "minutes"), outside(lease, "minutes:shared")}
		return evalWithOutside(ctx, c, shareAndAssign, keys, others, args)
	}
	return verdictOf(c.EvalKeys(ctx, AssignScript, keys, args))
}
