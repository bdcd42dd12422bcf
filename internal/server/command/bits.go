package command

import (
	"math"

	"github.com/regrid/regrid/internal/op"
)

var (
	errBitOffset = op.NewFailure("ERR bit offset is not an integer or out of range")
	errBitValue  = op.NewFailure("ERR bit is not an integer or out of range")
	errBitSought = op.NewFailure("ERR The bit argument must be 1 or 0.")
)

func parseBitOffset(o op.Op, args [][]byte) (op.Op, error) {
	offset, ok := op.ParseInt(args[0])
	if !ok || offset < 0 || offset > math.MaxUint32 {
		return o, errBitOffset
	}
	o.Number = offset
	return o, nil
}

// takeBit reports whether the word is 0 or 1.
func takeBit(o *op.Op, word []byte) bool {
	if string(word) == "1" {
		o.Flags |= op.BitOn
	}
	return string(word) == "0" || string(word) == "1"
}

func parseSetBit(o op.Op, args [][]byte) (op.Op, error) {
	o, err := parseBitOffset(o, args)
	if err == nil && !takeBit(&o, args[1]) {
		err = errBitValue
	}
	return o, err
}

func parseBitPos(o op.Op, args [][]byte) (op.Op, error) {
	if _, err := op.IntArg(args[0]); err != nil {
		return o, err
	}
	if !takeBit(&o, args[0]) {
		return o, errBitSought
	}
	return parseBitRange(o, args[1:])
}

// parseBitRange reads [start [end [BYTE | BIT]]].
func parseBitRange(o op.Op, args [][]byte) (_ op.Op, err error) {
	o.Max = -1
	if len(args) > 3 {
		return o, errSyntax
	}
	if len(args) > 0 {
		if o.Min, err = op.IntArg(args[0]); err != nil {
			return o, err
		}
	}
	if len(args) == 3 && Is(args[2], "bit") {
		o.Flags |= op.InBits
	} else if len(args) == 3 && !Is(args[2], "byte") {
		return o, errSyntax
	}
	if len(args) > 1 {
		o.Flags |= op.HasMax
		o.Max, err = op.IntArg(args[1])
	}
	return o, err
}
