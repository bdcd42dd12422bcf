package store

import (
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// osFile is a File on a real file system.
type osFile struct{ *os.File }

func (f osFile) Size() (int64, error) { return f.Seek(0, io.SeekEnd) }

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
