package identity

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"

	"github.com/regrid/regrid/internal/dirsync"
)

// A node's own data may take the last block of its disk, and a new file then has no room. So the
// file takes its room ahead of need, and is written in place. Each half holds one copy of the
// record, and then blank lines. They are written one after the other, so one is always sound.

const (
	// blockSize keeps a torn write to one half from harming the other.
	blockSize = 4096
	// leastRoom is what a half should have to spare. That is over 700 declared losses.
	leastRoom = 16 << 10
)

// halves describes the file on disk.
type halves struct {
	// size is that of one, or zero if the file cannot be written in place.
	size int
	// weaker is the one to write first, since the other is sound.
	weaker int
}

func halvesOf(data []byte) (h halves) {
	if len(data)%(2*blockSize) != 0 {
		return h
	}
	h.size = len(data) / 2
	if _, err := decode(data[:h.size]); err == nil {
		h.weaker = 1
	}
	return h
}

func padded(framed []byte, size int) []byte {
	return append(framed[:len(framed):len(framed)], bytes.Repeat([]byte("\n"), size-len(framed))...)
}

// store moves to a larger file while the disk allows it, well before the record has outgrown this one.
func (f *File) store(framed []byte) error {
	if len(framed)+leastRoom > f.halves.size {
		if err := f.replace(framed, ".new", os.Rename); err == nil || len(framed) > f.halves.size {
			return err
		}
	}
	err := f.overwrite(padded(framed, f.halves.size))
	if errors.Is(err, os.ErrNotExist) {
		return f.replace(framed, ".new", os.Rename)
	}
	return err
}

func (f *File) overwrite(half []byte) (err error) {
	file, err := os.OpenFile(filepath.Join(f.dir, FileName), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	for range 2 {
		if _, err := file.WriteAt(half, int64(f.halves.weaker*len(half))); err != nil {
			return err
		}
		if err := file.Sync(); err != nil {
			return err
		}
		f.halves.weaker ^= 1
	}
	return dirsync.Sync(f.dir) // The run that gave the file its name may have failed at this.
}

// replace writes a new file, with room for the record to double, and installs it.
func (f *File) replace(framed []byte, suffix string, install func(from, to string) error) error {
	path := filepath.Join(f.dir, FileName)
	file, err := os.OpenFile(path+suffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }() // gone already after a rename
	size := 2 * (len(framed) + leastRoom) / blockSize * blockSize
	_, err = file.Write(bytes.Repeat(padded(framed, size), 2))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := install(file.Name(), path); err != nil {
		return err
	}
	f.halves = halves{size: size, weaker: 1}
	return dirsync.Sync(f.dir)
}

// Renew writes the file again if it has been deleted, since the data beside it is of no use without it.
func (f *File) Renew() (renewed bool) {
	if _, err := os.Stat(filepath.Join(f.dir, FileName)); !errors.Is(err, os.ErrNotExist) {
		return false
	}
	f.writing.Lock()
	defer f.writing.Unlock()
	framed, err := encode(f.Record())
	return err == nil && f.replace(framed, ".new", os.Link) == nil
}
