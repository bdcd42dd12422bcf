package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/regrid/regrid/internal/dirsync"
)

// The names of the store's files in a data directory.
const (
	DataFile    = "data"
	DamagedFile = "data.damaged"
	lockFile    = "lock"
)

// ErrLocked means that another process has the directory, or the marker, open.
var ErrLocked = errors.New("in use by another process")

// Dir says where a node keeps its data.
type Dir struct {
	Path string
	Node uint64
	// MarkerDir is where the marker goes. It must lie outside Path, and should be
	// a tmpfs. Empty means DefaultMarkerDir.
	MarkerDir string
}

// Disk is a Store in a real directory.
type Disk struct {
	*Store
	// NoMarker says why this run has no marker, if it has none. The node is then
	// safe, but starts untrusted now and next time.
	NoMarker error
	open     []io.Closer
}

// OpenDir locks a directory, making it if need be, and opens its data file as
// Open does. Load must follow. After ErrDamaged from either, and Close, ResetDir
// lets the node go on.
func OpenDir(dir Dir) (*Disk, error) { return openDir(dir, false) }

// ResetDir renames the data file to DamagedFile, replacing any earlier one, and
// then does as OpenDir does: the node starts empty, under a new incarnation.
func ResetDir(dir Dir) (*Disk, error) { return openDir(dir, true) }

func openDir(dir Dir, reset bool) (*Disk, error) {
	d := &Disk{}
	if err := d.start(dir, reset); err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", dir.Path, err), d.Close())
	}
	return d, nil
}

func (d *Disk) start(dir Dir, reset bool) error {
	if err := dirsync.Make(dir.Path); err != nil {
		return err
	}
	lock, err := openLocked(filepath.Join(dir.Path, lockFile))
	if err != nil {
		return err
	}
	d.open = append(d.open, lock)

	path := filepath.Join(dir.Path, DataFile)
	if reset {
		if err := os.Rename(path, filepath.Join(dir.Path, DamagedFile)); err != nil {
			return err
		}
	}
	file, err := openDataFile(path)
	if err != nil {
		return err
	}
	d.open = append(d.open, file)
	if err := dirsync.Sync(dir.Path); err != nil {
		return err
	}

	opts := Options{Node: dir.Node}
	marker, err := openMarker(cmp.Or(dir.MarkerDir, DefaultMarkerDir), dir.Node)
	if d.NoMarker = err; err == nil {
		opts.Marker = marker
		d.open = append(d.open, marker)
	}
	d.Store, err = Open(file, opts)
	return err
}

// Close releases the directory. The marker stays, so that the next run can
// resume. It must not overlap a Commit, and later ones fail.
func (d *Disk) Close() error {
	if d.Store != nil {
		d.failed = os.ErrClosed
	}
	var err error
	for i := len(d.open) - 1; i >= 0; i-- {
		err = errors.Join(err, d.open[i].Close())
	}
	d.open = nil
	return err
}

func openLocked(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, errors.Join(&fs.PathError{Op: "lock", Path: path, Err: err}, file.Close())
	}
	return file, nil
}
