package store

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// maxFreeBlocks keeps sums in range on file systems that claim to have no end.
const maxFreeBlocks = 1 << 36

// osFile is a File on a real file system.
type osFile struct{ *os.File }

func (f osFile) Size() (int64, error) { return f.Seek(0, io.SeekEnd) }

func (f osFile) Free() (int64, error) {
	var stat unix.Statfs_t
	if err := unix.Fstatfs(int(f.Fd()), &stat); err != nil {
		return 0, os.NewSyscallError("fstatfs", err)
	}
	if stat.Blocks == 0 { // as on a tmpfs without a limit
		return 0, errors.ErrUnsupported
	}
	return int64(min(stat.Bavail, maxFreeBlocks)) * int64(stat.Bsize), nil //nolint:unconvert // the types differ between systems
}

// Now asks the kernel, whose clock dates the file.
func (osFile) Now() int64 {
	var now unix.Timeval
	_ = unix.Gettimeofday(&now) // it fails only for a bad address
	return now.Nano()
}

func (f osFile) Touch() error {
	if err := unix.Futimes(int(f.Fd()), nil); err != nil {
		return os.NewSyscallError("futimes", err)
	}
	return f.File.Sync()
}

// writeZeros secures room where the file system has no call for it.
func (f osFile) writeZeros(offset, length int64) error {
	_, err := f.WriteAt(alignedBuffer(int(length)), offset)
	return err
}
