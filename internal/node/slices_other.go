//go:build !linux

package node

import "time"

func shortenTimeSlices(time.Duration) {}
