package identity

import (
	"bytes"
	"errors"
	"os"
	"syscall"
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
	f.followDeletion()
	if len(framed)+leastRoom > f.halves.size {
		if err := f.replace(framed, ".new", f.dir.Rename); err == nil || len(framed) > f.halves.size {
			return err
		}
	}
	err := f.overwrite(padded(framed, f.halves.size))
	if errors.Is(err, os.ErrNotExist) {
		return f.replace(framed, ".new", f.dir.Rename)
	}
	return err
}

func (f *File) overwrite(half []byte) (err error) {
	file, err := f.dir.OpenFile(FileName, os.O_WRONLY, 0)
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
	return f.syncDir() // The run that gave the file its name may have failed at this.
}

// replace writes a new file, with room for the record to double, and installs it.
func (f *File) replace(framed []byte, suffix string, install func(from, to string) error) error {
	file, err := f.dir.OpenFile(FileName+suffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = f.dir.Remove(FileName + suffix) }() // gone already after a rename
	size := 2 * (len(framed) + leastRoom) / blockSize * blockSize
	_, err = file.Write(bytes.Repeat(padded(framed, size), 2))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := install(FileName+suffix, FileName); err != nil {
		return err
	}
	f.halves = halves{size: size, weaker: 1}
	return f.syncDir()
}

func (f *File) syncDir() error {
	dir, err := f.dir.Open(".")
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// followDeletion goes on in a directory that was made in place of a deleted one, where the data file is put back too.
func (f *File) followDeletion() {
	if info, err := f.dir.Stat("."); err != nil || info.Sys().(*syscall.Stat_t).Nlink > 0 {
		return
	}
	if made, err := os.OpenRoot(f.dir.Name()); err == nil {
		_ = f.dir.Close()
		f.dir = made
	}
}

// Renew writes the file again if it has been deleted, since the data beside it is of no use without it.
func (f *File) Renew() (renewed bool) {
	if !f.writing.TryLock() { // That write makes the file too, and its disk may hang.
		return false
	}
	defer f.writing.Unlock()
	f.followDeletion()
	if _, err := f.dir.Stat(FileName); !errors.Is(err, os.ErrNotExist) {
		return false
	}
	framed, err := encode(f.Record())
	return err == nil && f.replace(framed, ".new", f.dir.Link) == nil
}
