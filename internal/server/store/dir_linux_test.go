package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/regrid/regrid/internal/server/store"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newDir(t testing.TB) store.Dir {
	return store.Dir{Path: filepath.Join(t.TempDir(), "node"), Node: 7, MarkerDir: memoryDir(t)}
}

func memoryDir(t testing.TB) string {
	dir, err := os.MkdirTemp(store.DefaultMarkerDir, "regrid-test-")
	must(t, err)
	t.Cleanup(func() { must(t, os.RemoveAll(dir)) })
	return dir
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
	d, _ = openDisk(t, store.OpenDir, dir)
	if d.Resumed() || d.NoMarker == nil {
		t.Errorf("resumed %v; marker: %v", d.Resumed(), d.NoMarker)
	}
}

func TestAMarkerThatCouldBeRestoredWithTheDataIsNotUsed(t *testing.T) {
	inside := store.Dir{Path: memoryDir(t), MarkerDir: filepath.Join(t.TempDir(), "link")}
	must(t, os.Mkdir(filepath.Join(inside.Path, "markers"), 0o700))
	must(t, os.Symlink(filepath.Join(inside.Path, "markers"), inside.MarkerDir))
	dirs := map[string]store.Dir{"lies in the data directory": inside}
	var stat unix.Statfs_t
	onDisk := t.TempDir()
	must(t, unix.Statfs(onDisk, &stat))
	if stat.Type != unix.TMPFS_MAGIC {
		dirs["is not on a tmpfs"] = store.Dir{Path: t.TempDir(), MarkerDir: onDisk}
	}
	for reason, dir := range dirs {
		d, _ := openDisk(t, store.OpenDir, dir)
		must(t, d.Close())
		d, _ = openDisk(t, store.OpenDir, dir)
		if d.Resumed() || !strings.Contains(fmt.Sprint(d.NoMarker), reason) {
			t.Errorf("%s: resumed %v; marker: %v", reason, d.Resumed(), d.NoMarker)
		}
	}
}

func TestRealFilesShowTheirSigns(t *testing.T) {
	dir := newDir(t)
	d, _ := openDisk(t, store.OpenDir, dir)
	must(t, d.Commit([]byte("a"), 1))
	must(t, d.Close())
	dir.Used = true
	expect := func(what string, dir store.Dir, want store.Sign) {
		dir.MarkerDir = memoryDir(t) // as after a reboot
		d, _ := openDisk(t, store.OpenDir, dir)
		must(t, d.Close())
		if d.Old() != want {
			t.Errorf("%s: the sign is %q, not %q", what, d.Old(), want)
		}
	}
	expect("untouched", dir, 0)
	expect("copied", copyOf(t, dir), store.Copied)

	renamed := dir
	renamed.Path += "-renamed"
	must(t, os.Rename(dir.Path, renamed.Path))
	expect("in a renamed directory", renamed, 0)
	must(t, os.Remove(filepath.Join(renamed.Path, store.DataFile)))
	expect("removed", renamed, store.Missing)
	expect("removed, at the second start", renamed, store.Missing)
}

func TestNoDamagedFileIsEverReplaced(t *testing.T) {
	dir := newDir(t)
	d, _ := openDisk(t, store.OpenDir, dir)
	sizes := []int64{100, 5000, 1, 2, 3, 4, 5, 6}
	ruin := func(size int64) {
		must(t, d.Commit([]byte("a"), 1))
		must(t, d.Close())
		must(t, os.Truncate(filepath.Join(dir.Path, store.DataFile), size))
		if _, err := store.OpenDir(dir); !errors.Is(err, store.ErrDamaged) {
			t.Fatalf("cut to %d bytes: %v", size, err)
		}
	}
	for _, size := range sizes {
		ruin(size)
		before := d.Incarnation()
		d, _ = openDisk(t, store.ResetDir, dir)
		if d.Last() != 0 || d.Incarnation() == before || d.Old() != store.Damaged {
			t.Errorf("last %d, resumed %v, sign %q", d.Last(), d.Resumed(), d.Old())
		}
	}
	ruin(7)
	if _, err := store.ResetDir(dir); err == nil {
		t.Error("a ninth file was set aside")
	}
	var kept []int64
	for _, path := range d.SetAside() {
		info, err := os.Stat(path)
		must(t, err)
		kept = append(kept, info.Size())
	}
	if !slices.Equal(kept, sizes) {
		t.Errorf("the files set aside have sizes %v, not %v", kept, sizes)
	}
}

