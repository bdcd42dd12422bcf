package dirsync

import (
	"os"
	"path/filepath"
	"testing"
)

func TestMakeBuildsPrivateParentsAndMayBeRepeated(t *testing.T) {
	parent := filepath.Join(t.TempDir(), "a", "b")
	for range 2 {
		if err := Make(parent + "/c/"); err != nil {
			t.Fatal(err)
		}
	}
	for _, path := range []string{parent, parent + "/c"} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o700 {
			t.Errorf("%s: %v, %v", path, info, err)
		}
	}
}

func TestMakeRefusesAFile(t *testing.T) {
	file := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(file, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if Make(file) == nil || Make(filepath.Join(file, "below")) == nil {
		t.Error("a file passed for a directory")
	}
}
