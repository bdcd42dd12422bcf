package store_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/regrid/regrid/internal/server/store"
)

func TestAFullBtrfsTakesCommitsAndARestart(t *testing.T) {
	volume := mountBtrfs(t)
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

func mountBtrfs(t *testing.T) string {
	image, volume := filepath.Join(t.TempDir(), "image"), t.TempDir()
	must(t, errors.Join(os.WriteFile(image, nil, 0o600), os.Truncate(image, 128<<20)))
	for _, command := range [][]string{{"mkfs.btrfs", image}, {"mount", "-o", "loop", image, volume}} {
		if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			t.Skipf("this needs root, mkfs.btrfs and a kernel with Btrfs: %v: %s", err, out)
		}
	}
	t.Cleanup(func() { must(t, unix.Unmount(volume, unix.MNT_DETACH)) })
	return volume
}

// fillUp takes every free block, also those that a commit of the file system has yet to free.
func fillUp(t *testing.T, volume string) {
	hog, err := os.CreateTemp(volume, "hog")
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
