package generation

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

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
			switch n, err := unix.Read(fd, buffer); {
			case n == 0 || errors.Is(err, unix.EAGAIN):
				return lastFork, nil
			case errors.Is(err, unix.EPIPE) || errors.Is(err, unix.EINTR): // EPIPE says that records were overwritten.
			case err != nil:
				return 0, &fs.PathError{Op: "read", Path: path, Err: err}
			case bytes.HasPrefix(buffer[:n], []byte(forkPriority)) && bytes.HasSuffix(buffer[:n], []byte(forkText)):
				lastFork = xxh3.Hash(buffer[:n])
			}
		}
	}, nil
}
