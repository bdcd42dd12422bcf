package node

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/regrid/regrid/internal/server/cluster/identity"
	"github.com/regrid/regrid/internal/server/memory"
)

// Release 4 gave that file no room, and its data file may have taken the last block.
func TestAFullDiskLendsRoomToTheIdentityFile(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, markers := t.TempDir(), t.TempDir()
	if err := unix.Mount("tmpfs", dir, "tmpfs", 0, "size=4m"); err != nil {
		t.Skipf("this needs root: %v", err)
	}
	t.Cleanup(func() { must(unix.Unmount(dir, unix.MNT_DETACH)) })
	load := func() *Data {
		data, err := Load(dir, markers, nil, 2, memory.Budget{Size: 1 << 30}, slog.New(slog.DiscardHandler))
		must(err)
		return data
	}
	must(load().Close())
	path := filepath.Join(dir, identity.FileName)
	padded, err := os.ReadFile(path)
	must(err)
	must(os.Truncate(path, int64(bytes.Index(padded, []byte("\n\n"))+1)))
	if err := os.WriteFile(filepath.Join(dir, "hog"), make([]byte, 4<<20), 0o600); !errors.Is(err, unix.ENOSPC) {
		t.Fatalf("the disk is not full: %v", err)
	}
	data := load()
	defer func() { must(data.Close()) }()
	must(data.identity.Update(func(r *identity.Record) error { r.Cluster = 7; return nil }))
}
