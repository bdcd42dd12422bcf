//go:build linux

package bench

import "math"

const (
	// searchPrecision is the ratio of a failing rate to a passing one that ends a search.
	searchPrecision = 1.1
	// searchRange is how far below its start a search goes before it gives up.
	searchRange = 64
)

// search returns the highest rate that passed, or 0 if none did. It doubles or
// halves until one rate passes and one fails, and then bisects.
func search(start float64, passes func(rate float64) (bool, error)) (float64, error) {
	low, high := 0.0, math.Inf(1)
	for rate := start; high > low*searchPrecision && rate >= max(start/searchRange, 1) && rate <= maxRate; {
		ok, err := passes(rate)
		if err != nil {
			return low, err
		}
		if ok {
			low = rate
		} else {
			high = rate
		}
		switch {
		case low == 0:
			rate /= 2
		case math.IsInf(high, 1):
			rate *= 2
		default:
			rate = math.Sqrt(low * high)
		}
	}
	return low, nil
}
