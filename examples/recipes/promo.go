// Package recipes has the code of docs/recipes.md. Copy it, and change it to suit.
package recipes

import (
	"context"
	"fmt"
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
// The mark has no expiry, since the promo's end may move. GETEX takes it from one that an earlier recipe has left.
const RedeemScript = `if redis.call('EXISTS', KEYS[1]) == 0 then return 'sold out' end
if redis.call('GETEX', KEYS[2], 'PERSIST') then return 'already admitted' end
if redis.call('REG.ADD', KEYS[1], -1, 'MIN', 0)[1] == 0 then return 'sold out' end
redis.call('SET', KEYS[2], 1)
return 'admitted'`

// A promo without a hash tag may have been opened by an earlier recipe, which marked riders outside. So a user
// that may use those keys heeds both marks. Any other needs Open's sign that the earlier recipe did not open it.
const (
	openWithSign = `if redis.call('SET', KEYS[1], ARGV[1], 'NX', 'PX', ARGV[2]) then return redis.call('SET', KEYS[2], 1) end`
	redeemBySign = `if redis.call('EXISTS', KEYS[1]) == 0 then return 'sold out' end
assert(redis.call('GETEX', KEYS[3], 'PERSIST') or KEYS[4], 'this user may not see the riders of a promo that the earlier recipe has opened')
if KEYS[4] and redis.call('GETEX', KEYS[4], 'PERSIST') then return 'already admitted' end
` + RedeemScript
)

// Promo admits each rider once, until its supply is gone. Its Key is best given a hash tag, as in promo:{final}.
// All keys Beside that one are its riders, and stay until Delete.
type Promo struct {
	Client *client.Client
	Key    string
	Supply int
}

// Open starts the promo for a time. If it is running, Open takes the expiry from any marks of an earlier recipe,
// so that any command may move its end.
func (p Promo) Open(ctx context.Context, term time.Duration) error {
	if started, err := p.start(ctx, term); started || err != nil {
		return err
	}
	return p.onAllMarks(ctx, "PERSIST")
}

func (p Promo) start(ctx context.Context, term time.Duration) (bool, error) {
	if !hasTag(p.Key) {
		reply, err := p.Client.EvalKeys(ctx, openWithSign, []string{p.Key, p.sign()}, []string{strconv.Itoa(p.Supply), strconv.FormatInt(term.Milliseconds(), 10)})
		return reply != nil, err
	}
	result, err := p.Client.Set(ctx, p.Key, []byte(strconv.Itoa(p.Supply)), client.IfVersion(0), client.TTL(term))
	return result.Applied, err
}

func (p Promo) sign() string { return p.Key + "{" + p.Key + "}" }

// Redeem takes client.WithID, to repeat a call whose outcome is unknown.
func (p Promo) Redeem(ctx context.Context, rider string, options ...client.Option) (Verdict, error) {
	keys := []string{p.Key, Beside(p.Key, rider)}
	if !hasTag(p.Key) {
		return evalWithOutside(ctx, p.Client, redeemBySign, append(keys, p.sign()), []string{outside(p.Key, rider)}, nil, options...)
	}
	return verdictOf(p.Client.EvalKeys(ctx, RedeemScript, keys, nil, options...))
}

// Extend has a running promo end after that time from now. It first takes the expiry from any marks of an earlier recipe.
func (p Promo) Extend(ctx context.Context, term time.Duration) error {
	if err := p.onAllMarks(ctx, "PERSIST"); err != nil {
		return err
	}
	moved, err := p.Client.Exec(ctx, "PEXPIRE", p.Key, strconv.FormatInt(term.Milliseconds(), 10))
	if err == nil && moved == int64(0) {
		return fmt.Errorf("the promo %s is not running", p.Key)
	}
	return err
}

// Delete ends the promo, and forgets its riders. After an error, call it again.
func (p Promo) Delete(ctx context.Context) error {
	if _, err := p.Client.Delete(ctx, p.Key); err != nil {
		return err
	}
	return p.onAllMarks(ctx, "DEL")
}

// onAllMarks sends a command for each rider's mark, and for the sign.
func (p Promo) onAllMarks(ctx context.Context, command string) error {
	if err := onKeysUnder(ctx, p.Client, Beside(p.Key, ""), command); err != nil || hasTag(p.Key) {
		return err
	}
	if err := onKeysUnder(ctx, p.Client, outside(p.Key, ""), command); err != nil {
		return err
	}
	_, err := p.Client.Exec(ctx, command, p.sign())
	return err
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
