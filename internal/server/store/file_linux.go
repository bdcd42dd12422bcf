package store

import (
	"errors"
	"os"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// openDataFile bypasses the page cache where the file system allows it. States
// are served from memory, so the cache would only hold a second copy.
func openDataFile(path string) (osFile, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_DIRECT, 0o600)
	if err == nil && hasLargeSectors(file) {
		_ = file.Close() // Nothing has been written.
		err = unix.EINVAL
	}
	if errors.Is(err, unix.EINVAL) {
		file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	}
	return osFile{file}, err
}

// hasLargeSectors reports whether direct writes must be larger than a block. A kernel that cannot say has no such disks.
func hasLargeSectors(file *os.File) bool {
	var stat unix.Statx_t
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &stat)
	return err == nil && max(stat.Dio_offset_align, stat.Dio_mem_align) > BlockSize
}

func (f osFile) Sync() error {
	return f.call("fdatasync", unix.Fdatasync)
}

func syncFileSystem(of *os.File) error { return osFile{of}.call("syncfs", unix.Syncfs) }

func (f osFile) Allocate(offset, length int64) error {
	err := f.fallocate(0, offset, length)
	if errors.Is(err, unix.EOPNOTSUPP) {
		return f.writeZeros(offset, length)
	}
	return err
}

func (f osFile) Release(offset, length int64) error {
	return f.fallocate(unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}

func (f osFile) fallocate(mode uint32, offset, length int64) error {
	return f.call("fallocate", func(fd int) error { return unix.Fallocate(fd, mode, offset, length) })
}

func (f osFile) Stat() (id FileID, changed int64, err error) {
	var stat unix.Statx_t
	err = f.call("statx", func(fd int) error {
		return unix.Statx(fd, "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME|unix.STATX_CTIME, &stat)
	})
	nanos := func(t unix.StatxTimestamp) int64 { return time.Unix(t.Sec, int64(t.Nsec)).UnixNano() }
	id.Inode = stat.Ino
	if stat.Mask&unix.STATX_BTIME != 0 {
		id.Born = nanos(stat.Btime)
	}
	return id, nanos(stat.Ctime), err
}

// call repeats a system call that a signal cut short, as package os does.
func (f osFile) call(name string, syscall func(fd int) error) error {
	for {
		if err := syscall(int(f.Fd())); !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError(name, err)
		}
	}
}

// BootID differs each time that the machine starts.
func BootID() (uint64, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return xxh3.Hash(id), err
}

// inMemory reports whether a directory's file system keeps nothing on a disk.
func inMemory(dir string) (bool, error) {
	var stat unix.Statfs_t
	err := unix.Statfs(dir, &stat)
	kind := uint32(stat.Type)
	return kind == unix.TMPFS_MAGIC || kind == unix.RAMFS_MAGIC, os.NewSyscallError("statfs "+dir, err)
}
