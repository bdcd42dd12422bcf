package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// DefaultMarkerDir is a tmpfs on Linux.
const DefaultMarkerDir = "/dev/shm"

// A marker file holds seven words: the commit, the node, the run, the boot, the next run, the generation and the era.
// Earlier releases leave the last ones alone.
const markerSize = 56

// fileMarker is a Marker in a mapped file. It is locked for as long as it is
// open, so that a copy of a node cannot touch the marker of its live original.
type fileMarker struct {
	file *os.File
	// boot keeps a marker from outliving the machine even if its directory does.
	boot uint64
	// generation does so when the machine is reverted with its memory. For era see Disk.Era.
	generation, era uint64
	mapped          []byte
}

func openMarker(parent, dataDir string, node, generation uint64) (*fileMarker, error) {
	boot, err := BootID()
	if err != nil {
		return nil, err
	}
	if err := checkApart(parent, dataDir); err != nil {
		return nil, err
	}
	dir := filepath.Join(parent, fmt.Sprintf("regrid-%d", os.Geteuid()))
	if err := makePrivateDir(dir); err != nil {
		return nil, err
	}
	file, err := openLocked(filepath.Join(dir, fmt.Sprintf("%016x", node)))
	if err != nil {
		return nil, err
	}
	if err := takeRoom(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	m := &fileMarker{file: file, boot: boot, generation: generation}
	if b, thisBoot := m.content(); thisBoot {
		if m.era = le.Uint64(b[48:]); m.reverted(b) {
			m.era = rand.Uint64()
		}
	}
	return m, nil
}

// takeRoom fills the file up with zeros, so that a full tmpfs is a reason to go without a marker, and no failed write.
func takeRoom(file *os.File) error {
	size, err := file.Seek(0, io.SeekEnd)
	if err == nil && size < markerSize {
		_, err = file.Write(make([]byte, markerSize-size))
	}
	return err
}

// checkApart refuses a place from which a marker could be copied or reverted
// together with the data. It would then vouch for the old copy.
func checkApart(markerDir, dataDir string) error {
	memory, err := inMemory(markerDir)
	if err != nil {
		return err
	}
	if !memory {
		return fmt.Errorf("%s is not on a tmpfs", markerDir)
	}
	data, err := os.Stat(dataDir)
	if err != nil {
		return err
	}
	// The kernel resolves "..", so links and relative paths hide nothing.
	var below fs.FileInfo
	for path := markerDir; ; path += "/.." {
		dir, err := os.Stat(path)
		switch {
		case err != nil:
			return err
		case os.SameFile(dir, data):
			return fmt.Errorf("%s lies in the data directory", markerDir)
		case os.SameFile(dir, below):
			return nil
		}
		below = dir
	}
}

// makePrivateDir refuses a directory that another user could have prepared,
// since anyone may create names in /dev/shm.
func makePrivateDir(dir string) error {
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	var stat unix.Stat_t
	if err := unix.Lstat(dir, &stat); err != nil {
		return &fs.PathError{Op: "lstat", Path: dir, Err: err}
	}
	if stat.Mode&unix.S_IFMT != unix.S_IFDIR || stat.Mode&0o077 != 0 || int(stat.Uid) != os.Geteuid() {
		return fmt.Errorf("%s is not a directory that only this user can use", dir)
	}
	return nil
}

func (m *fileMarker) content() (b []byte, thisBoot bool) {
	b = make([]byte, markerSize)
	_, err := m.file.ReadAt(b, 0)
	return b, err == nil && le.Uint64(b[24:]) == m.boot
}

// reverted is false after a run that read no generation, so that an upgrade costs no vote.
func (m *fileMarker) reverted(content []byte) bool {
	was := le.Uint64(content[40:])
	return was != 0 && was != m.generation
}

func (m *fileMarker) Read() Mark {
	b, thisBoot := m.content()
	if !thisBoot || m.reverted(b) {
		return Mark{}
	}
	return Mark{Commit: le.Uint64(b), Node: le.Uint64(b[8:]), Run: le.Uint64(b[16:]), Next: le.Uint64(b[32:])}
}

// Write goes through the file before mapping it, so that a full tmpfs is an
// error here and not a signal in Advance.
func (m *fileMarker) Write(mark Mark) error {
	var b []byte
	for _, word := range []uint64{mark.Commit, mark.Node, mark.Run, m.boot, mark.Next, m.generation, m.era} {
		b = le.AppendUint64(b, word)
	}
	_, err := m.file.WriteAt(b, 0)
	if err == nil && m.mapped == nil {
		m.mapped, err = mapUnlocked(m.file)
	}
	return err
}

// mapUnlocked maps a locked file by opening it again. A mapping keeps its open file, and so
// the lock, until the memory is freed, which is some time after a killed process has gone.
func mapUnlocked(locked *os.File) ([]byte, error) {
	file, err := os.OpenFile(locked.Name(), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	want, wantErr := locked.Stat()
	got, gotErr := file.Stat()
	if err := errors.Join(wantErr, gotErr); err != nil {
		return nil, err
	}
	if !os.SameFile(want, got) {
		return nil, fmt.Errorf("%s has been replaced", locked.Name())
	}
	return unix.Mmap(int(file.Fd()), 0, markerSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// Advance is one store, so a crash cannot leave half a number.
func (m *fileMarker) Advance(commit uint64) {
	var b [8]byte
	le.PutUint64(b[:], commit)
	atomic.StoreUint64((*uint64)(unsafe.Pointer(&m.mapped[0])), binary.NativeEndian.Uint64(b[:]))
}

// gone reports that the file is no longer at its path.
func (m *fileMarker) gone() bool {
	own, ownErr := m.file.Stat()
	there, thereErr := os.Lstat(m.file.Name())
	return ownErr != nil || thereErr != nil || !os.SameFile(own, there)
}

// Delete also blanks the file, for a process that has it open already.
func (m *fileMarker) Delete() {
	m.blank()
	_ = os.Remove(m.file.Name())
}

// blank keeps a marker that has only been moved from vouching for an old copy, if it is moved back.
func (m *fileMarker) blank() { _, _ = m.file.WriteAt(make([]byte, markerSize), 0) }

func (m *fileMarker) Close() error {
	var err error
	if m.mapped != nil {
		err = unix.Munmap(m.mapped)
	}
	return errors.Join(err, m.file.Close())
}
