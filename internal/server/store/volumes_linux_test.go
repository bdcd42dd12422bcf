package store_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/regrid/regrid/internal/server/release"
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

func TestACleanStopOnAFullXFSLeavesItsProof(t *testing.T) {
	volume := mount(t, "xfs", 320<<20)
	dir := store.Dir{Path: filepath.Join(volume, "node"), Node: 7, MarkerDir: memoryDir(t)}
	d, _ := openDisk(t, store.OpenDir, dir)
	d.SetFormat(release.V5)
	must(t, d.Commit([]byte("x"), 1))
	fillUp(t, volume)
	must(t, d.Close())
	time.Sleep(store.WriteLease + 100*time.Millisecond)
	must(t, os.Chmod(filepath.Join(dir.Path, store.DataFile), 0o600))
	dir.MarkerDir = memoryDir(t)
	if d, _ = openDisk(t, store.OpenDir, dir); d.Old() != 0 || d.Doubt() != 0 {
		t.Errorf("the sign is %q, and the doubt %q", d.Old(), d.Doubt())
	}
}

func mount(t *testing.T, kind string, size int64) string {
	image, volume := filepath.Join(t.TempDir(), "image"), t.TempDir()
	must(t, errors.Join(os.WriteFile(image, nil, 0o600), os.Truncate(image, size)))
	for _, command := range [][]string{{"mkfs." + kind, image}, {"mount", "-o", "loop", image, volume}} {
		if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			t.Skipf("this needs root, and the tools and a kernel for %s: %v: %s", kind, err, out)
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
