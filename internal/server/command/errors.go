package command

import (
	"errors"
	"fmt"

	"github.com/regrid/regrid/internal/op"
)

// Clients match on Redis's texts, so those are kept to the letter.
var (
	errSyntax       = errors.New("ERR syntax error")
	errExpireTime   = errors.New("ERR invalid expire time")
	errOffset       = errors.New("ERR offset is out of range")
	errDecrement    = errors.New("ERR decrement would overflow")
	errENX          = errors.New("ERR ENX flag requires an expiration")
	errNXAndOthers  = errors.New("ERR NX and XX, GT or LT options at the same time are not compatible")
	errGTAndLT      = errors.New("ERR GT and LT options at the same time are not compatible")
	errNegativeKeys = errors.New("ERR Number of keys can't be negative")
	errTooFewArgs   = errors.New("ERR Number of keys can't be greater than number of args")
	errNoScript     = errors.New("NOSCRIPT No matching script. Please use EVAL.") //nolint:staticcheck,revive // Redis's text
)

var (
	errKeyTooLong  = fmt.Errorf("ERR key is longer than %d bytes", op.MaxKey)
	errTooLarge    = fmt.Errorf("ERR command is larger than %d bytes", op.MaxSize)
	errMultiLength = fmt.Errorf("ERR a transaction holds 1 to %d commands", op.MaxSteps)
	errIDInMulti   = errors.New("ERR a transaction cannot hold operation ids: end it with ONCE id EXEC")
	errVersion     = errors.New("ERR version or token is not an integer or out of range")
	errTimeout     = errors.New("ERR timeout is not an integer or out of range")
	errBounds      = errors.New("ERR the lower bound is above the upper bound")
	errDigest      = errors.New("ERR IFDEQ and IFDNE are not supported: use IFEQ, IFNE or REG.SET with IFVER")
)

// ErrOtherKey refuses a script's command on a key that the script did not name.
var ErrOtherKey = Unsupported{errors.New("ERR a script can use only the keys that it was given in KEYS")}

// BadArgument is an error in a command's arguments that Valkey finds only when it runs the command.
// So it does not abort a transaction.
type BadArgument struct{ error }

func (b BadArgument) Unwrap() error { return b.error }

// ErrDatabase refuses SELECT of another database than the first.
var ErrDatabase = errors.New("ERR DB index is out of range: there is only database 0")

var (
	errCallArity      = errors.New("ERR Wrong number of args calling command from script")
	errCallNotAllowed = errors.New("ERR This command is not allowed from script")
)
