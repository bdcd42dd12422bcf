package store

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// These are from linux/fiemap.h, which package unix lacks.
const (
	fiemapRequest = 0xc020660b
	// A range whose place is unknown has yet to be given room, and one that is shared needs more for a write.
	fiemapUnknown, fiemapShared = 0x2, 0x2000
)

// fiemap is a request for the first mapped range within some other, and its answer.
type fiemap struct {
	start, length       uint64
	_, mapped, count, _ uint32
	found               struct {
		start, _, length, _, _ uint64
		flags, _, _, _         uint32
	}
}

func (f osFile) Secured(offset, length int64) bool {
	for at, end := uint64(offset), uint64(offset+length); at < end; {
		m := fiemap{start: at, length: end - at, count: 1}
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, f.Fd(), fiemapRequest, uintptr(unsafe.Pointer(&m)))
		next := m.found.start + m.found.length
		if errno != 0 || m.mapped == 0 || m.found.start > at || next <= at || m.found.flags&(fiemapUnknown|fiemapShared) != 0 {
			return false
		}
		at = next
	}
	return true
}
