package stdlib

import (
	"math"

	"github.com/regrid/regrid/internal/server/script/libm"
	"github.com/regrid/regrid/internal/server/script/lua"
)

const radiansPerDegree = math.Pi / 180

func mathLibrary() Fields {
	fmod := func(t *lua.Thread) int {
		y, x := t.NumberArg(2), t.NumberArg(1)
		if math.IsInf(x/y, 0) {
			t.Spend(1000)
		} else {
			_, exponent := math.Frexp(x / y)
			t.Spend(max(exponent, 0) / 2) // it takes a round for each bit of the quotient
		}
		return t.Return(withNaN(math.Mod(x, y), libm.Invalid, x, y))
	}
	fields := Functions{
		"abs":   func(t *lua.Thread) int { return t.Return(lua.Number(math.Abs(t.NumberArg(1)))) },
		"ceil":  unary(math.Ceil, 0, libm.Invalid),
		"floor": unary(math.Floor, 0, libm.Invalid),
		"sqrt":  unary(math.Sqrt, 0, libm.Invalid),
		"deg":   unary(func(x float64) float64 { return x / radiansPerDegree }, 0, libm.Invalid),
		"rad":   unary(func(x float64) float64 { return x * radiansPerDegree }, 0, libm.Invalid),
		"exp":   unary(libm.Exp, lua.FunctionSteps, libm.Invalid),
		"log":   unary(libm.Log, lua.FunctionSteps, math.Abs(libm.Invalid)),
		"log10": unary(libm.Log10, lua.FunctionSteps, math.Abs(libm.Invalid)),
		"sin":   unary(libm.Sin, lua.FunctionSteps, libm.Invalid),
		"cos":   unary(libm.Cos, lua.FunctionSteps, libm.Invalid),
		"tan":   unary(libm.Tan, lua.FunctionSteps, libm.Invalid),
		"asin":  unary(func(x float64) float64 { return math.Atan2(x, otherSide(x)) }, 2, math.Abs(libm.Invalid)),
		"acos":  unary(func(x float64) float64 { return math.Atan2(otherSide(x), x) }, 2, math.Abs(libm.Invalid)),
		"atan":  unary(math.Atan, 2, libm.Invalid),
		"sinh":  unary(libm.Sinh, lua.FunctionSteps, libm.Invalid),
		"cosh":  unary(libm.Cosh, lua.FunctionSteps, libm.Invalid),
		"tanh":  unary(math.Tanh, 2, libm.Invalid),
		"atan2": func(t *lua.Thread) int {
			t.Spend(2)
			x, y := t.NumberArg(2), t.NumberArg(1)
			return t.Return(withNaN(math.Atan2(y, x), libm.Invalid, x, y))
		},
		"pow": func(t *lua.Thread) int {
			t.Spend(lua.FunctionSteps)
			y, x := t.NumberArg(2), t.NumberArg(1)
			return t.Return(lua.Number(libm.Pow(x, y)))
		},
		"ldexp": func(t *lua.Thread) int {
			exponent := t.IntArg(2)
			return t.Return(lua.Number(math.Ldexp(t.NumberArg(1), exponent)))
		},
		"fmod": fmod, "mod": fmod, "frexp": frexp, "modf": modf,
		"max": extreme(func(a, b float64) bool { return a > b }),
		"min": extreme(func(a, b float64) bool { return a < b }),
	}.Fields("math.", "random randomseed")
	fields["pi"], fields["huge"] = lua.Number(math.Pi), lua.Number(math.Inf(1))
	return fields
}

// otherSide returns the root of 1 - x^2. Go's Asin and Acos square x first, which near 1 costs them four digits.
func otherSide(x float64) float64 { return math.Sqrt((1 - x) * (1 + x)) }

// unary wraps a function that gives invalid for an argument outside its domain.
func unary(f func(float64) float64, steps int, invalid float64) lua.Native {
	return func(t *lua.Thread) int {
		t.Spend(steps)
		x := t.NumberArg(1)
		return t.Return(withNaN(f(x), invalid, x))
	}
}

// withNaN gives a NaN the sign that C gives it, which shows in its text.
func withNaN(result, invalid float64, args ...float64) lua.Value {
	if !math.IsNaN(result) {
		return lua.Number(result)
	}
	for _, arg := range args {
		if math.IsNaN(arg) {
			return lua.Number(arg)
		}
	}
	return lua.Number(invalid)
}

func frexp(t *lua.Thread) int {
	fraction, exponent := math.Frexp(t.NumberArg(1))
	return t.Return(lua.Number(fraction), lua.Int(exponent))
}

func modf(t *lua.Thread) int {
	x := t.NumberArg(1)
	whole, fraction := math.Modf(x)
	if math.IsInf(x, 0) {
		fraction = 0
	}
	return t.Return(lua.Number(whole), lua.Number(math.Copysign(fraction, x)))
}

func extreme(beats func(a, b float64) bool) lua.Native {
	return func(t *lua.Thread) int {
		t.Spend(len(t.Args()) / 4)
		best := t.NumberArg(1)
		for n := 2; n <= len(t.Args()); n++ {
			if number := t.NumberArg(n); beats(number, best) {
				best = number
			}
		}
		return t.Return(lua.Number(best))
	}
}
