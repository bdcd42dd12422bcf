package store_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/server/store"
)

// There are more commits than the kernel's ring has places.
func TestAsyncCommitsSignalTheirEndAndAreLoaded(t *testing.T) {
	dir := newDir(t)
	d, _ := openDisk(t, store.OpenDir, dir)
	d.SetFormat(release.Current)
	eventfd, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	must(t, err)
	signals := os.NewFile(uintptr(eventfd), "eventfd")
	defer signals.Close()
	w, err := d.NewAsyncWriter(eventfd)
	if err != nil {
		t.Skip("this system has no asynchronous writes: ", err)
	}
	var want []byte
	begun := 0
	for i := range 600 {
		payload := bytes.Repeat([]byte{byte(i)}, i*11)
		want = append(want, payload...)
		if !d.Begin(w, payload, 1) {
			must(t, d.Commit(payload, 1))
			continue
		}
		begun++
		_, err := signals.Read(make([]byte, 8))
		must(t, err)
		if !w.Done() {
			t.Fatal("the signal came before the result")
		}
		must(t, d.End(w))
		if w.Done() {
			t.Fatal("one write has ended twice")
		}
	}
	must(t, d.Close())
	again, got := openDisk(t, store.OpenDir, dir)
	if begun == 0 || !bytes.Equal(got, want) || !again.Resumed() {
		t.Errorf("%d commits were begun, and %d of %d bytes came back", begun, len(got), len(want))
	}
}

// A write that outlives its process keeps the file's lock in the same way.
func TestOpeningWaitsUntilTheDataFileIsClosed(t *testing.T) {
	dir := newDir(t)
	first, _ := openDisk(t, store.OpenDir, dir)
	straggler, err := os.Open(filepath.Join(dir.Path, store.DataFile))
	must(t, err)
	if unix.Flock(int(straggler.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil {
		t.Fatal("an open data file is not locked")
	}
	must(t, first.Close())
	must(t, unix.Flock(int(straggler.Fd()), unix.LOCK_EX))
	closing := make(chan struct{})
	time.AfterFunc(50*time.Millisecond, func() {
		close(closing)
		straggler.Close()
	})
	openDisk(t, store.OpenDir, dir)
	select {
	case <-closing:
	default:
		t.Error("the file was opened while it was locked")
	}
}
