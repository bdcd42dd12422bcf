// Package recipes has the code of docs/recipes.md. Copy it, and change it to suit.
package recipes

import (
	"context"
	"fmt"
	"strconv"

	"github.com/regrid/regrid/client"
)

// Verdict is what a rider is told about a promo.
type Verdict string

// The verdicts.
const (
	Admitted        Verdict = "admitted"
	AlreadyAdmitted Verdict = "already admitted"
	SoldOut         Verdict = "sold out"
)

// MaxRider is the highest rider number for which a register has a bit.
const MaxRider = 8*(client.MaxValue-10) - 1

// RedeemScript keeps a promo in one register: ten digits that count the riders admitted,
// and then a bit for each rider.
const RedeemScript = `if not (ARGV[1]:match('^%d+$') and ARGV[2]:match('^%d+$')) then return redis.error_reply('ERR rider and supply are numbers from 0') end
local mark, supply = 80 + ARGV[1], tonumber(ARGV[2])
if redis.call('GETBIT', KEYS[1], mark) == 1 then return 'already admitted' end
local count = tonumber(redis.call('GETRANGE', KEYS[1], 0, 9)) or 0
if count >= supply then return 'sold out' end
redis.call('SETRANGE', KEYS[1], 0, string.format('%010d', count + 1))
redis.call('SETBIT', KEYS[1], mark, 1)
return 'admitted'`

// Promo admits each rider once, until its supply is gone.
type Promo struct {
	Client *client.Client
	Key    string
	Supply int
}

// Redeem takes client.WithID, to repeat a call whose outcome is unknown.
func (p Promo) Redeem(ctx context.Context, rider int, options ...client.Option) (Verdict, error) {
	if rider < 0 || rider > MaxRider {
		return "", fmt.Errorf("rider %d is not from 0 to %d", rider, MaxRider)
	}
	reply, err := p.Client.Eval(ctx, RedeemScript, p.Key, []string{strconv.Itoa(rider), strconv.Itoa(p.Supply)}, options...)
	verdict, _ := reply.(string)
	return Verdict(verdict), err
}

// Count returns the number of riders admitted.
func (p Promo) Count(ctx context.Context) (int, error) {
	reply, err := p.Client.Query(ctx, "GETRANGE", p.Key, "0", "9")
	if digits, _ := reply.(string); digits != "" {
		return strconv.Atoi(digits)
	}
	return 0, err
}

// RedeemByNameScript keeps a small promo in a set of its riders' names.
const RedeemByNameScript = `if not ARGV[2]:match('^%d+$') then return redis.error_reply('ERR supply is a number from 0') end
if redis.call('SISMEMBER', KEYS[1], ARGV[1]) == 1 then return 'already admitted' end
if redis.call('SCARD', KEYS[1]) >= tonumber(ARGV[2]) then return 'sold out' end
redis.call('SADD', KEYS[1], ARGV[1])
return 'admitted'`

// NamedPromo is a Promo for riders with names, all of which must fit in one set.
type NamedPromo Promo

// Redeem is as for a Promo.
func (p NamedPromo) Redeem(ctx context.Context, rider string, options ...client.Option) (Verdict, error) {
	reply, err := p.Client.Eval(ctx, RedeemByNameScript, p.Key, []string{rider, strconv.Itoa(p.Supply)}, options...)
	verdict, _ := reply.(string)
	return Verdict(verdict), err
}
