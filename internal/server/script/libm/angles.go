package libm

import "math"

var (
	one = wide{high: 1}
	// A quarter turn is the sum of these.
	quarter = [3]float64{0x1.921fb54442d18p+0, 0x1.1a62633145c07p-54, -0x1.f1976b7ed8fbcp-110}
)

// usual reports whether x is far from the sizes at which the methods here fail. Below
// them Go's results are exact, and above them no angle means anything.
func usual(x float64) bool { return math.Abs(x) > 1e-100 && math.Abs(x) < 1e12 }

// sinCos takes the series at a small part of the angle, and doubles that back.
func sinCos(x float64) (sin, cos wide) {
	const halvings = 5
	turns, r := math.Round(x/quarter[0]), wide{high: x}
	for _, part := range quarter {
		r = r.plus(wide{high: part}.times(wide{high: -turns}))
	}
	r = wide{r.high / (1 << halvings), r.low / (1 << halvings)}
	square := r.times(r)
	s := square.high
	tail := s * s * (1.0/120 - s*(1.0/5040-s*(1.0/362880-s/39916800)))
	sin = r.times(one.plus(square.over(wide{high: -6})).plus(wide{high: tail}))
	cos = one.plus(sin.times(sin).negated()).root()
	for range halvings {
		twice := wide{2 * sin.high, 2 * sin.low}
		sin, cos = twice.times(cos), one.plus(twice.times(sin).negated())
	}
	for range int64(turns) & 3 {
		sin, cos = cos, sin.negated()
	}
	return sin, cos
}

// Sin returns the sine.
func Sin(x float64) float64 {
	if !usual(x) {
		return math.Sin(x)
	}
	sin, _ := sinCos(x)
	return sin.high
}

// Cos returns the cosine.
func Cos(x float64) float64 {
	if !usual(x) {
		return math.Cos(x)
	}
	_, cos := sinCos(x)
	return cos.high
}

// Tan returns the tangent.
func Tan(x float64) float64 {
	if !usual(x) {
		return math.Tan(x)
	}
	sin, cos := sinCos(x)
	return sin.over(cos).high
}

// angleOf improves Go's angle of a point by one of Newton's steps.
func angleOf(y, x wide) float64 {
	guess := math.Atan2(y.high, x.high)
	if !usual(x.high) || !usual(y.high) {
		return guess
	}
	sin, cos := sinCos(guess)
	return guess + y.times(cos).plus(x.times(sin).negated()).high/math.Hypot(x.high, y.high)
}

// otherSide returns the root of 1 - x^2.
func otherSide(x float64) wide { return exactSum(1, x).times(exactSum(1, -x)).root() }

// Atan2 returns the angle of the point (x, y).
func Atan2(y, x float64) float64 { return angleOf(wide{high: y}, wide{high: x}) }

// Atan returns the arctangent.
func Atan(x float64) float64 { return Atan2(x, 1) }

// Asin returns the arcsine.
func Asin(x float64) float64 { return angleOf(wide{high: x}, otherSide(x)) }

// Acos returns the arccosine.
func Acos(x float64) float64 { return angleOf(otherSide(x), wide{high: x}) }
