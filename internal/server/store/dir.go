package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/regrid/regrid/internal/dirsync"
)

// The names of the store's files in a data directory.
const (
	DataFile    = "data"
	DamagedFile = "data.damaged"
	PulseFile   = "pulse"
	stopFile    = "proof"
	lockFile    = "lock"
)

// maxSetAside bounds the damaged files in a directory. None is ever deleted, since
// it may hold the last copy of something.
const maxSetAside = 8

// ErrLocked means that another process has the directory, or the marker, open.
var ErrLocked = errors.New("in use by another process")

// Dir says where a node keeps its data.
type Dir struct {
	Path string
	Node uint64
	// MarkerDir is where the marker goes. It counts only on a tmpfs and outside
	// Path. Empty means DefaultMarkerDir.
	MarkerDir string
	// Generation is that of the virtual machine, or zero. A marker that was written in another counts for nothing.
	Generation uint64
	// Used says that the node has had a data file, so that a missing one is a loss.
	Used bool
}

// Disk is a Store in a real directory.
type Disk struct {
	*Store
	// NoMarker says why this run has no marker, if it has none. The node is then
	// safe, but starts untrusted now and next time.
	NoMarker error
	// Era is zero at a boot, and new whenever the marker has been found to be of another generation.
	Era       uint64
	path      string
	dir       *os.File
	data      osFile
	pulseFile filePulse
	// openMarker makes the marker, if this run has one.
	openMarker func() (*fileMarker, error)
	open       []io.Closer
}

// OpenDir locks a directory, making it if need be, and opens its data file as
// Open does. Load must follow. After ErrDamaged from either, and Close, ResetDir
// lets the node go on.
func OpenDir(dir Dir) (*Disk, error) { return openDir(dir, false) }

// ResetDir renames the data file to DamagedFile, with a number if that is taken,
// and then does as OpenDir does: the node starts empty, under a new incarnation.
func ResetDir(dir Dir) (*Disk, error) { return openDir(dir, true) }

func openDir(dir Dir, reset bool) (*Disk, error) {
	d := &Disk{path: dir.Path}
	if err := d.start(dir, reset); err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", dir.Path, err), d.Close())
	}
	return d, nil
}

func (d *Disk) start(dir Dir, reset bool) error {
	if err := dirsync.MakeForData(dir.Path); err != nil {
		return err
	}
	held, err := openLocked(filepath.Join(dir.Path, lockFile))
	if err != nil {
		return err
	}
	d.open = append(d.open, held)
	if d.dir, err = os.Open(dir.Path); err != nil {
		return err
	}
	d.pulseFile.dir, d.open = d.dir, append(d.open, d.dir)

	opts := Options{Node: dir.Node, Pulse: &d.pulseFile, StopFile: d.stopFileID()}
	if dir.Used {
		opts.IfEmpty = Missing
	}
	if reset {
		if err := d.setAside(); err != nil {
			return err
		}
		opts.IfEmpty = Damaged
	}
	file, err := openDataFile(filepath.Join(dir.Path, DataFile))
	if err != nil {
		return err
	}
	d.data, d.open = file, append(d.open, file)
	if err := awaitLock(file.File); err != nil {
		return err
	}
	if err := dirsync.Sync(dir.Path); err != nil {
		return err
	}

	d.openMarker = func() (*fileMarker, error) {
		return openMarker(cmp.Or(dir.MarkerDir, DefaultMarkerDir), dir.Path, dir.Node, dir.Generation)
	}
	marker, err := d.openMarker()
	d.NoMarker = err
	if err == nil {
		opts.Marker, d.Era = marker, marker.era
		d.open = append(d.open, marker)
	}
	d.Store, err = Open(file, opts)
	return err
}

