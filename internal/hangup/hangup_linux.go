package hangup

import (
	"syscall"
	"unsafe"
)

// pollRDHUP is the same on every architecture that Go supports. The Go client links no package that names it.
const pollRDHUP = 0x2000

func isSeen(fd uintptr) bool {
	watched := struct {
		fd             int32
		events, happen int16
	}{fd: int32(fd), events: pollRDHUP}
	for {
		var atOnce syscall.Timespec
		_, _, err := syscall.RawSyscall6(syscall.SYS_PPOLL, uintptr(unsafe.Pointer(&watched)), 1, uintptr(unsafe.Pointer(&atOnce)), 0, 0, 0)
		if err != syscall.EINTR {
			return watched.happen != 0
		}
	}
}
