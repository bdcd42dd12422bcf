package register

import (
	"math"
	"math/big"
	"strconv"

	"github.com/regrid/regrid/internal/op"
)

// parseNumber sets number, and reports whether the value is one. An absent value counts as 0.
func (c *content) parseNumber() bool {
	if !c.isNumber {
		c.number, c.isNumber = op.ParseInt(c.value)
	}
	return c.isNumber
}

func (r *Register) add(o *op.Op, out *outcome) {
	if !r.parseNumber() && r.present {
		out.fault = op.NotInteger
		return
	}
	r.refuseRecount(o)
	current := r.number
	out.sum = current
	sum, crossed := boundedSum(o, current)
	switch {
	case crossed == 0:
	case o.Flags&op.Saturate != 0:
		if (sum > current) != (sum-current > 0) {
			out.fault = op.Overflow
			return
		}
	case o.Flags&crossed == 0 && o.Shape != op.SumAndStep:
		// INCREX alone treats the ends of the range as bounds.
		out.fault = op.Overflow
		return
	default:
		return
	}
	out.applied, out.sum, out.step = true, sum, sum-current
	r.touch()
	r.setNumber(sum)
	if o.Expiry != op.KeepExpiry {
		r.setExpiry(o)
	}
}

func (r *Register) setNumber(n int64) {
	if r.isNumber && r.owned && min(n, r.number) >= 0 && n/10 == r.number/10 {
		r.value[len(r.value)-1] = '0' + byte(n%10)
		r.hold(r.value)
	} else {
		r.hold(strconv.AppendInt(r.buffer[:0], n, 10))
	}
	r.number, r.isNumber = n, true
}

// boundedSum adds, and stops at a bound or at the end of the 64-bit range. It
// returns HasMin or HasMax for the side at which it stopped.
func boundedSum(o *op.Op, current int64) (sum int64, crossed op.Flags) {
	low, high := int64(math.MinInt64), int64(math.MaxInt64)
	if o.Flags&op.HasMin != 0 {
		low = o.Min
	}
	if o.Flags&op.HasMax != 0 {
		high = o.Max
	}
	sum = current + o.Number
	wrapped := (sum > current) != (o.Number > 0)
	switch {
	case wrapped && o.Number > 0, !wrapped && sum > high:
		return high, op.HasMax
	case wrapped, sum < low:
		return low, op.HasMin
	}
	return sum, 0
}

var zeroText = []byte("0")

func (r *Register) addFloat(o *op.Op, out *outcome) {
	text := zeroText
	if r.present {
		text = r.value
	}
	current, okCurrent := op.ParseFloat(text)
	step, okStep := op.ParseFloat(o.Value)
	low, high, okBounds := o.FloatBounds()
	if !okCurrent || !okStep || !okBounds {
		out.fault = op.NotFloat
		return
	}
	if current.IsInf() || step.IsInf() {
		out.fault = op.NotFinite
		return
	}
	r.refuseRecount(o)
	sum := new(big.Float).Add(current, step)
	bounded := sum
	if sum.Cmp(low) < 0 {
		bounded = low
	} else if sum.Cmp(high) > 0 {
		bounded = high
	}
	switch {
	case bounded != sum && o.Flags&op.Saturate == 0:
		out.floatSum, out.floatStep = op.AppendFloat(nil, current), zeroText
		return
	case !op.Finite(bounded):
		out.fault = op.NotFinite
		return
	}
	out.applied, out.floatSum = true, op.AppendFloat(nil, bounded)
	if o.Shape == op.SumAndStep {
		out.floatStep = op.AppendFloat(nil, step.Sub(bounded, current)) // what rounding left of it
	}
	r.touch()
	r.setValue(out.floatSum)
	r.setExpiry(o)
}
