//go:build !linux

package node

import "golang.org/x/sys/unix"

func readMonotonic(now *unix.Timespec) error { return unix.ClockGettime(unix.CLOCK_MONOTONIC, now) }