func TestARunningNodeWritesADeletedMarkerAgain(t *testing.T) {
	dir := newDir(t)
	d, _ := openDisk(t, store.OpenDir, dir)
	for _, deleted := range []bool{false, true, false, true} {
		if deleted {
			own, err := filepath.Glob(filepath.Join(dir.MarkerDir, "*"))
			must(t, err)
			must(t, os.RemoveAll(own[0]))
		}
		if renewed, err := d.RenewMarker(); renewed != deleted || err != nil {
			t.Fatalf("deleted: %t, renewed: %t, error: %v", deleted, renewed, err)
		}
		must(t, d.Commit([]byte("x"), 1))
	}
	must(t, d.Close())
	if again, _ := openDisk(t, store.OpenDir, dir); !again.Resumed() {
		t.Error("the restart counts as a reboot")
	}
}

func TestThePulseLastsAsLongAsTheRun(t *testing.T) {
	dir := newDir(t)
	d, _ := openDisk(t, store.OpenDir, dir)
	path := filepath.Join(dir.Path, store.PulseFile)
	for range 2 { // It comes back if it is deleted.
		must(t, d.Tend())
		must(t, d.SyncPulse())
		must(t, os.Remove(path))
	}
	must(t, d.Tend())
	must(t, d.Close())
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("after a clean stop: %v", err)
	}
}

func TestThePulseFollowsARenamedDirectory(t *testing.T) {
	dir := newDir(t)
	d, _ := openDisk(t, store.OpenDir, dir)
	must(t, errors.Join(os.Rename(dir.Path, dir.Path+"-renamed"), os.Mkdir(dir.Path, 0o700)))
	must(t, d.Tend())
	if strays, err := os.ReadDir(dir.Path); err != nil || len(strays) > 0 {
		t.Errorf("the directory that took its path has %v: %v", strays, err)
	}
}

func TestAFileThatIsSetAsideGivesItsReserveBackAndReadsTheSame(t *testing.T) {
	dir := newDir(t)
	dir.Path = memoryDir(t) // It counts its blocks exactly.
	d, _ := openDisk(t, store.OpenDir, dir)
	d.SetLive(4 << 20)
	must(t, d.Commit([]byte("something"), 1))
	must(t, d.Close())
	before, err := os.ReadFile(filepath.Join(dir.Path, store.DataFile))
	must(t, err)
	openDisk(t, store.ResetDir, dir)
	aside := filepath.Join(dir.Path, store.DamagedFile)
	after, err := os.ReadFile(aside)
	must(t, err)
	var stat unix.Stat_t
	must(t, unix.Stat(aside, &stat))
	if !bytes.Equal(before, after) || stat.Blocks*512 > 2*store.DefaultExtentSize {
		t.Errorf("it takes %d bytes of %d; the same: %t", stat.Blocks*512, len(before), bytes.Equal(before, after))
	}
}

// Without it a stall would be a sign. A socket cannot be opened, just as if no descriptor were free.
func TestAPulseThatCannotBeOpenedStays(t *testing.T) {
	dir := newDir(t)
	d, _ := openDisk(t, store.OpenDir, dir)
	pulse := filepath.Join(dir.Path, store.PulseFile)
	must(t, os.Remove(pulse))
	must(t, unix.Mknod(pulse, unix.S_IFSOCK|0o600, 0))
	must(t, d.Commit([]byte("a"), 1))
	_, err := os.Stat(pulse)
	must(t, err)
}

func TestAMarkerCountsOnlyInItsGeneration(t *testing.T) {
	dir := newDir(t)
	last, _ := openDisk(t, store.OpenDir, dir)
	for _, start := range []struct {
		generation uint64
		reverted   bool
	}{{5, false}, {5, false}, {7, true}, {7, false}, {0, true}, {0, false}} {
		must(t, os.RemoveAll(filepath.Join(dir.MarkerDir, fmt.Sprint("regrid-", os.Geteuid()))))
		if renewed, err := last.RenewMarker(); !renewed {
			t.Fatalf("the marker was not written again: %v", err)
		}
		must(t, last.Close())
		dir.Generation = start.generation
		next, _ := openDisk(t, store.OpenDir, dir)
		if (next.Incarnation() != last.Incarnation()) != start.reverted || (next.Era != last.Era) != start.reverted || next.Old() != 0 || next.Doubt() != 0 {
			t.Errorf("%+v: resumed %t, era %d after %d, sign %q, doubt %q", start, next.Resumed(), next.Era, last.Era, next.Old(), next.Doubt())
		}
		last = next
	}
}
