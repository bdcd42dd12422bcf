package memory

import (
	"bytes"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestOnlyRangesThatAreNearlyFullAreJoined(t *testing.T) {
	mapping, err := unix.Mmap(-1, 0, 3*hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(mapping) }()
	start := uintptr(unsafe.Pointer(&mapping[0]))
	full, sparse := roundUp(start), roundUp(start)+hugePage
	pages, want := mapping[full-start:][:2*hugePage], bytes.Repeat([]byte("regrid"), hugePage/4)
	// Where huge pages are the default, the first touch would fill all of one.
	if unix.Madvise(pages[hugePage:], unix.MADV_NOHUGEPAGE) != nil {
		t.Skip("this kernel has no huge pages")
	}
	copy(pages, want)

	var stopped, joiner Joiner
	stopped.Join(func(func()) bool { return false })
	joiner.Join(func(work func()) bool {
		work()
		return true
	})
	if joiner.tried == nil {
		t.Skip("huge pages are turned off")
	}
	if len(stopped.tried) > 0 || !joiner.tried[full] || joiner.tried[sparse] {
		t.Errorf("tried: %d ranges though told to stop, the full one %v, the half full one %v", len(stopped.tried), joiner.tried[full], joiner.tried[sparse])
	}
	if !bytes.Equal(pages[:len(want)], want) {
		t.Error("the contents have changed")
	}
}
