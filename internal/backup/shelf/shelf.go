// Package shelf keeps backups in a directory, and takes them on a schedule.
//
// The names and times of the files are its only record. A file gets such a name once it
// is on disk and has been read back whole, so each name stands for a good backup.
package shelf

import (
	"context"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/regrid/regrid/internal/backup"
	"github.com/regrid/regrid/internal/dirsync"
)

const (
	// The holder of lockFile writes to partialFile, and so replaces whatever a crash left there.
	lockFile, partialFile = ".regrid-lock", ".regrid-partial"
	timeLayout            = "20060102T150405.000Z"
)

var backupName = regexp.MustCompile(`^regrid-(\d{8}T\d{6}\.\d{3}Z)-([0-9a-f]{16}(?:-[\w.~%+-]+)?)\.jsonl$`)

// Shelf is the path of a directory. Files with other names than those of backups are left alone.
type Shelf string

// Backup is one export on a shelf.
type Backup struct {
	// Began is when the export did. It has every write that was confirmed by then.
	Began time.Time
	// Cluster is its id, or what PartOf makes of that.
	Cluster string
	Bytes   int64
	// ended is its file's time.
	ended time.Time
}

// PartOf names the keys of a cluster that a user may read. Their backups neither stand for the whole cluster's, nor push those out.
func PartOf(cluster, user string) string {
	if user == "" {
		return cluster
	}
	return cluster + "-" + url.QueryEscape(user)
}

// Name is that of the backup's file.
func (b Backup) Name() string {
	return fmt.Sprintf("regrid-%s-%s.jsonl", b.Began.UTC().Format(timeLayout), b.Cluster)
}

func parse(name string) (_ Backup, ok bool) {
	parts := backupName.FindStringSubmatch(name)
	if parts == nil {
		return Backup{}, false
	}
	began, err := time.Parse(timeLayout, parts[1])
	return Backup{Began: began, Cluster: parts[2]}, err == nil
}

// Path returns where the backup of that name is.
func (s Shelf) Path(name string) (string, error) {
	if _, ok := parse(name); !ok {
		return "", fmt.Errorf("%q is not the name of a backup: see 'regrid backup list'", name)
	}
	return s.join(name), nil
}

func (s Shelf) join(name string) string { return filepath.Join(string(s), name) }

// List returns the backups, newest first.
func (s Shelf) List() (backups []Backup, _ error) {
	entries, err := os.ReadDir(string(s))
	for _, entry := range slices.Backward(entries) {
		b, ok := parse(entry.Name())
		if info, err := entry.Info(); ok && err == nil && info.Mode().IsRegular() {
			b.Bytes, b.ended = info.Size(), info.ModTime()
			backups = append(backups, b)
		}
	}
	return backups, err
}

// past leaves out what a wrong clock has dated in the future. That would count as the newest, and hold up schedule and alert.
func (s Shelf) past() ([]Backup, error) {
	backups, err := s.List()
	return slices.DeleteFunc(backups, func(b Backup) bool { return b.Began.After(time.Now()) }), err
}

// Add stores what export writes, if an import would accept it.
func (s Shelf) Add(ctx context.Context, cluster string, export func(io.Writer) error) (Backup, error) {
	b := Backup{Began: time.Now(), Cluster: cluster}
	if _, ok := parse(b.Name()); !ok {
		return b, fmt.Errorf("%.40q is not a cluster's id", cluster)
	}
	lock, err := s.lock()
	if err != nil {
		return b, err
	}
	defer lock.Close()
	partial := s.join(partialFile)
	defer func() { _ = os.Remove(partial) }()
	if b.Bytes, err = writeChecked(ctx, partial, export); err != nil {
		return b, err
	}
	_ = os.Chtimes(partial, time.Time{}, time.Now()) // Without this, a long check counts as a gap, and the backup stays longer.
	if err := os.Rename(partial, s.join(b.Name())); err != nil {
		return b, err
	}
	return b, dirsync.Sync(string(s))
}

func (s Shelf) lock() (io.Closer, error) {
	file, err := os.OpenFile(s.join(lockFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		file.Close()
		return nil, fmt.Errorf("cannot lock %s, where another backup may be under way: %w", s, err)
	}
	return file, nil
}

func writeChecked(ctx context.Context, path string, export func(io.Writer) error) (size int64, _ error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	if err := export(file); err != nil {
		return 0, err
	}
	if err := file.Sync(); err != nil {
		return 0, err
	}
	if size, err = file.Seek(0, io.SeekEnd); err != nil {
		return 0, err
	}
	if _, err := backup.Check(ctx, io.NewSectionReader(file, 0, size), false, backup.Report(io.Discard, time.Hour)); err != nil {
		return 0, fmt.Errorf("the export cannot be read back: %w", err)
	}
	return size, nil
}
