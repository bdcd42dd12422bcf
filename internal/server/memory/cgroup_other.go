//go:build !linux

package memory

import "math"

func cgroupLimit() (uint64, error) { return math.MaxInt64, nil }
