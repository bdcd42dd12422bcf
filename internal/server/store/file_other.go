//go:build !linux

package store

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

func openDataFile(path string) (osFile, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	return osFile{file}, err
}

func (f osFile) Allocate(offset, length int64) error { return f.writeZeros(offset, length) }

func (f osFile) Secured(_, _ int64) bool { return false }

func (f osFile) Release(_, _ int64) error { return errors.ErrUnsupported }

func (f osFile) Stat() (id FileID, changed int64, err error) {
	var stat unix.Stat_t
	err = unix.Fstat(int(f.Fd()), &stat)
	return FileID{Inode: stat.Ino}, stat.Ctim.Nano(), os.NewSyscallError("fstat", err)
}

func inMemory(string) (bool, error) { return false, errors.ErrUnsupported }

// BootID is known only on Linux.
func BootID() (uint64, error) { return 0, errors.New("markers are kept only on Linux") }

// NewAsyncWriter works only on Linux.
func (d *Disk) NewAsyncWriter(int) (AsyncWriter, error) { return nil, errors.ErrUnsupported }

func syncFileSystem(*os.File) error { return os.NewSyscallError("sync", unix.Sync()) }
