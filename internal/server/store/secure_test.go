package store_test

import (
	"testing"

	"github.com/regrid/regrid/internal/server/store"
	"github.com/regrid/regrid/internal/server/store/fakedisk"
)

func commitOnce(t *testing.T, file *fakedisk.File) *store.Store {
	s, err := store.Open(file, store.Options{ExtentSize: extentSize})
	if err == nil {
		err = s.Load(func([]byte) error { return nil })
	}
	if err == nil {
		err = s.Commit([]byte("first"), 1)
	}
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestSecuredRoomOutlastsAFillingDiskUntilItIsLetGo(t *testing.T) {
	file := &fakedisk.File{Capacity: 1000 * extentSize}
	s := commitOnce(t, file)
	before := file.Allocated()
	s.Secure()
	file.Capacity = file.Allocated()
	if err := s.Commit(make([]byte, 40*extentSize), 1); err != nil || s.Tend() != nil || s.Full() {
		t.Fatalf("a burst gives %v, and full is %v", err, s.Full())
	}
	s.Relax()
	for range 3 {
		if err := s.Commit([]byte("last"), s.Last()+1); err != nil {
			t.Fatal(err)
		}
	}
	if file.Allocated() > 2*before {
		t.Errorf("the file has %d bytes, and had %d", file.Allocated(), before)
	}
}

func TestSecuringLeavesMostOfASmallDiskAndFindsAFullOne(t *testing.T) {
	file := &fakedisk.File{Capacity: 60 * extentSize}
	if commitOnce(t, file).Secure(); file.Allocated() < 10*extentSize || file.Allocated() > 20*extentSize {
		t.Errorf("the file has %d extents of 60", file.Allocated()/extentSize)
	}
	file = &fakedisk.File{Capacity: 60 * extentSize}
	s := commitOnce(t, file)
	file.Capacity = file.Allocated()
	if s.Secure(); !s.Full() {
		t.Error("a disk without room is not full")
	}
}
