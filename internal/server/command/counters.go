package command

import (
	"math"

	"github.com/regrid/regrid/internal/op"
)

// This file parses Redis's counter commands.

func parseIncrement(o op.Op, args [][]byte) (_ op.Op, err error) {
	o.Number, err = op.IntArg(args[0])
	return o, err
}

func parseDecrement(o op.Op, args [][]byte) (op.Op, error) {
	n, err := op.IntArg(args[0])
	if n == math.MinInt64 {
		return o, errDecrement
	}
	o.Number = -n
	return o, err
}

var defaultStep = []byte("1")

// parseIncrEx first collects the numbers as text, since BYFLOAT may come after
// the bounds whose type it decides.
func parseIncrEx(o op.Op, args [][]byte) (op.Op, error) {
	var expiry expiryOption
	hasStep := false
	o.Value = defaultStep
	for len(args) > 0 {
		used, hasArg := 2, len(args) > 1
		switch word := args[0]; {
		case hasArg && !hasStep && Is(word, "byint"):
			hasStep, o.Value = true, args[1]
		case hasArg && !hasStep && Is(word, "byfloat"):
			hasStep, o.Value, o.Code = true, args[1], op.AddFloat
		case hasArg && o.Flags&op.HasMin == 0 && Is(word, "lbound"):
			o.Flags, o.FloatMin = o.Flags|op.HasMin, args[1]
		case hasArg && o.Flags&op.HasMax == 0 && Is(word, "ubound"):
			o.Flags, o.FloatMax = o.Flags|op.HasMax, args[1]
		case Is(word, "saturate"):
			o.Flags, used = o.Flags|op.Saturate, 1
		case Is(word, "enx"):
			o.Flags, used = o.Flags|op.IfLasting, 1
		default:
			used = expiry.take(args, "persist", op.NoExpiry)
			if used == 0 {
				return o, errSyntax
			}
		}
		args = args[used:]
	}
	if err := expiry.apply(&o); err != nil {
		return o, err
	}
	if o.Flags&op.IfLasting != 0 && o.Millis == 0 {
		return o, errENX
	}
	if o.Code == op.AddFloat {
		return o, checkFloatBounds(&o)
	}
	return withIntegers(o)
}

// withIntegers replaces the texts of a step and its bounds with their numbers.
func withIntegers(o op.Op) (_ op.Op, err error) {
	o.Number, err = op.IntArg(o.Value)
	if err == nil && o.Flags&op.HasMin != 0 {
		o.Min, err = op.IntArg(o.FloatMin)
	}
	if err == nil && o.Flags&op.HasMax != 0 {
		o.Max, err = op.IntArg(o.FloatMax)
	}
	if err == nil && hasBothBounds(&o) && o.Min > o.Max {
		err = errBounds
	}
	o.Value, o.FloatMin, o.FloatMax = nil, nil, nil
	return o, err
}

func checkFloatBounds(o *op.Op) error {
	low, high, ok := o.FloatBounds()
	switch {
	case !ok:
		return op.NotFloat
	case low.Cmp(high) > 0:
		return errBounds
	}
	return nil
}

// ParsedDigits bounds the digits of floats that the parsing of a command converts, which is slow even if it then fails.
func ParsedDigits(args [][]byte) (digits int) {
	for i := 1; i < len(args) && Is(args[0], "increx"); i++ {
		if Is(args[i-1], "lbound") || Is(args[i-1], "ubound") {
			digits += min(len(args[i]), op.MaxFloatText)
		}
	}
	return digits
}
