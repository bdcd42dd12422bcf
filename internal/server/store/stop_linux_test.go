package store_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/server/store"
)

func needBirthTimes(t *testing.T) {
	t.Helper()
	var stat unix.Statx_t
	must(t, unix.Statx(unix.AT_FDCWD, t.TempDir(), 0, unix.STATX_BTIME, &stat))
	if stat.Mask&unix.STATX_BTIME == 0 {
		t.Skip("the file system keeps no birth times")
	}
}

func TestOnlyTheLastCleanStopExcusesAChange(t *testing.T) {
	needBirthTimes(t)
	for name, c := range map[string]struct {
		restored, crashed bool
		want              store.Sign
	}{
		"chmod":                   {false, false, 0},
		"a restore":               {true, false, store.Changed},
		"a restore after a crash": {true, true, store.Changed},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, backup := newDir(t), t.TempDir()
			run := func() *store.Disk {
				d, _ := openDisk(t, store.OpenDir, dir)
				must(t, d.Commit([]byte("a"), 1))
				return d
			}
			must(t, run().Close())
			must(t, exec.Command("cp", "-a", dir.Path+"/.", backup).Run())
			time.Sleep(store.WriteLease + 100*time.Millisecond)
			d := run()
			if c.crashed {
				d.Abandon()
			}
			must(t, d.Close())
			time.Sleep(store.WriteLease + 100*time.Millisecond)
			must(t, os.Chmod(filepath.Join(dir.Path, store.DataFile), 0o600))
			if c.restored {
				must(t, exec.Command("cp", "-a", backup+"/.", dir.Path).Run())
			}
			dir.MarkerDir = memoryDir(t)
			unloaded, err := store.OpenDir(dir) // A start that fails changes nothing.
			must(t, err)
			must(t, unloaded.Close())
			if d, _ = openDisk(t, store.OpenDir, dir); d.Old() != c.want || c.want == 0 && d.Doubt() != 0 {
				t.Errorf("the sign is %q, and the doubt %q", d.Old(), d.Doubt())
			}
		})
	}
}

func TestACleanStopLeavesProofThoughNoCommitFollowedTheUpgrade(t *testing.T) {
	needBirthTimes(t)
	dir := newDir(t)
	d, _ := openDisk(t, store.OpenDir, dir)
	must(t, d.Commit([]byte("a"), 1))
	d.SetFormat(release.Current)
	must(t, d.Close())
	time.Sleep(store.WriteLease + 100*time.Millisecond)
	must(t, os.Chmod(filepath.Join(dir.Path, store.DataFile), 0o600))
	dir.MarkerDir = memoryDir(t)
	if d, _ = openDisk(t, store.OpenDir, dir); d.Old() != 0 || d.Doubt() != 0 || d.Last() != 1 {
		t.Errorf("the sign is %q, the doubt %q, and the last commit %d", d.Old(), d.Doubt(), d.Last())
	}
}

// A full disk may never give back what a stop has released, and the reserve would shrink with each restart.
func TestACleanStopReleasesNoRoom(t *testing.T) {
	dir := newDir(t)
	d, _ := openDisk(t, store.OpenDir, dir)
	d.SetFormat(release.V5)
	for range 2 { // The first extent is then spare, and not blank.
		must(t, d.Commit(bytes.Repeat([]byte("a"), store.DefaultExtentSize), d.Last()+1))
	}
	extents := func() []byte {
		data, err := os.ReadFile(filepath.Join(dir.Path, store.DataFile))
		must(t, err)
		return data[2*store.BlockSize:]
	}
	before := extents()
	must(t, d.Close())
	if !bytes.Equal(extents(), before) {
		t.Error("it has changed an extent")
	}
}
