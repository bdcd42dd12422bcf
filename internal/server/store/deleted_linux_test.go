package store_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/regrid/regrid/internal/server/store"
)

func expectPutBack(t *testing.T, dir store.Dir, remove func()) {
	d, _ := openDisk(t, store.OpenDir, dir)
	var want []byte
	for i := range 24 {
		payload := bytes.Repeat([]byte{byte(1 + i)}, 1<<20)
		must(t, d.Commit(payload, 1))
		want = append(want, payload...)
	}
	remove()
	if err := d.CheckPresent(); err == nil || !strings.Contains(err.Error(), "has been put back") {
		t.Fatalf("the check gives %v", err)
	}
	_ = d.Close() // It has failed already.
	if _, got := openDisk(t, store.OpenDir, dir); !bytes.Equal(got, want) {
		t.Errorf("the copy has %d bytes of commits, which are not the %d that were made", len(got), len(want))
	}
}

func TestADeletedDirectoryIsPutBack(t *testing.T) {
	dir := newDir(t)
	expectPutBack(t, dir, func() { must(t, os.RemoveAll(dir.Path)) })
}

func TestADeletedFileIsPutBackOnAFullDisk(t *testing.T) {
	for _, kind := range []string{"tmpfs", "ext4"} {
		t.Run(kind, func(t *testing.T) {
			volume := t.TempDir()
			if kind != "tmpfs" {
				volume = mount(t, kind, 200<<20)
			} else if err := unix.Mount(kind, volume, kind, 0, "size=200m"); err != nil {
				t.Skipf("this needs root: %v", err)
			} else {
				t.Cleanup(func() { must(t, unix.Unmount(volume, unix.MNT_DETACH)) })
			}
			dir := store.Dir{Path: filepath.Join(volume, "node"), Node: 7, MarkerDir: memoryDir(t)}
			expectPutBack(t, dir, func() {
				fillUp(t, volume)
				must(t, os.Remove(filepath.Join(dir.Path, store.DataFile)))
			})
		})
	}
}
