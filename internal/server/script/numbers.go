package script

import (
	"errors"
	"math"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// Wherever Lua wants a number it takes a string too. gopher-lua either refuses
// that or reads it as Go source, in which "010" is 8.

const (
	maxNumeral = 512
	asciiSpace = " \t\n\v\f\r"
)

// parseNumber reads a number as C's strtod does.
func parseNumber(text string) (float64, bool) {
	if text = strings.Trim(text, asciiSpace); len(text) > maxNumeral || strings.Contains(text, "_") {
		return 0, false
	}
	if strings.ContainsAny(text, "xX") && !strings.ContainsAny(text, "pP") {
		text += "p0"
	}
	number, err := strconv.ParseFloat(text, 64)
	return number, err == nil || errors.Is(err, strconv.ErrRange)
}

func asNumber(v lua.LValue) (float64, bool) {
	switch v := v.(type) {
	case lua.LNumber:
		return float64(v), true
	case lua.LString:
		return parseNumber(string(v))
	}
	return 0, false
}

func checkNumber(state *lua.LState, n int) float64 {
	number, ok := asNumber(state.Get(n))
	if !ok {
		state.TypeError(n, lua.LTNumber)
	}
	return number
}

// checkInt keeps to 32 bits, so that sums of its results cannot overflow.
func checkInt(state *lua.LState, n int) int {
	return int(int32(truncate(max(math.MinInt32, min(checkNumber(state, n), math.MaxInt32)))))
}

func optInt(state *lua.LState, n, absent int) int {
	if state.Get(n) == lua.LNil {
		return absent
	}
	return checkInt(state, n)
}

// forNumber converts a bound of a loop, and leaves it to the loop to refuse one.
func forNumber(state *lua.LState) int {
	if number, ok := asNumber(state.Get(1)); ok {
		return push(state, lua.LNumber(number))
	}
	return 1
}

func toNumber(state *lua.LState) int {
	number, ok := asNumber(state.CheckAny(1))
	if base := optInt(state, 2, 10); base != 10 {
		if base < 2 || base > 36 {
			state.ArgError(2, "base out of range")
		}
		number, ok = parseInBase(checkText(state, 1), base)
	}
	if !ok {
		return push(state, lua.LNil)
	}
	return push(state, lua.LNumber(number))
}

func parseInBase(text string, base int) (float64, bool) {
	if text = strings.Trim(text, asciiSpace); len(text) > maxNumeral {
		return 0, false
	}
	if base == 16 {
		text = strings.TrimPrefix(strings.ToLower(text), "0x")
	}
	number, err := strconv.ParseUint(text, base, 64)
	return float64(number), err == nil
}

// stringArithmetic is the metamethods of strings, which the interpreter tries
// before its own conversion.
func stringArithmetic() functions {
	methods := functions{}
	for event, operator := range map[string]func(a, b float64) float64{
		"__add": func(a, b float64) float64 { return a + b },
		"__sub": func(a, b float64) float64 { return a - b },
		"__mul": func(a, b float64) float64 { return a * b },
		"__div": func(a, b float64) float64 { return a / b },
		"__unm": func(a, _ float64) float64 { return -a },
		"__mod": modulo,
		"__pow": math.Pow,
	} {
		methods[event] = func(state *lua.LState) int {
			a, okLeft := asNumber(state.Get(1))
			b, okRight := asNumber(state.Get(-1))
			if !okLeft || !okRight {
				return askRightOperand(state, event)
			}
			return push(state, lua.LNumber(operator(a, b)))
		}
	}
	return methods
}

func askRightOperand(state *lua.LState, event string) int {
	left, right := state.Get(1), state.Get(-1)
	method := state.GetMetaField(right, event)
	if right.Type() != lua.LTTable || method == lua.LNil {
		state.RaiseError("attempt to perform arithmetic on a %s and a %s", left.Type(), right.Type())
	}
	push(state, method, left, right)
	state.Call(2, 1)
	return 1
}

// modulo is the % operator as the interpreter has it for numbers.
func modulo(a, b float64) float64 {
	rest := math.Mod(a, b)
	if rest != 0 && rest < 0 != (b < 0) {
		rest += b
	}
	return rest
}

func (e *Engine) mathLibrary() *lua.LTable {
	library := e.library(lua.OpenMath,
		"abs acos asin atan atan2 ceil cos cosh deg exp floor fmod frexp ldexp log max min modf pow rad sin sinh sqrt tan tanh",
		functions{"log10": log10})
	library.ForEach(func(_, v lua.LValue) {
		function := v.(*lua.LFunction)
		function.GFunction = withNumbers(function.GFunction)
	})
	library.RawSetString("pi", lua.LNumber(math.Pi))
	library.RawSetString("huge", lua.LNumber(math.Inf(1)))
	return library
}

func withNumbers(f lua.LGFunction) lua.LGFunction {
	return func(state *lua.LState) int {
		for n := 1; n <= state.GetTop(); n++ {
			if state.Get(n).Type() == lua.LTString {
				state.Replace(n, lua.LNumber(checkNumber(state, n)))
			}
		}
		return f(state)
	}
}

// log10 is exact for powers of ten, by which scripts count digits. Go's is not.
func log10(state *lua.LState) int {
	number := checkNumber(state, 1)
	power := math.Log10(number)
	if whole := math.Round(power); math.Pow10(int(whole)) == number {
		power = whole
	}
	return push(state, lua.LNumber(power))
}
