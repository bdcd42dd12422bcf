package generation

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"unsafe"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// A record is "PRIORITY,NUMBER,TIME,FLAGS;TEXT". Priority 5 is a notice of the kernel itself, which no program can forge.
const (
	forkPriority, forkText = "5,", ";random: crng reseeded due to virtual machine fork\n"
	// longestRecord is enough for any kernel. A read fails if its record does not fit.
	longestRecord = 8 << 10
)

// openKernelLog watches for the line that Linux's driver vmgenid logs when the id has changed. That is all that
// most hypervisors let a program see, and it comes a moment after the machine has begun to run.
func openKernelLog(root string) (reader, error) {
	if bound, _ := fs.Glob(os.DirFS(root), "sys/bus/*/drivers/vmgenid/*/modalias"); len(bound) == 0 {
		return nil, &fs.PathError{Op: "find", Path: "a device of the driver vmgenid", Err: fs.ErrNotExist}
	}
	path := filepath.Join(root, "dev/kmsg")
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0) // An os.File would wait for the next record.
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	var lastFork uint64
	buffer := make([]byte, longestRecord)
	return func() (uint64, error) {
		for {
			// This never blocks. A call that told Go that it might would wake the runtime's monitor at each heartbeat of an idle node.
			switch n, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(fd), uintptr(unsafe.Pointer(&buffer[0])), longestRecord); {
			case n == 0 || errno == unix.EAGAIN:
				return lastFork, nil
			case errno == unix.EPIPE || errno == unix.EINTR: // EPIPE says that records were overwritten.
			case errno != 0:
				return 0, &fs.PathError{Op: "read", Path: path, Err: errno}
			case bytes.HasPrefix(buffer[:n], []byte(forkPriority)) && bytes.HasSuffix(buffer[:n], []byte(forkText)):
				lastFork = xxh3.Hash(buffer[:n])
			}
		}
	}, nil
}
