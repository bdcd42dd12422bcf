package store

import (
	"io"
	"os"
)

// osFile is a File on a real file system.
type osFile struct{ *os.File }

func (f osFile) Size() (int64, error) { return f.Seek(0, io.SeekEnd) }

// writeZeros secures room where the file system has no call for it.
func (f osFile) writeZeros(offset, length int64) error {
	_, err := f.WriteAt(alignedBuffer(int(length)), offset)
	return err
}
