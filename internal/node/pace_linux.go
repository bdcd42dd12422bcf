package node

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// pause sleeps for a fraction of a millisecond, which Go's timers cannot. It keeps
// its processor, so that no other thread is woken to take it over.
func pause(d time.Duration) {
	wait := unix.NsecToTimespec(int64(d))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&wait)), 0, 0) // a signal may cut it short
}
