package recipes

import (
	"context"
	"fmt"
	"strings"

	"github.com/regrid/regrid/client"
)

// SpendScript takes an amount off a budget and notes that in its trail. Given a target, it also puts a transfer in its outbox.
const SpendScript = `if not ARGV[1]:match('^[1-9]%d*$') then return redis.error_reply('ERR amount is a number from 1') end
if not KEYS[1]:find('^[^{]*{[^}]+}$') or ARGV[3] and not ARGV[3]:find('^[^{]*{[^}]+}$') then return redis.error_reply('ERR the key of a budget ends with its hash tag') end
local spent = redis.call('REG.ADD', KEYS[1], '-' .. ARGV[1], 'MIN', 0)
if spent[1] == 0 then return 0 end
redis.call('RPUSH', KEYS[1] .. ':trail', redis.call('TIME')[1] .. ' -' .. ARGV[1] .. ' ' .. ARGV[2])
if ARGV[3] then redis.call('RPUSH', KEYS[1] .. ':outbox', spent[2] .. ' ' .. ARGV[1] .. ' ' .. ARGV[3]) end
return 1`

// CreditScript adds an amount, unless the budget has had that number or a later one from its source.
// It compares their digits, since Lua rounds numbers from 2^53 on.
const CreditScript = `if not (ARGV[1]:match('^[1-9]%d*$') and ARGV[3]:match('^[1-9]%d*$')) then return redis.error_reply('ERR amount and number are from 1') end
if not KEYS[1]:find('^[^{]*{[^}]+}$') then return redis.error_reply('ERR the key of a budget ends with its hash tag') end
local last = redis.call('HGET', KEYS[1] .. ':sources', ARGV[2]) or ''
if #ARGV[3] < #last or #ARGV[3] == #last and ARGV[3] <= last then return 0 end
redis.call('HSET', KEYS[1] .. ':sources', ARGV[2], ARGV[3])
redis.call('INCRBY', KEYS[1], ARGV[1])
redis.call('RPUSH', KEYS[1] .. ':trail', redis.call('TIME')[1] .. ' ' .. ARGV[1] .. ' ' .. ARGV[2])
return 1`

// Budget is a balance that never falls below zero, with a trail of all its changes. Key must end with its hash tag.
type Budget struct {
	Client *client.Client
	Key    string
}

// Spend reports false if too little is left.
func (b Budget) Spend(ctx context.Context, amount int64, reason string) (bool, error) {
	return b.run(ctx, SpendScript, fmt.Sprint(amount), reason)
}

// Send is Spend for a transfer to a budget in any slot, which gets the amount by Deliver.
func (b Budget) Send(ctx context.Context, amount int64, target string) (bool, error) {
	return b.run(ctx, SpendScript, fmt.Sprint(amount), target, target)
}

// Credit reports false for a repeat. Each source must give its numbers in rising order, one at a time.
func (b Budget) Credit(ctx context.Context, amount int64, source string, number uint64) (bool, error) {
	return b.run(ctx, CreditScript, fmt.Sprint(amount), source, fmt.Sprint(number))
}

// Deliver credits the oldest transfer of the outbox, and reports false if there is none. Any number of callers may do so at once, and fail at any point.
func (b Budget) Deliver(ctx context.Context) (bool, error) {
	outbox := b.Client.List(b.Key + ":outbox")
	oldest, err := outbox.Range(ctx, 0, 0)
	if len(oldest) == 0 {
		return false, err
	}
	fields := strings.SplitN(oldest[0], " ", 3)
	number, amount, target := fields[0], fields[1], Budget{b.Client, fields[2]}
	if _, err = target.run(ctx, CreditScript, amount, b.Key, number); err == nil {
		_, err = outbox.Remove(ctx, oldest[0])
	}
	return err == nil, err
}

func (b Budget) run(ctx context.Context, script string, args ...string) (bool, error) {
	reply, err := b.Client.Eval(ctx, script, b.Key, args)
	return reply == int64(1), err
}
