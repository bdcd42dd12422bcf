package memory

import (
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/procfs"
)

func TestTheLowestMemoryHighAboveTheProcessCounts(t *testing.T) {
	outside := t.TempDir()
	for dir, high := range map[string]string{"": "1", "fs": "9000", "fs/a": "5000", "fs/a/b": "max", "fs/a/b/c": "2", "fs/d": "7000"} {
		if err := os.MkdirAll(filepath.Join(outside, dir), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(filepath.Join(outside, dir, "memory.high"), []byte(high+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for _, c := range []struct {
		root, path string
		want       uint64
	}{
		{"/", "/", 9000}, {"/", "/a/b", 5000}, {"/", "/d/without-the-controller", 7000},
		{"/pod", "/pod/a", 5000}, {"/pod", "/another", math.MaxInt64},
	} {
		groups := []procfs.Cgroup{{HierarchyID: 4, Path: "/a/b/c"}, {Path: c.path}}
		mounts := []*procfs.MountInfo{{FSType: "tmpfs", Root: "/", MountPoint: outside}, {FSType: "cgroup2", Root: c.root, MountPoint: outside + "/fs"}}
		if got, err := leastHigh(groups, mounts); got != c.want || err != nil {
			t.Errorf("%+v: got %d and %v", c, got, err)
		}
	}
}
