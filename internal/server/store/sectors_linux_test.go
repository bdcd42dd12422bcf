package store_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/regrid/regrid/internal/check/need"
	"github.com/regrid/regrid/internal/server/store"
)

func TestAStoreWorksOnSectorsOf16KiB(t *testing.T) {
	need.Program(t, "mkfs.xfs")
	image, volume := filepath.Join(t.TempDir(), "image"), t.TempDir()
	must(t, errors.Join(os.WriteFile(image, nil, 0o600), os.Truncate(image, 320<<20)))
	// The device goes with its mount, since it is detached while in use.
	const mount = `device=$(losetup -f --show --sector-size 16384 "$1") && trap 'losetup -d $device' EXIT &&
		mkfs.xfs -q -b size=16384 -s size=16384 $device && mount $device "$2"`
	if out, err := exec.Command("sh", "-c", mount, "sh", image, volume).CombinedOutput(); err != nil {
		t.Skipf("this needs root, and a kernel with such sectors: %v: %s", err, out)
	}
	t.Cleanup(func() { must(t, unix.Unmount(volume, unix.MNT_DETACH)) })
	dir := store.Dir{Path: filepath.Join(volume, "node"), Node: 7, MarkerDir: memoryDir(t)}
	for _, want := range []string{"", "x", "xx"} {
		d, found := openDisk(t, store.OpenDir, dir)
		if string(found) != want {
			t.Fatalf("the file has %q, not %q", found, want)
		}
		must(t, d.Commit([]byte("x"), 1))
		must(t, d.Close())
	}
}
