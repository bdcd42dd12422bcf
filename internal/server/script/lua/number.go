package lua

import (
	"errors"
	"math"
	"strconv"
	"strings"

	"github.com/regrid/regrid/internal/server/script/libm"
)

// Spaces are the bytes that may surround a numeral.
const Spaces = " \t\n\v\f\r"

// ParseNumber reads a numeral as C's strtod does, and also returns what that cost in steps.
func ParseNumber(text string) (number float64, steps int, ok bool) {
	if whole, ok := parseDigits(text); ok {
		return whole, 1, true
	}
	steps = 4 + len(text)/4
	text = strings.Trim(BeforeZero(text), Spaces)
	if strings.Contains(text, "_") {
		return 0, steps, false
	}
	if strings.EqualFold(text, "-nan") {
		return libm.Invalid, steps, true
	}
	if strings.EqualFold(strings.TrimPrefix(text, "+"), "nan") {
		return math.Abs(libm.Invalid), steps, true
	}
	if strings.ContainsAny(text, "xX") && !strings.ContainsAny(text, "pP") {
		text += "p0"
	}
	number, err := strconv.ParseFloat(text, 64)
	ok = err == nil || errors.Is(err, strconv.ErrRange)
	if size := math.Abs(number); ok && (significantDigits(text) > quickDigits || size < 1e-300 && significantDigits(text) > 0 || size > 1e300) {
		steps += 1000 // the library may have fallen back on long arithmetic
	}
	return number, steps, ok
}

// quickDigits is as many as strconv keeps in an integer.
const quickDigits = 19

func significantDigits(numeral string) int {
	if end := strings.IndexAny(numeral, "eE"); end >= 0 {
		numeral = numeral[:end]
	}
	numeral = strings.TrimLeft(numeral, "+-0.")
	return len(numeral) - strings.Count(numeral, ".")
}

func parseDigits(text string) (float64, bool) {
	if text == "" || len(text) > 18 {
		return 0, false
	}
	var n int64
	for i := range len(text) {
		if !isDigit(text[i]) {
			return 0, false
		}
		n = n*10 + int64(text[i]-'0')
	}
	return float64(n), true
}

// BeforeZero returns what C sees of a string.
func BeforeZero(text string) string {
	text, _, _ = strings.Cut(text, "\x00")
	return text
}

// FormatNumber writes a number as Lua does, to 14 digits, but a whole one in full as long as it is exact.
// Versions and tokens have up to 16 digits, and one that is rounded no longer fences.
func FormatNumber(f float64) string {
	if n := Truncate(f); float64(n) == f && n != 0 && math.Abs(f) < 1<<53 {
		return strconv.FormatInt(n, 10)
	}
	switch {
	case math.IsNaN(f) && math.Signbit(f):
		return "-nan"
	case math.IsNaN(f):
		return "nan"
	case math.IsInf(f, 1):
		return "inf"
	case math.IsInf(f, -1):
		return "-inf"
	}
	return strconv.FormatFloat(f, 'g', 14, 64)
}

// Truncate converts as x86 does, on every processor.
func Truncate(f float64) int64 {
	if math.Abs(f) < 1<<63 {
		return int64(f)
	}
	return math.MinInt64
}

// ToNumber converts a number or a numeral.
func (t *Thread) ToNumber(v Value) (float64, bool) {
	if v.kind != KindString {
		return v.Float(), v.kind == KindNumber
	}
	number, steps, ok := ParseNumber(v.Text())
	t.Spend(steps)
	if !ok && isNaNWithPayload(v.Text()) {
		t.Abort("script converts a NaN that has a payload")
	}
	return number, ok
}

// isNaNWithPayload reports whether a text starts as "nan(1)" does, which C takes for a number.
func isNaNWithPayload(text string) bool {
	const start = "nan("
	text = strings.TrimLeft(text, Spaces+"+-")
	return strings.EqualFold(text[:min(len(text), len(start))], start)
}

// ToText converts a string or a number.
func (t *Thread) ToText(v Value) (string, bool) {
	if v.kind != KindNumber {
		return v.Text(), v.kind == KindString
	}
	t.Spend(4)
	return FormatNumber(v.Float()), true
}
