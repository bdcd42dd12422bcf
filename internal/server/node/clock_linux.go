package node

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// readMonotonic does not tell Go's scheduler of the call, which would wake the runtime's monitor
// thread at every step of an idle node.
func readMonotonic(now *unix.Timespec) error {
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC, uintptr(unsafe.Pointer(now)), 0); errno != 0 {
		return errno
	}
	return nil
}
