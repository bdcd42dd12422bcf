package store

import (
	"errors"
	"os"
	"testing"
)

// A killed node's files are closed while its keeper still holds its memory.
func TestAMappingThatIsLeftDoesNotLockTheMarker(t *testing.T) {
	memory, err := os.MkdirTemp(DefaultMarkerDir, "regrid-test-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(memory) })
	killed, err := openMarker(memory, t.TempDir(), 7, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer killed.Close()
	if err := killed.Write(Mark{Node: 7, Run: 1}); err != nil {
		t.Fatal(err)
	}
	killed.Advance(5)
	if _, err := openMarker(memory, t.TempDir(), 7, 0); !errors.Is(err, ErrLocked) {
		t.Fatalf("a marker in use gave %v", err)
	}
	killed.file.Close()
	next, err := openMarker(memory, t.TempDir(), 7, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer next.Close()
	if got := next.Read(); got != (Mark{Node: 7, Run: 1, Commit: 5}) {
		t.Errorf("the next run read %+v", got)
	}
}

// A full tmpfs lets a file be made, and refuses its first byte.
func TestAMarkerTakesItsRoomWhenItIsOpened(t *testing.T) {
	memory, err := os.MkdirTemp(DefaultMarkerDir, "regrid-test-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(memory) })
	marker, err := openMarker(memory, t.TempDir(), 7, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer marker.Close()
	if data, err := os.ReadFile(marker.file.Name()); err != nil || len(data) != markerSize || marker.Read() != (Mark{}) {
		t.Errorf("it holds %x, with %v", data, err)
	}
}
