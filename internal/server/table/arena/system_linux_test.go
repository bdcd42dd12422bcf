package arena

import (
	"errors"
	"os"
	"runtime"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// resident asks the kernel how much of a region is in memory.
func resident(address uintptr) (size int, err error) {
	pages := make([]byte, regionBytes/unix.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, address, regionBytes, uintptr(unsafe.Pointer(&pages[0]))); errno != 0 {
		return 0, errno
	}
	for _, page := range pages {
		size += int(page&1) * unix.Getpagesize()
	}
	return size, nil
}

func TestTheSystemGetsMemoryBack(t *testing.T) {
	n := newTenant(t, 1)
	n.grow(10<<20, n.upTo(500))
	address := uintptr(unsafe.Pointer(&n.arena.regions.list[0].memory[0]))
	if size, err := resident(address); size < 8<<20 || address%hugePage != 0 {
		t.Fatalf("%d bytes are resident at %x (%v)", size, address, err)
	}
	n.shrink(0)
	n.compact()
	if size, err := resident(address); size != 0 || err != nil {
		t.Fatalf("%d bytes of an empty arena are resident (%v)", size, err)
	}
	runtime.KeepAlive(n)
	for range 1000 {
		runtime.GC()
		if _, err := resident(address); errors.Is(err, unix.ENOMEM) {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
	t.Error("an unreachable arena stays mapped")
}

func TestAPageThatBeginsSmallIsFaultedInAsItIsUsed(t *testing.T) {
	r := new(regions).at(0)
	r.beginSmall(1)
	page := r.page(1)
	page[hugePage/2] = 1
	resident := make([]byte, hugePage/os.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&page[0])), hugePage, uintptr(unsafe.Pointer(&resident[0]))); errno != 0 {
		t.Fatal(errno)
	}
	if resident[len(resident)/2]&1 == 0 || resident[len(resident)-1]&1 != 0 {
		t.Errorf("these small pages are present: %v", resident)
	}
	runtime.KeepAlive(r)
}

func TestAPageThatWasNotMadeReadyBeginsSmall(t *testing.T) {
	var rs regions
	memory := rs.take(new(span), 1)
	memory[0] = 1
	if size, err := resident(uintptr(unsafe.Pointer(&memory[0]))); size >= hugePage || err != nil {
		t.Errorf("one byte has made %d resident (%v)", size, err)
	}
	runtime.KeepAlive(&rs)
}

func TestSmallPagesAreTouchedAheadUnlessTheyHaveBeenGivenBack(t *testing.T) {
	var rs regions
	r, pages := rs.at(0), smallPages{waiting: make(chan pageOf, 2)}
	touchAll := func() (size int) {
		t.Helper()
		for pages.touchUnit() {
			continue
		}
		size, err := resident(uintptr(unsafe.Pointer(&r.memory[0])))
		if err != nil {
			t.Fatal(err)
		}
		return size
	}
	for page := range 2 {
		pages.add(r, page)
		rs.touch(r, page)
	}
	if rs.release(1); touchAll() != hugePage {
		t.Errorf("%d bytes are resident, with one page still wanted", touchAll())
	}
	runtime.KeepAlive(r)
}
