package libm

import "math"

var ln2 = wide{0x1.62e42fefa39efp-1, 0x1.abc9e3b39803fp-56}

// exp returns e^x as (1 + fraction) * 2^power.
func (x wide) exp() (fraction wide, power int) {
	const halvings = 8
	whole := math.Round(x.high / math.Ln2)
	r := x.plus(ln2.times(wide{high: -whole}))
	r = wide{r.high / (1 << halvings), r.low / (1 << halvings)}
	h, square := r.high, r.times(r)
	tail := h * h * h * (1.0/6 + h*(1.0/24+h*(1.0/120+h*(1.0/720+h/5040))))
	fraction = r.plus(wide{square.high / 2, square.low / 2}).plus(wide{high: tail})
	for range halvings {
		fraction = fraction.times(fraction.plus(wide{high: 2}))
	}
	return fraction, int(whole)
}

func (x wide) roundedExp() float64 {
	if !(math.Abs(x.high) < 750) {
		return math.Exp(x.high)
	}
	fraction, power := x.exp()
	return math.Ldexp(fraction.plus(wide{high: 1}).high, power)
}

// wideLog improves Go's logarithm of a positive, finite number by one of Newton's steps.
func wideLog(x float64) wide {
	mantissa, exponent := math.Frexp(x)
	if mantissa < math.Sqrt2/2 {
		mantissa, exponent = 2*mantissa, exponent-1
	}
	guess := math.Log(mantissa)
	fraction, power := wide{high: -guess}.exp()
	scaled := math.Ldexp(mantissa, power)
	correction := fraction.times(wide{high: scaled}).plus(exactSum(scaled, -1))
	return ln2.times(wide{high: float64(exponent)}).plus(correction.plus(wide{high: guess}))
}

func positiveFinite(x float64) bool { return x > 0 && x <= math.MaxFloat64 }

func isOdd(x float64) bool { return x == math.Floor(x) && x/2 != math.Floor(x/2) }

// Exp returns e^x.
func Exp(x float64) float64 { return wide{high: x}.roundedExp() }

// Log returns the natural logarithm.
func Log(x float64) float64 {
	if !positiveFinite(x) {
		return math.Log(x)
	}
	return wideLog(x).high
}

// Log10 returns the decimal logarithm.
func Log10(x float64) float64 {
	if !positiveFinite(x) {
		return math.Log10(x)
	}
	return wideLog(x).times(wide{0x1.bcb7b1526e50ep-2, 0x1.95355baaafad3p-57}).high
}

// Pow returns x^y.
func Pow(x, y float64) float64 {
	switch {
	case y == 2:
		return x * x
	case math.IsNaN(x) && isOdd(y):
		return math.Abs(x)
	case math.IsNaN(x) && y != 0:
		return x
	case math.IsNaN(y) && x != 1:
		return y
	case !positiveFinite(math.Abs(x)) || !positiveFinite(math.Abs(y)):
		return math.Pow(x, y)
	case x < 0 && y != math.Floor(y):
		return Invalid
	}
	log := wideLog(math.Abs(x))
	exponent := wide{high: log.high * y}
	if math.Abs(exponent.high) < 750 {
		exponent = log.times(wide{high: y})
	}
	if x < 0 && isOdd(y) {
		return -exponent.roundedExp()
	}
	return exponent.roundedExp()
}
