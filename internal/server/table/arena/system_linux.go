package arena

import (
	"fmt"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// mapRegion returns memory that starts at a huge page, and lasts as long as its owner.
// Like Go's own allocator, it ends the process if the system has none.
func mapRegion(owner *region) []byte {
	mapping, err := unix.Mmap(-1, 0, regionBytes+hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		panic(fmt.Errorf("arena: out of memory: %w", err))
	}
	runtime.AddCleanup(owner, func(mapping []byte) { _ = unix.Munmap(mapping) }, mapping)
	memory := mapping[-uintptr(unsafe.Pointer(&mapping[0]))%hugePage:][:regionBytes]
	advise(memory, unix.MADV_HUGEPAGE)
	return memory
}

// populate changes no contents, so that part of the region may be in use meanwhile.
func (r *region) populate(memory []byte) {
	advise(memory, unix.MADV_POPULATE_WRITE)
	runtime.KeepAlive(r)
}

// beginSmall has a page faulted in as small ones, each when it is needed. The kernel makes
// no huge page at a fault where a small one is present. It changes no contents either.
func (r *region) beginSmall(page int) {
	memory := r.page(page)
	advise(memory, unix.MADV_NOHUGEPAGE)
	advise(memory[:1], unix.MADV_POPULATE_WRITE)
	advise(memory, unix.MADV_HUGEPAGE)
	runtime.KeepAlive(r)
}

func (r *region) discard(page int) { advise(r.page(page), unix.MADV_DONTNEED) }

// advise leaves the pages as they were if the kernel declines, which costs only speed or memory.
func advise(memory []byte, advice int) { _ = unix.Madvise(memory, advice) }
