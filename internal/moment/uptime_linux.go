package moment

import (
	"syscall"
	"time"
	"unsafe"
)

const clockBoottime = 7

// uptime goes on while the machine is suspended, and never jumps.
func uptime() time.Duration {
	var t syscall.Timespec
	_, _, _ = syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, clockBoottime, uintptr(unsafe.Pointer(&t)), 0) // every kernel that Go runs on has it
	return time.Duration(t.Nano())
}
