package regridredis

import (
	"time"

	"golang.org/x/sys/unix"
)

// uptime goes on while the machine is suspended, and never jumps.
func uptime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &t) // every kernel that Go runs on has it
	return time.Duration(t.Nano())
}
