package libm

import "math"

// Go's functions are good within an eighth of a turn. But they bring a larger angle there with too
// few digits of pi, which shows wherever the result is near zero, as at every multiple of a right angle.

// quarterTurn is the sum of these.
var quarterTurn = [3]float64{0x1.921fb54442d18p+0, 0x1.1a62633145c07p-54, -0x1.f1976b7ed8fbcp-110}

// largestAngle is as far as quarter turns can be counted. Beyond it Go's own reduction is left to work.
const largestAngle = 1e15

// reduce returns the nearest number of quarter turns, and the angle that is left.
func reduce(x float64) (quarters int64, rest float64) {
	if size := math.Abs(x); !(size > math.Pi/4 && size <= largestAngle) {
		return 0, x
	}
	turns, r := math.Round(x/quarterTurn[0]), wide{high: x}
	for _, part := range quarterTurn {
		r = r.plus(wide{high: part}.times(wide{high: -turns}))
	}
	return int64(turns), r.high
}

func sinAfter(quarters int64, rest float64) float64 {
	sin, cos := math.Sincos(rest)
	return [...]float64{sin, cos, -sin, -cos}[quarters&3]
}

// Sin returns the sine.
func Sin(x float64) float64 { return sinAfter(reduce(x)) }

// Cos returns the cosine.
func Cos(x float64) float64 {
	quarters, rest := reduce(x)
	return sinAfter(quarters+1, rest)
}

// Tan returns the tangent.
func Tan(x float64) float64 {
	quarters, rest := reduce(x)
	if quarters&1 == 1 {
		return -1 / math.Tan(rest)
	}
	return math.Tan(rest)
}

// Beyond onlyGrows, e^-x no longer shows in a hyperbolic function. Go's then halve e^x, which
// overflows before they would.
const onlyGrows = 700

func halfExp(x float64) float64 {
	if x >= 750 {
		return math.Inf(1)
	}
	return wide{high: x}.plus(ln2.times(wide{high: -1})).roundedExp()
}

// Sinh returns the hyperbolic sine.
func Sinh(x float64) float64 {
	if math.Abs(x) > onlyGrows {
		return math.Copysign(halfExp(math.Abs(x)), x)
	}
	return math.Sinh(x)
}

// Cosh returns the hyperbolic cosine.
func Cosh(x float64) float64 {
	if math.Abs(x) > onlyGrows {
		return halfExp(math.Abs(x))
	}
	return math.Cosh(x)
}
