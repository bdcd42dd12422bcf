// Package libm has powers and logarithms that nearly always give the nearest number, as those
// of C's library do. Go's miss whole results that scripts then round down, such as 8^(1/3) and
// log10(1e15), and lose three digits of 1.01^2000. These work with twice the precision and round once.
// It also mends the few arguments at which Go's trigonometric functions lose more than the last digit.
package libm

import "math"

// Invalid is the result of an operation that has none, as x86 gives it.
var Invalid = math.Float64frombits(0xfff8 << 48)

// wide is the unevaluated sum of a number and a much smaller one.
type wide struct{ high, low float64 }

func exactSum(a, b float64) wide {
	sum := a + b
	fromB := sum - a
	return wide{sum, (a - (sum - fromB)) + (b - fromB)}
}

func (a wide) plus(b wide) wide {
	sum := exactSum(a.high, b.high)
	return exactSum(sum.high, sum.low+a.low+b.low)
}

func (a wide) times(b wide) wide {
	product := float64(a.high * b.high)
	return exactSum(product, math.FMA(a.high, b.high, -product)+float64(a.high*b.low)+float64(a.low*b.high))
}
