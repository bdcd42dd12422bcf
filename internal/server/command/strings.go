package command

import (
	"fmt"

	"github.com/regrid/regrid/internal/op"
)

// This file parses Redis's string and expiry commands.

func parseValue(o op.Op, args [][]byte) (op.Op, error) {
	o.Value = args[0]
	return o, nil
}

func parseMatch(o op.Op, args [][]byte) (op.Op, error) {
	o.Match = args[0]
	return o, nil
}

func parseSet(o op.Op, args [][]byte) (op.Op, error) {
	var expiry expiryOption
	o.Value, args = args[0], args[1:]
	for len(args) > 0 {
		used := 1
		switch {
		case Is(args[0], "nx") && (o.If == op.Always || o.If == op.IfAbsent):
			o.If = op.IfAbsent
		case Is(args[0], "xx") && (o.If == op.Always || o.If == op.IfPresent):
			o.If = op.IfPresent
		case Is(args[0], "get"):
			o.Shape = op.OldValue
		default:
			used = expiry.take(args, "keepttl", op.KeepExpiry)
			if used > 0 {
				break
			}
			if err := takeComparison(&o, args); err != nil {
				return o, err
			}
			used = 2
		}
		args = args[used:]
	}
	err := expiry.apply(&o)
	return o, err
}

func parseSetEx(u unit) parser {
	return func(o op.Op, args [][]byte) (op.Op, error) {
		o.Value = args[1]
		err := u.setPositive(&o, args[0])
		return o, err
	}
}

func parseRange(o op.Op, args [][]byte) (_ op.Op, err error) {
	o.Value = args[1]
	o.Number, err = op.IntArg(args[0])
	if o.Number < 0 {
		err = errOffset
	}
	return o, err
}

func parseGetRange(o op.Op, args [][]byte) (_ op.Op, err error) {
	if o.Min, err = op.IntArg(args[0]); err == nil {
		o.Max, err = op.IntArg(args[1])
	}
	return o, err
}

func parseDelEx(o op.Op, args [][]byte) (_ op.Op, err error) {
	if len(args) > 2 {
		return o, errSyntax
	}
	if len(args) > 0 {
		err = takeComparison(&o, args)
	}
	return o, err
}

func parseGetEx(o op.Op, args [][]byte) (op.Op, error) {
	var expiry expiryOption
	for len(args) > 0 {
		used := expiry.take(args, "persist", op.NoExpiry)
		if used == 0 {
			return o, errSyntax
		}
		args = args[used:]
	}
	err := expiry.apply(&o)
	return o, err
}

func parseExpire(u unit) parser {
	return func(o op.Op, args [][]byte) (_ op.Op, err error) {
		if o.Flags, err = parseExpireFlags(args[1:]); err == nil {
			err = u.set(&o, args[0])
		}
		return o, err
	}
}

func parseExpireFlags(args [][]byte) (flags op.Flags, _ error) {
	for _, arg := range args {
		switch {
		case Is(arg, "nx"):
			flags |= op.IfLasting
		case Is(arg, "xx"):
			flags |= op.IfExpiring
		case Is(arg, "gt"):
			flags |= op.IfLater
		case Is(arg, "lt"):
			flags |= op.IfSooner
		default:
			return 0, BadArgument{fmt.Errorf("ERR Unsupported option %s", printable(arg))}
		}
	}
	switch {
	case flags&op.IfLasting != 0 && flags != op.IfLasting:
		return 0, errNXAndOthers
	case flags&op.IfLater != 0 && flags&op.IfSooner != 0:
		return 0, errGTAndLT
	}
	return flags, nil
}
