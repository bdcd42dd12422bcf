package op

import (
	"encoding/binary"
	"bytes"
	"math"
	"math/big"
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
	n, rest := uint64(0), digits
	for ; len(rest) >= 8; rest = rest[8:] { // The time in an id has 16.
		eight, ok := eightDigits(binary.LittleEndian.Uint64(rest))
		if !ok {
			return 0, false
		}
		n = n*1e8 + eight
	}
	for _, c := range rest {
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

// eightDigits reads them from a word whose lowest byte is the first.
func eightDigits(word uint64) (n uint64, ok bool) {
	const each = 0x0101_0101_0101_0101
	// A digit leaves 0 to 9, to which 6 can be added within four bits.
	n = word ^ '0'*each
	ok = (n|(n+6*each))&(0xf0*each) == 0
	// Neighbours are joined into pairs, fours and the whole.
	n = (n*10 + n>>8) & 0x00ff_00ff_00ff_00ff
	n = (n*100 + n>>16) & 0x0000_ffff_0000_ffff
	return (n*10_000 + n>>32) & 0xffff_ffff, ok
}

// Redis adds floats in x86's long double. The same precision and range give
// the same digits, so that 0.1 plus 0.2 is 0.3.
const (
	floatPrecision = 64
	maxFloatExp    = 16384
	minFloatExp    = -16444
	floatDecimals  = 17
)

// MaxFloatText is the length from which a text is no float.
const MaxFloatText = 5 << 10

// ParseFloat reads a number as INCRBYFLOAT does. It may be infinite.
func ParseFloat(text []byte) (*big.Float, bool) {
	if len(text) >= MaxFloatText || bytes.IndexByte(text, '_') >= 0 {
		return nil, false
	}
	text = bytes.Replace(bytes.ToLower(text), []byte("infinity"), []byte("inf"), 1)
	base := 0
	if !bytes.Contains(text, []byte("0x")) {
		base = 10
		if bytes.IndexByte(text, 'p') >= 0 {
			return nil, false
		}
	}
	f, _, err := big.ParseFloat(string(text), base, floatPrecision, big.ToNearestEven)
	if err != nil || (f.IsInf() && !bytes.HasSuffix(text, []byte("inf"))) {
		return nil, false
	}
	exp := f.MantExp(nil)
	return f, exp >= minFloatExp && exp <= maxFloatExp
}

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
