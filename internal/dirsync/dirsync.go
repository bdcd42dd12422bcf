// Package dirsync makes names durable. Syncing a file covers its contents, but its
// name lasts through a power cut only once the directory that holds it is synced too.
package dirsync

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Sync makes the names in a directory durable.
func Sync(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// Make makes a private directory and any missing parents, durably. It may exist already.
func Make(path string) error {
	parent := filepath.Dir(filepath.Clean(path))
	if _, err := os.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != filepath.Clean(path) {
		if err := Make(parent); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	// A parent that is closed to this user, or is a read-only image with a volume
	// mounted on it, cannot be synced. Someone else has then made the directory.
	err := Sync(filepath.Join(path, ".."))
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS) {
		return nil
	}
	return err
}

// MakeForData is Make for a directory whose files are overwritten in the room that they have taken. A file
// system that copies on write would need new room for that, so it is asked not to, for new files.
func MakeForData(path string) error {
	if err := Make(path); err != nil {
		return err
	}
	writeInPlace(path)
	return nil
}
