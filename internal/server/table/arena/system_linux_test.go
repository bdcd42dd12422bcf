package arena

import (
	"os"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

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
