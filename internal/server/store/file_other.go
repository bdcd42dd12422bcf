//go:build !linux

package store

import (
	"errors"
	"os"
)

func openDataFile(path string) (osFile, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	return osFile{file}, err
}

func (f osFile) Allocate(offset, length int64) error { return f.writeZeros(offset, length) }

func (f osFile) Release(_, _ int64) error { return errors.ErrUnsupported }

func bootID() (uint64, error) { return 0, errors.New("markers are kept only on Linux") }
