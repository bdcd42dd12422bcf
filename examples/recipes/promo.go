// Package recipes has the code of docs/recipes.md. Copy it, and change it to suit.
package recipes

import (
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/regrid/regrid/client"
)

// Verdict is the outcome of a recipe.
type Verdict string

// The verdicts of a promo.
const (
	Admitted        Verdict = "admitted"
	AlreadyAdmitted Verdict = "already admitted"
	SoldOut         Verdict = "sold out"
)

// RedeemScript takes one from a promo's supply, which is its first key, and marks the rider in its second.
// The mark is a copy of the supply, and so ends with it.
const RedeemScript = `if redis.call('EXISTS', KEYS[2]) == 1 then return 'already admitted' end
if redis.call('REG.ADD', KEYS[1], -1, 'MIN', 0)[1] == 0 then return 'sold out' end
redis.call('COPY', KEYS[1], KEYS[2])
return 'admitted'`

// A promo without a hash tag may be shared with callers of the earlier recipe, which mark riders outside. So a user
// that may use those keys heeds and leaves both marks. Any other needs Open's sign that the earlier recipe did not open it.
const (
	openWithSign = `if redis.call('SET', KEYS[1], ARGV[1], 'NX', 'PX', ARGV[2]) then redis.call('COPY', KEYS[1], KEYS[2], 'REPLACE') end`
	redeemBySign = `if redis.call('EXISTS', KEYS[1]) > redis.call('EXISTS', KEYS[3]) then
  assert(KEYS[4], 'this user may not see the riders of a promo that the earlier recipe has opened')
end
if KEYS[4] and redis.call('EXISTS', KEYS[4]) == 1 then return 'already admitted' end
local function redeem()
` + RedeemScript + `
end
local verdict = redeem()
if KEYS[4] and verdict == 'admitted' then redis.call('COPY', KEYS[1], KEYS[4]) end
return verdict`
)

// Promo admits each rider once, until its supply is gone. Its Key is best given a hash tag, as in promo:{final}.
type Promo struct {
	Client *client.Client
	Key    string
	Supply int
}

// Open starts the promo for a time, unless it is running.
func (p Promo) Open(ctx context.Context, term time.Duration) error {
	if !hasTag(p.Key) {
		_, err := p.Client.EvalKeys(ctx, openWithSign, []string{p.Key, p.sign()}, []string{strconv.Itoa(p.Supply), strconv.FormatInt(term.Milliseconds(), 10)})
		return err
	}
	_, err := p.Client.Set(ctx, p.Key, []byte(strconv.Itoa(p.Supply)), client.IfVersion(0), client.TTL(term))
	return err
}

func (p Promo) sign() string { return p.Key + "{" + p.Key + "}" }

// Redeem takes client.WithID, to repeat a call whose outcome is unknown.
func (p Promo) Redeem(ctx context.Context, rider string, options ...client.Option) (Verdict, error) {
	keys := []string{p.Key, Beside(p.Key, rider)}
	if !hasTag(p.Key) {
		verdict, err := evalWithOutside(ctx, p.Client, redeemBySign, append(keys, p.sign()), []string{outside(p.Key, rider)}, nil, options...)
		if refusal, _ := errors.AsType[client.ServerError](err); refusal.Prefix() != "IDREUSED" {
			return verdict, err
		}
		keys[1] = outside(p.Key, rider) // The id may have run with the earlier recipe.
	}
	return verdictOf(p.Client.EvalKeys(ctx, RedeemScript, keys, nil, options...))
}

// Count returns the number of riders that a running promo has admitted.
func (p Promo) Count(ctx context.Context) (int, error) {
	left, err := p.Client.Number(ctx, p.Key)
	return p.Supply - int(left), err
}

// RedeemByNameScript keeps a promo in a set of its riders' names.
const RedeemByNameScript = `if not ARGV[2]:match('^%d+$') then return redis.error_reply('ERR supply is a number from 0') end
if redis.call('SISMEMBER', KEYS[1], ARGV[1]) == 1 then return 'already admitted' end
if redis.call('SCARD', KEYS[1]) >= tonumber(ARGV[2]) then return 'sold out' end
redis.call('SADD', KEYS[1], ARGV[1])
return 'admitted'`

// NamedPromo takes less memory than a Promo, but all its riders must fit in one set.
type NamedPromo Promo

// Redeem is as for a Promo.
func (p NamedPromo) Redeem(ctx context.Context, rider string, options ...client.Option) (Verdict, error) {
	reply, err := p.Client.Eval(ctx, RedeemByNameScript, p.Key, []string{rider, strconv.Itoa(p.Supply)}, options...)
	verdict, _ := reply.(string)
	return Verdict(verdict), err
}
