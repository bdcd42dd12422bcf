package store

import (
	"path/filepath"
	"testing"
)

func TestOnlyARangeThatHasAllItsRoomIsSecured(t *testing.T) {
	const size = DefaultExtentSize
	f, err := openDataFile(filepath.Join(t.TempDir(), "data"))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	for _, err := range []error{f.Allocate(0, 4*size), f.writeZeros(BlockSize, BlockSize), f.Release(size+size/2, size), f.Sync()} {
		if err != nil {
			t.Fatal(err)
		}
	}
	if !f.Secured(BlockSize, BlockSize) {
		t.Skip("the file system does not tell")
	}
	for index, want := range []bool{true, false, false, true, false} {
		if got := f.Secured(int64(index)*size, size); got != want {
			t.Errorf("extent %d is secured: %t", index, got)
		}
	}
}
