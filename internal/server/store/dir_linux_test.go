package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/regrid/regrid/internal/server/store"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newDir(t testing.TB) store.Dir {
	return store.Dir{Path: filepath.Join(t.TempDir(), "node"), Node: 7, MarkerDir: t.TempDir()}
}

// openDisk returns the disk, and its payloads joined together.
func openDisk(t testing.TB, open func(store.Dir) (*store.Disk, error), dir store.Dir) (*store.Disk, []byte) {
	t.Helper()
	d, err := open(dir)
	must(t, err)
	t.Cleanup(func() { must(t, d.Close()) })
	var all []byte
	must(t, d.Load(func(payload []byte) error {
		all = append(all, payload...)
		return nil
	}))
	return d, all
}

func copyOf(t *testing.T, dir store.Dir) store.Dir {
	to := t.TempDir()
	must(t, os.CopyFS(to, os.DirFS(dir.Path)))
	dir.Path = to
	return dir
}

func TestADirectoryResumes(t *testing.T) {
	dir := newDir(t)
	first, _ := openDisk(t, store.OpenDir, dir)
	large := bytes.Repeat([]byte("0123456789"), 1<<20)
	must(t, first.Commit([]byte("a"), 1))
	must(t, first.Commit(large, 2))
	must(t, first.Commit([]byte("c"), 2))
	if _, err := store.OpenDir(dir); !errors.Is(err, store.ErrLocked) {
		t.Errorf("opened twice: %v", err)
	}
	must(t, first.Close())
	if first.Commit(nil, 0) == nil {
		t.Error("committed after Close")
	}
	second, loaded := openDisk(t, store.OpenDir, dir)
	if string(loaded) != string(large)+"c" || second.Incarnation() != first.Incarnation() {
		t.Errorf("loaded %d bytes; resumed %v; marker: %v", len(loaded), second.Resumed(), second.NoMarker)
	}
}

func TestCopiesGetANewIncarnation(t *testing.T) {
	dir := newDir(t)
	original, _ := openDisk(t, store.OpenDir, dir)
	old := copyOf(t, dir)
	must(t, original.Commit([]byte("a"), 1))

	twin, _ := openDisk(t, store.OpenDir, copyOf(t, dir))
	must(t, twin.Commit([]byte("b"), 1))
	if twin.Incarnation() == original.Incarnation() || !errors.Is(twin.NoMarker, store.ErrLocked) {
		t.Errorf("a copy beside its original: resumed %v; marker: %v", twin.Resumed(), twin.NoMarker)
	}
	must(t, original.Close())
	again, _ := openDisk(t, store.OpenDir, dir)
	if !again.Resumed() {
		t.Error("the copy spoiled its original's marker")
	}
	must(t, again.Close())
	if restored, _ := openDisk(t, store.OpenDir, old); restored.Resumed() {
		t.Error("an old copy resumed")
	}
}

func TestTheMarkerFollowsCommits(t *testing.T) {
	dir := newDir(t)
	d, _ := openDisk(t, store.OpenDir, dir)
	old := copyOf(t, dir)
	must(t, d.Commit([]byte("a"), 1))
	must(t, d.Close())
	if restored, _ := openDisk(t, store.OpenDir, old); restored.Resumed() {
		t.Error("a copy from earlier in the same run resumed")
	}
}

func TestAMarkerThatOthersCouldWriteIsNotUsed(t *testing.T) {
	dir := newDir(t)
	d, _ := openDisk(t, store.OpenDir, dir)
	must(t, d.Close())
	must(t, os.Chmod(filepath.Join(dir.MarkerDir, fmt.Sprint("regrid-", os.Geteuid())), 0o777))
	if d, _ = openDisk(t, store.OpenDir, dir); d.Resumed() || d.NoMarker == nil {
		t.Errorf("resumed %v; marker: %v", d.Resumed(), d.NoMarker)
	}
}

func TestADamagedFileIsSetAside(t *testing.T) {
	dir := newDir(t)
	d, _ := openDisk(t, store.OpenDir, dir)
	for _, size := range []int64{100, 5000} {
		must(t, d.Commit([]byte("a"), 1))
		must(t, d.Close())
		must(t, os.Truncate(filepath.Join(dir.Path, store.DataFile), size))
		if _, err := store.OpenDir(dir); !errors.Is(err, store.ErrDamaged) {
			t.Fatalf("cut to %d bytes: %v", size, err)
		}
		before := d.Incarnation()
		d, _ = openDisk(t, store.ResetDir, dir)
		kept, err := os.Stat(filepath.Join(dir.Path, store.DamagedFile))
		must(t, err)
		if d.Last() != 0 || d.Incarnation() == before || kept.Size() != size {
			t.Errorf("last %d, resumed %v, kept %d bytes", d.Last(), d.Resumed(), kept.Size())
		}
	}
}
