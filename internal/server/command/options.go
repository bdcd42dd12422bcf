package command

import (
	"math"

	"github.com/regrid/regrid/internal/op"
)

// Is reports whether arg is the given lower-case word, in any case.
func Is(arg []byte, word string) bool { return op.Is(arg, word) }

func parseVersion(arg []byte) (uint64, error) {
	n, ok := op.ParseInt(arg)
	if !ok || n < 0 {
		return 0, errVersion
	}
	return uint64(n), nil
}

// unit is one of Redis's four ways to give an expiry.
type unit struct {
	expiry op.Expiry
	millis int64
}

var (
	inSeconds = unit{op.ExpireIn, 1000}
	inMillis  = unit{op.ExpireIn, 1}
	atSeconds = unit{op.ExpireAt, 1000}
	atMillis  = unit{op.ExpireAt, 1}
)

// maxRelative leaves room to add the present Unix time in milliseconds.
const maxRelative = math.MaxInt64 - 1<<43

// set gives o an expiry, which may be in the past.
func (u unit) set(o *op.Op, arg []byte) error {
	n, err := op.IntArg(arg)
	if err != nil {
		return err
	}
	o.Expiry, o.Millis = u.expiry, n*u.millis
	if o.Millis/u.millis != n || (u.expiry == op.ExpireIn && o.Millis > maxRelative) {
		return errExpireTime
	}
	return nil
}

// setPositive is set for the commands that refuse zero and less.
func (u unit) setPositive(o *op.Op, arg []byte) error {
	err := u.set(o, arg)
	if err == nil && o.Millis <= 0 {
		return errExpireTime
	}
	return err
}

// expiryOption collects EX, PX, EXAT, PXAT, KEEPTTL or PERSIST. As in Redis, an
// option may be repeated, and its number is checked after all the syntax.
type expiryOption struct {
	given bool
	unit  unit
	arg   []byte
}

// take reads an option from the start of args, and returns how many arguments
// it used: none if that is not a fitting option. The command's option without
// a number is the given word, which means the given expiry.
func (e *expiryOption) take(args [][]byte, word string, meaning op.Expiry) int {
	next, used := expiryOption{given: true}, 2
	switch {
	case Is(args[0], word):
		next.unit, used = unit{expiry: meaning}, 1
	case Is(args[0], "ex"):
		next.unit = inSeconds
	case Is(args[0], "px"):
		next.unit = inMillis
	case Is(args[0], "exat"):
		next.unit = atSeconds
	case Is(args[0], "pxat"):
		next.unit = atMillis
	default:
		return 0
	}
	if len(args) < used || (e.given && e.unit != next.unit) {
		return 0
	}
	next.arg = args[used-1]
	*e = next
	return used
}

func (e *expiryOption) apply(o *op.Op) error {
	if e.unit.millis != 0 {
		return e.unit.setPositive(o, e.arg)
	}
	if e.given {
		o.Expiry = e.unit.expiry
	}
	return nil
}

// takeComparison reads IFEQ or IFNE and its value from the start of args.
func takeComparison(o *op.Op, args [][]byte) error {
	switch {
	case len(args) < 2 || o.If != op.Always:
		return errSyntax
	case Is(args[0], "ifeq"):
		o.If = op.IfEqual
	case Is(args[0], "ifne"):
		o.If = op.IfNotEqual
	case Is(args[0], "ifdeq"), Is(args[0], "ifdne"):
		return errDigest
	default:
		return errSyntax
	}
	o.Match = args[1]
	return nil
}
