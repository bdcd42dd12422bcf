package script

import (
	"math"
	"math/big"
	"math/bits"
	"strconv"
	"sync"

	"github.com/regrid/regrid/internal/server/script/lua"
)

// This file spells numbers as Valkey does when it stores or sends them. Its digits come
// from Grisu2 (Loitsch, 2010). They read back as the same number, but now and then are
// not the shortest or nearest such digits, which are what strconv gives.

// appendArgument writes a number that a script passes to a command.
func appendArgument(dst []byte, f float64) []byte {
	switch size := math.Abs(f); {
	case size <= 1<<62 && f == math.Trunc(f):
		return strconv.AppendInt(dst, int64(f), 10)
	case !(size <= math.MaxFloat64):
		return append(dst, lua.FormatNumber(f)...)
	case f < 0:
		dst = append(dst, '-')
	}
	var room [24]byte
	digits, power := grisu(room[:0], math.Abs(f))
	return appendDecimal(dst, digits, power, f < 0)
}

// AppendDouble writes a reply of the type double.
func AppendDouble(dst []byte, f float64) []byte {
	switch {
	case math.IsNaN(f):
		return append(dst, "nan"...)
	case f == 0 && math.Signbit(f):
		return append(dst, "-0"...)
	}
	return appendArgument(dst, f)
}

// appendDecimal writes digits * 10^power, with an exponent unless that saves little.
func appendDecimal(dst, digits []byte, power int, negative bool) []byte {
	const zeros = "0000000000"
	whole := len(digits) + power
	switch exponent := max(whole-1, 1-whole); {
	case power >= 0 && power < 8:
		return append(append(dst, digits...), zeros[:power]...)
	case power >= 0 || power <= -7 && exponent >= 4:
		if negative {
			digits = digits[:min(len(digits), 17)]
		}
		return appendScientific(dst, digits, whole-1)
	case whole <= 0:
		return append(append(append(dst, "0."...), zeros[:-whole]...), digits...)
	}
	return append(append(append(dst, digits[:whole]...), '.'), digits[whole:]...)
}

func appendScientific(dst, digits []byte, exponent int) []byte {
	dst = append(dst, digits[0])
	if len(digits) > 1 {
		dst = append(append(dst, '.'), digits[1:]...)
	}
	dst = append(dst, 'e')
	if exponent >= 0 {
		dst = append(dst, '+')
	}
	return strconv.AppendInt(dst, int64(exponent), 10)
}

// binary is fraction * 2^exponent.
type binary struct {
	fraction uint64
	exponent int
}

const (
	firstPower = -348
	powerStep  = 8
)

// powersOfTen has every eighth power, to 64 bits.
var powersOfTen = sync.OnceValue(func() []binary {
	powers := make([]binary, 87)
	for i := range powers {
		exact, _ := new(big.Rat).SetString("1e" + strconv.Itoa(firstPower+i*powerStep))
		power := new(big.Float).SetPrec(64).SetRat(exact)
		exponent := power.MantExp(power) - 64
		fraction, _ := power.SetMantExp(power, 64).Uint64()
		powers[i] = binary{fraction, exponent}
	}
	return powers
})

func roundedProduct(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high + low>>63
}

// grisu appends the digits of a positive, finite number, and returns their power of ten.
func grisu(digits []byte, f float64) (_ []byte, power int) {
	fraction, exponent := math.Float64bits(f)&(1<<52-1), int(math.Float64bits(f)>>52)
	if exponent > 0 {
		fraction |= 1 << 52
	}
	// The number and the midpoints to its neighbours, in quarters of its last place.
	value, upper, lower := 4*fraction, 4*fraction+2, 4*fraction-2
	if fraction == 1<<52 {
		lower++
	}
	shift := bits.LeadingZeros64(upper)
	exponent = max(exponent, 1) - 1075 - 2 - shift

	powers := powersOfTen()
	i := (int(-float64(exponent+len(powers))*(math.Ln2/math.Ln10)) - firstPower) / powerStep
	for exponent+powers[i].exponent+64 < -60 {
		i++
	}
	for exponent+powers[i].exponent+64 > -32 {
		i--
	}
	scale := powers[i]
	value = roundedProduct(value<<shift, scale.fraction)
	upper = roundedProduct(upper<<shift, scale.fraction) - 1
	lower = roundedProduct(lower<<shift, scale.fraction) + 1
	digits, power = shortestBelow(digits, upper, upper-lower, upper-value, uint(-(exponent + scale.exponent + 64)))
	return digits, power - (firstPower + i*powerStep)
}

// shortestBelow appends the fewest digits of upper / 2^point that stay within width of
// it, and then lowers the last toward the value, which lies at distance below it.
func shortestBelow(digits []byte, upper, width, distance uint64, point uint) (_ []byte, power int) {
	rest, one := upper, uint64(1)<<point
	unit := one
	for ; unit <= upper/10; unit *= 10 {
		power++
	}
	for {
		digits, rest = append(digits, '0'+byte(rest/unit)), rest%unit
		if rest < width || rest == width && power >= 0 {
			break
		}
		power--
		if power >= 0 {
			unit /= 10
		} else {
			rest, width, distance = rest*10, width*10, distance*10
		}
	}
	for rest < distance && width-rest >= unit && (rest+unit < distance || distance-rest > rest+unit-distance) {
		digits[len(digits)-1]--
		rest += unit
	}
	return digits, power
}
