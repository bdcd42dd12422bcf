package command

import (
	"errors"
	"fmt"

	"github.com/regrid/regrid/internal/op"
)

// Clients match on Redis's texts, so those are kept to the letter.
var (
	errSyntax       = op.NewFailure("ERR syntax error")
	errExpireTime   = op.NewFailure("ERR invalid expire time")
	errOffset       = op.NewFailure("ERR offset is out of range")
	errDecrement    = op.NewFailure("ERR decrement would overflow")
	errENX          = op.NewFailure("ERR ENX flag requires an expiration")
	errNXAndOthers  = op.NewFailure("ERR NX and XX, GT or LT options at the same time are not compatible")
	errGTAndLT      = op.NewFailure("ERR GT and LT options at the same time are not compatible")
	errNegativeKeys = errors.New("ERR Number of keys can't be negative")
	errTooFewArgs   = errors.New("ERR Number of keys can't be greater than number of args")
)

var (
	errKeyTooLong  = fmt.Errorf("ERR key is longer than %d bytes", op.MaxKey)
	errTooLarge    = fmt.Errorf("ERR command is larger than %d bytes", op.MaxSize)
	errMultiLength = fmt.Errorf("ERR a transaction holds 1 to %d commands", op.MaxSteps)
	errIDInMulti   = errors.New("ERR a transaction cannot hold operation ids: end it with ONCE id EXEC")
	errVersion     = op.NewFailure("ERR version or token is not an integer or out of range")
	errTimeout     = op.NewFailure("ERR timeout is not an integer or out of range")
	errBounds      = op.NewFailure("ERR the lower bound is above the upper bound")
	errDigest      = errors.New("ERR IFDEQ and IFDNE are not supported: use IFEQ, IFNE or REG.SET with IFVER")
)

// ErrNoScript refuses an EVALSHA of a script that the node does not have.
var ErrNoScript = errors.New("NOSCRIPT No matching script. Please use EVAL.") //nolint:staticcheck,revive // Redis's text

// ErrOtherKey refuses a script's command on a key that the script may not name.
var ErrOtherKey = errors.New(`ERR a script can use only the keys that it was given in KEYS, and after "regrid upgrade finish" others with one of their hash tags`)

// BadArgument is an error in a command's arguments that Valkey finds only when it runs the command.
// So it does not abort a transaction.
type BadArgument struct{ error }

func (b BadArgument) Unwrap() error { return b.error }

// FailsAlone reports whether an error of parsing is a failure, as package op has it, and no refusal.
func FailsAlone(err error) bool {
	_, bad := errors.AsType[BadArgument](err)
	return bad || op.IsFailure(err)
}

// ErrDatabase refuses SELECT of another database than the first.
var ErrDatabase = errors.New("ERR DB index is out of range: there is only database 0")

var (
	errCallArity      = op.NewFailure("ERR Wrong number of args calling command from script")
	errCallNotAllowed = op.NewFailure("ERR This command is not allowed from script")
	errCheckArity     = errors.New("ERR LEASE.CHECK needs a key and a token")
	errCallNeedsAdmin = errors.New("ERR This command is not allowed from script, since it needs an admin")
)
