package op

import (
	"bytes"
	"math"
	"math/big"

	"github.com/regrid/regrid/internal/longdouble"
)

// ParseInt reads a signed 64-bit decimal as strictly as Redis does: no plus
// sign, spaces or leading zeros. So each number has one spelling.
func ParseInt(text []byte) (int64, bool) {
	digits, limit := text, uint64(math.MaxInt64)
	if len(text) > 0 && text[0] == '-' {
		digits, limit = text[1:], limit+1
	}
	if len(digits) == 0 || len(digits) > 19 || (digits[0] == '0' && len(text) > 1) {
		return 0, false
	}
	var n uint64
	for _, c := range digits {
		if c < '0' || c > '9' {
			return 0, false
		}
		n = n*10 + uint64(c-'0')
	}
	if len(digits) < len(text) {
		return -int64(n), n <= limit
	}
	return int64(n), n <= limit
}

// Redis adds floats in x86's long double. The same precision and range give
// the same digits, so that 0.1 plus 0.2 is 0.3.
const (
	floatPrecision = longdouble.Precision
	maxFloatExp    = longdouble.MaxExp
	floatDecimals  = 17
)

// MaxFloatText is the length from which a text is no float.
const MaxFloatText = longdouble.MaxText

// ParseFloat reads a number as INCRBYFLOAT does. It may be infinite.
func ParseFloat(text []byte) (*big.Float, bool) { return longdouble.Parse(text) }

// RespellFloat gives all notations of a number the same text, and leaves any other text as it is.
func RespellFloat(text []byte) []byte {
	if f, ok := ParseFloat(text); ok {
		return f.Append(nil, 'p', 0)
	}
	return text
}

// Finite reports whether f is within the range of a stored float.
func Finite(f *big.Float) bool {
	return !f.IsInf() && f.MantExp(nil) <= maxFloatExp
}

// AppendFloat writes a finite f without an exponent or trailing zeros.
func AppendFloat(dst []byte, f *big.Float) []byte {
	// Anything this small prints as zero, and working that out is slow.
	if f.MantExp(nil) < -floatPrecision {
		return append(dst, '0')
	}
	text := f.Append(nil, 'f', floatDecimals)
	text = bytes.TrimSuffix(bytes.TrimRight(text, "0"), []byte("."))
	if string(text) == "-0" {
		text = text[1:]
	}
	return append(dst, text...)
}

// FloatBounds returns the bounds of an AddFloat. A missing one is infinite.
func (o *Op) FloatBounds() (low, high *big.Float, ok bool) {
	low, high, ok = new(big.Float).SetInf(true), new(big.Float).SetInf(false), true
	if o.Flags&HasMin != 0 {
		low, ok = ParseFloat(o.FloatMin)
	}
	if ok && o.Flags&HasMax != 0 {
		high, ok = ParseFloat(o.FloatMax)
	}
	return low, high, ok
}
