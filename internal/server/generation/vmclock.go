package generation

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These are from Linux's vmclock-abi.h.
const (
	vmclockMagic                        = "VCLK"
	atDisruption, atFlags, atGeneration = 16, 24, 104
	hasGeneration                       = 1 << 8
)

// openVMClock maps the page that the hypervisor changes before the machine runs again, so a reading is one
// load. Without a generation there it takes the disruption marker, which a live migration changes too.
func openVMClock(root string) (reader, error) {
	file, err := os.Open(filepath.Join(root, "dev/vmclock0"))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var head [atGeneration + 8]byte
	if _, err := file.ReadAt(head[:], 0); err != nil || string(head[:len(vmclockMagic)]) != vmclockMagic {
		return nil, fmt.Errorf("%s is no vmclock", file.Name())
	}
	page, err := unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, &os.PathError{Op: "mmap", Path: file.Name(), Err: err}
	}
	at := atDisruption
	if binary.LittleEndian.Uint64(head[atFlags:])&hasGeneration != 0 {
		at = atGeneration
	}
	word := (*uint64)(unsafe.Pointer(&page[at]))
	return func() (uint64, error) { return atomic.LoadUint64(word), nil }, nil
}
