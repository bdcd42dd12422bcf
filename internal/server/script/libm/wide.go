// Package libm has elementary functions that nearly always give the nearest number, as
// those of C's library do. Go's are off in the last place for about a third of all
// arguments, and a script stores every digit. These work with twice the precision and round once.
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

func (a wide) negated() wide { return wide{-a.high, -a.low} }

func (a wide) over(b wide) wide {
	quotient := a.high / b.high
	return exactSum(quotient, a.plus(b.times(wide{high: -quotient})).high/b.high)
}

func (a wide) root() wide {
	root := math.Sqrt(a.high)
	if root == 0 {
		return wide{}
	}
	return exactSum(root, (math.FMA(-root, root, a.high)+a.low)/(2*root))
}
