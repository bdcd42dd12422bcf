package node

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// timeSlice is the shortest that Linux allows.
const timeSlice = 100 * time.Microsecond

// shortenTimeSlices asks the kernel to let this process's threads take turns
// quickly. It often wakes one on a core where another is running, and by default
// lets that one go on for up to 3 ms. New threads inherit the setting. It needs no
// privilege, gives no larger share, and is ignored before Linux 6.12.
func shortenTimeSlices() {
	threads, _ := os.ReadDir("/proc/self/task") // it is only a wish
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if attr, err := unix.SchedGetAttr(id, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
			attr.Runtime = uint64(timeSlice)
			_ = unix.SchedSetAttr(id, attr, 0)
		}
	}
}