// RenewMarker writes the marker again if something has deleted it, as a cleaner of /dev/shm may.
// An error means only that a restart would count as a reboot.
func (d *Disk) RenewMarker() (renewed bool, err error) {
	lost, ok := d.marker.(*fileMarker)
	if !ok || d.failed != nil || !lost.gone() {
		return false, nil
	}
	marker, err := d.openMarker()
	if err != nil {
		return false, err
	}
	marker.era = d.Era
	if err := marker.Write(d.mark()); err != nil {
		marker.Delete()
		return false, errors.Join(err, marker.Close())
	}
	d.marker, d.open[slices.Index(d.open, io.Closer(lost))] = marker, marker
	lost.blank()
	return true, lost.Close()
}

// SetAside lists the damaged files that the directory holds.
func (d *Disk) SetAside() (paths []string) {
	for i := range maxSetAside {
		if _, err := os.Lstat(d.asidePath(i)); !errors.Is(err, fs.ErrNotExist) {
			paths = append(paths, d.asidePath(i))
		}
	}
	return paths
}

func (d *Disk) asidePath(i int) string {
	if i == 0 {
		return filepath.Join(d.path, DamagedFile)
	}
	return filepath.Join(d.path, fmt.Sprintf("%s.%d", DamagedFile, i+1))
}

func (d *Disk) setAside() error {
	taken := d.SetAside()
	for i := range maxSetAside {
		if !slices.Contains(taken, d.asidePath(i)) {
			releaseBlanks(filepath.Join(d.path, DataFile))
			return os.Rename(filepath.Join(d.path, DataFile), d.asidePath(i))
		}
	}
	return fmt.Errorf("%w, as were %d before it: replace the disk, or move the files named %s* away", ErrDamaged, maxSetAside, DamagedFile)
}

// releaseBlanks gives a damaged file's reserve back, which its successor needs. The file reads
// the same afterwards, so an error costs only room.
func releaseBlanks(path string) {
	file, err := openDataFile(path)
	if err != nil {
		return
	}
	defer file.Close()
	extent := alignedBuffer(DefaultExtentSize)
	for offset := int64(extentOffset); err == nil; offset += DefaultExtentSize {
		if _, err = file.ReadAt(extent, offset); err == nil && allBlank(extent) {
			err = file.Release(offset, DefaultExtentSize)
		}
	}
}

// Free is the room that the file system has left for this user.
func (d *Disk) Free() (int64, error) {
	var stat unix.Statfs_t
	err := unix.Statfs(d.path, &stat)
	return int64(stat.Bavail) * int64(stat.Bsize), os.NewSyscallError("statfs", err) //nolint:unconvert // the types differ between systems
}

// Close releases the directory. The marker stays, so that the next run can
// resume. It must not overlap a Commit, and later ones fail.
func (d *Disk) Close() error {
	var err error
	if d.Store != nil {
		if d.failed == nil {
			err = d.noteStop()
		}
		if d.failed == nil && !d.changedLate() {
			err = d.pulseFile.remove() // It has no late write to account for.
		}
		d.failed = os.ErrClosed
	}
	for i := len(d.open) - 1; i >= 0; i-- {
		err = errors.Join(err, d.open[i].Close())
	}
	d.open = nil
	return err
}

func openIn(dir *os.File, name string, flags int) (*os.File, error) {
	fd, err := unix.Openat(int(dir.Fd()), name, flags|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: err}
	}
	return os.NewFile(uintptr(fd), name), nil
}

func openLocked(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	if err := lock(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func lock(file *os.File) error {
	switch err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); {
	case errors.Is(err, unix.EWOULDBLOCK):
		return &fs.PathError{Op: "lock", Path: file.Name(), Err: ErrLocked}
	case err != nil:
		return &fs.PathError{Op: "lock", Path: file.Name(), Err: err}
	}
	return nil
}

// awaitLock locks the data file. An asynchronous write can outlive a killed process, and must not land
// on this run's commits. It keeps the file open, and so locked, until it ends.
func awaitLock(file *os.File) error {
	const longestWrite, poll = 30 * time.Second, time.Millisecond
	for began := time.Now(); ; time.Sleep(poll) {
		if err := lock(file); !errors.Is(err, ErrLocked) || time.Since(began) > longestWrite {
			return err
		}
	}
}
