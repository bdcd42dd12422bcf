package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/regrid/regrid/internal/dirsync"
)

// CheckPresent fails if the data file has been deleted or replaced, and so do all later commits: they would
// end with the process. The contents are then in the open file alone, so it first puts a copy back if the name is free.
func (d *Disk) CheckPresent() error {
	info, err := d.data.File.Stat()
	if err != nil || info.Sys().(*syscall.Stat_t).Nlink > 0 {
		return err
	}
	d.failed = errors.New("the data file was deleted while the node ran, and a copy has been put back")
	if err := d.putBack(info.Size()); err != nil {
		d.failed = fmt.Errorf("the data file was deleted while the node ran, and cannot be put back: %w", err)
	}
	return d.failed
}

func (d *Disk) putBack(size int64) error {
	if err := dirsync.MakeForData(d.path); err != nil {
		return err
	}
	out, err := os.OpenFile(filepath.Join(d.path, DataFile), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer out.Close()
	buf := alignedBuffer(DefaultExtentSize)
	for _, copying := range []bool{false, true} { // Unused room goes first, since the copy may need a few blocks more than what it replaces.
		for at := int64(0); at < size; at += int64(len(buf)) {
			n, err := d.data.ReadAt(buf[:min(int64(len(buf)), size-at)], at)
			switch used := slices.ContainsFunc(buf[:n], func(b byte) bool { return b != 0 }); {
			case err != nil:
			case used && copying: // Holes stay holes.
				err = d.writeBack(out, buf[:n], at)
			case !used && !copying:
				_ = d.data.Release(at, int64(n)) // The disk may have room anyway.
			}
			if err != nil {
				return err
			}
		}
	}
	if err := errors.Join(out.Truncate(size), out.Sync(), dirsync.Sync(d.path)); err != nil {
		return err
	}
	_ = d.data.Release(0, size) // The identity file may need the room.
	return nil
}

// writeBack writes a piece of the copy. If the disk is full, the deleted file gives up the room of all that has been read.
func (d *Disk) writeBack(out *os.File, piece []byte, at int64) error {
	_, err := out.WriteAt(piece, at)
	if (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)) && d.data.Release(0, at+int64(len(piece))) == nil {
		_, err = out.WriteAt(piece, at)
	}
	return err
}
