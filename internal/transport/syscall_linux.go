package transport

import (
	"syscall"
	"unsafe"
)

// readNow and writeNow make one call on a socket that never blocks, without
// telling the scheduler. Telling it wakes the runtime's monitor thread whenever
// the process was idle, which costs more than the call itself.

func readNow(fd uintptr, p []byte) (int, error) { return rawCall(syscall.SYS_READ, fd, p) }

func writeNow(fd uintptr, p []byte) (int, error) { return rawCall(syscall.SYS_WRITE, fd, p) }

func rawCall(call, fd uintptr, p []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
