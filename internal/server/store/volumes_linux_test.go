package store_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/regrid/regrid/internal/check/need"
	"github.com/regrid/regrid/internal/server/store"
)

func TestAFullBtrfsTakesCommitsAndARestart(t *testing.T) {
	volume := mount(t, "btrfs", 128<<20)
	dir := store.Dir{Path: filepath.Join(volume, "node"), Node: 7, MarkerDir: memoryDir(t)}
	want := ""
	for _, full := range []bool{false, true, true} {
		d, found := openDisk(t, store.OpenDir, dir)
		if string(found) != want {
			t.Fatalf("the file has %q, not %q", found, want)
		}
		if full {
			fillUp(t, volume)
		}
		must(t, d.Commit([]byte("x"), 1))
		must(t, d.Close())
		want += "x"
	}
}

// The second and later runs start on the full disk too.
func TestACleanStopOnAFullXFSLeavesItsProof(t *testing.T) {
	volume := mount(t, "xfs", 320<<20)
	dir := store.Dir{Path: filepath.Join(volume, "node"), Node: 7, MarkerDir: memoryDir(t)}
	d, _ := openDisk(t, store.OpenDir, dir)
	for run := range 3 {
		must(t, d.Commit([]byte("x"), 1))
		if _, err := os.Stat(filepath.Join(dir.Path, store.PulseFile)); err != nil {
			t.Errorf("run %d has no pulse: %v", run, err)
		}
		fillUp(t, volume)
		must(t, d.Close())
		fillUp(t, volume)
		time.Sleep(store.WriteLease + 100*time.Millisecond)
		must(t, os.Chmod(filepath.Join(dir.Path, store.DataFile), 0o600))
		dir.MarkerDir = memoryDir(t)
		if d, _ = openDisk(t, store.OpenDir, dir); d.Old() != 0 || d.Doubt() != 0 {
			t.Fatalf("after run %d the sign is %q, and the doubt %q", run, d.Old(), d.Doubt())
		}
	}
}

// A spare that had been a proof would bring that proof back.
func TestARestoreInPlaceOnAFullXFSShows(t *testing.T) {
	volume := mount(t, "xfs", 320<<20)
	dir := store.Dir{Path: filepath.Join(volume, "node"), Node: 7, MarkerDir: memoryDir(t)}
	var old []byte
	for run := range 4 {
		d, _ := openDisk(t, store.OpenDir, dir)
		must(t, d.Commit([]byte("x"), 1))
		fillUp(t, volume)
		must(t, d.Close())
		if run == 1 {
			old, _ = os.ReadFile(filepath.Join(dir.Path, store.DataFile))
		}
	}
	time.Sleep(store.WriteLease + 100*time.Millisecond)
	must(t, os.Remove(filepath.Join(volume, "hog")))
	must(t, os.WriteFile(filepath.Join(dir.Path, store.DataFile), old, 0o600))
	dir.MarkerDir = memoryDir(t)
	if d, _ := openDisk(t, store.OpenDir, dir); d.Old() != store.Changed || d.Last() != 2 {
		t.Errorf("the sign is %q, with %d commits", d.Old(), d.Last())
	}
}

func mount(t *testing.T, kind string, size int64) string {
	image, volume := filepath.Join(t.TempDir(), "image"), t.TempDir()
	must(t, errors.Join(os.WriteFile(image, nil, 0o600), os.Truncate(image, size)))
	for _, command := range [][]string{{need.Program(t, "mkfs."+kind), image}, {"mount", "-o", "loop", image, volume}} {
		if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			t.Skipf("this needs root, and a kernel for %s: %v: %s", kind, err, out)
		}
	}
	t.Cleanup(func() { must(t, unix.Unmount(volume, unix.MNT_DETACH)) })
	return volume
}

// fillUp takes every free block, also those that a commit of the file system has yet to free.
func fillUp(t *testing.T, volume string) {
	hog, err := os.OpenFile(filepath.Join(volume, "hog"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	must(t, err)
	defer hog.Close()
	for _, size := range []int{1 << 20, store.BlockSize, store.BlockSize} {
		for err = unix.Syncfs(int(hog.Fd())); err == nil; {
			_, err = hog.Write(make([]byte, size))
		}
		if !errors.Is(err, unix.ENOSPC) {
			t.Fatal(err)
		}
	}
}
