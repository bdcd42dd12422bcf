package stdlib

import (
	"math"
	"strconv"
	"strings"

	"github.com/regrid/regrid/internal/server/script/lua"
)

// directive is one conversion of C's printf, whose flags differ from Go's in detail.
type directive struct {
	flags string
	// precision is -1 if there is none.
	width, precision int
	verb             byte
}

func stringFormat(t *lua.Thread) int {
	format, out := t.TextArg(1), builder{thread: t}
	for arg := 2; ; {
		literal, rest, found := strings.Cut(format, "%")
		if literal != "" {
			out.add(literal)
		}
		if !found {
			return t.Return(out.value())
		}
		if strings.HasPrefix(rest, "%") {
			out.add("%")
			format = rest[1:]
			continue
		}
		if arg > len(t.Args()) {
			t.ArgError(arg, "no value")
		}
		var d directive
		format = d.read(t, rest)
		out.add(d.format(t, arg))
		arg++
	}
}

func (d *directive) read(t *lua.Thread, text string) (rest string) {
	const flags = "-+ #0"
	start := text[:min(len(text), len(flags)+1)]
	d.flags, d.precision = start[:len(start)-len(strings.TrimLeft(start, flags))], -1
	rest = text[len(d.flags):]
	if len(d.flags) > len(flags) {
		t.Errorf("invalid format (repeated flags)")
	}
	d.width, rest = readDigits(t, rest)
	if strings.HasPrefix(rest, ".") {
		d.precision, rest = readDigits(t, rest[1:])
	}
	if rest == "" || rest[0] == 0 {
		t.Errorf("invalid option '%%' to 'format'")
	}
	d.verb = rest[0]
	return rest[1:]
}

func readDigits(t *lua.Thread, text string) (n int, rest string) {
	for count := 0; text != "" && text[0]-'0' < 10; count++ {
		if count == 2 {
			t.Errorf("invalid format (width or precision too long)")
		}
		n, text = n*10+int(text[0]-'0'), text[1:]
	}
	return n, text
}

func (d *directive) has(flag byte) bool { return strings.IndexByte(d.flags, flag) >= 0 }

var quoter = strings.NewReplacer(`"`, `\"`, `\`, `\\`, "\n", "\\\n", "\r", `\r`, "\x00", `\000`)

func (d *directive) format(t *lua.Thread, arg int) string {
	t.Spend(2)
	switch d.verb {
	case 's':
		return d.formatText(t.TextArg(arg))
	case 'q':
		text := t.TextArg(arg)
		t.Spend(len(text) / 16)
		return `"` + quoter.Replace(text) + `"`
	case 'c':
		return lua.BeforeZero(d.pad("", string([]byte{byte(truncate32(t.NumberArg(arg)))}), false))
	case 'd', 'i':
		n := lua.Truncate(t.NumberArg(arg))
		return d.formatWhole(d.sign(n < 0), uint64(max(n, -n)), 10) // right for the lowest number too
	case 'u', 'o', 'x', 'X':
		return d.formatUnsigned(truncateUnsigned(t.NumberArg(arg)))
	case 'e', 'E', 'f', 'g', 'G':
		return d.formatFloat(t, t.NumberArg(arg))
	}
	t.Errorf("invalid option '%%%s' to 'format'", []byte{d.verb})
	return ""
}

// truncate32 and truncateUnsigned convert as C does on x86.
func truncate32(f float64) int32 {
	if math.Abs(f) < 1<<31 {
		return int32(f)
	}
	return math.MinInt32
}

func truncateUnsigned(f float64) uint64 {
	if f >= 1<<63 {
		return uint64(lua.Truncate(f-1<<63)) ^ 1<<63
	}
	return uint64(lua.Truncate(f))
}

func (d *directive) formatText(text string) string {
	// Lua passes a long string on whole, and gives others to printf.
	if d.precision < 0 && len(text) >= 100 {
		return text
	}
	if d.precision >= 0 {
		text = text[:min(d.precision, len(text))]
	}
	return d.pad("", lua.BeforeZero(text), false)
}

func (d *directive) sign(negative bool) string {
	switch {
	case negative:
		return "-"
	case d.has('+'):
		return "+"
	case d.has(' '):
		return " "
	}
	return ""
}

func (d *directive) formatUnsigned(n uint64) string {
	switch {
	case d.verb == 'u':
		return d.formatWhole("", n, 10)
	case d.verb == 'o':
		return d.formatWhole("", n, 8)
	case d.has('#') && n != 0:
		return d.inCase(d.formatWhole("0x", n, 16))
	}
	return d.inCase(d.formatWhole("", n, 16))
}

func (d *directive) formatWhole(prefix string, n uint64, base int) string {
	digits := strconv.FormatUint(n, base)
	if d.precision >= 0 {
		digits = strings.TrimPrefix(digits, "0")
		digits = strings.Repeat("0", max(d.precision-len(digits), 0)) + digits
	}
	if base == 8 && d.has('#') && !strings.HasPrefix(digits, "0") {
		digits = "0" + digits
	}
	return d.pad(prefix, digits, d.precision < 0)
}

func (d *directive) formatFloat(t *lua.Thread, f float64) string {
	sign, size := d.sign(math.Signbit(f)), math.Abs(f)
	if !(size <= math.MaxFloat64) {
		return d.inCase(d.pad(sign, lua.FormatNumber(size), false))
	}
	verb, precision := d.verb|0x20, d.precision
	if precision < 0 {
		precision = 6
	}
	t.Spend(4)
	if verb == 'f' || precision > 15 {
		_, exponent := math.Frexp(size)
		t.Spend(precision + 2*max(exponent, -exponent))
	}
	if verb == 'g' {
		precision = max(precision, 1)
	}
	if !d.has('#') {
		return d.inCase(d.pad(sign, strconv.FormatFloat(size, verb, precision, 64), true))
	}
	return d.inCase(d.pad(sign, withPoint(size, verb, precision), true))
}

// withPoint keeps the decimal point, and trailing zeros.
func withPoint(f float64, verb byte, precision int) string {
	if verb == 'g' {
		verb, precision = 'e', precision-1
		_, digits, _ := strings.Cut(strconv.FormatFloat(f, verb, precision, 64), "e")
		if exponent, _ := strconv.Atoi(digits); exponent >= -4 && exponent <= precision {
			verb, precision = 'f', precision-exponent
		}
	}
	text := strconv.FormatFloat(f, verb, precision, 64)
	switch {
	case precision > 0:
		return text
	case verb == 'e':
		return text[:1] + "." + text[1:]
	}
	return text + "."
}

func (d *directive) inCase(text string) string {
	if d.verb < 'a' {
		return strings.ToUpper(text)
	}
	return text
}

func (d *directive) pad(prefix, text string, mayUseZeros bool) string {
	switch missing := d.width - len(prefix) - len(text); {
	case missing <= 0:
		return prefix + text
	case d.has('-'):
		return prefix + text + strings.Repeat(" ", missing)
	case d.has('0') && mayUseZeros:
		return prefix + strings.Repeat("0", missing) + text
	default:
		return strings.Repeat(" ", missing) + prefix + text
	}
}
