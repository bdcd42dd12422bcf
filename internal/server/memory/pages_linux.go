package memory

import (
	"bytes"
	"os"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const hugePage = 2 << 20

// Joiner has the kernel replace the process's small pages by huge ones, which changes no
// contents. Before Linux 6.1, or if huge pages are turned off, nothing happens. The zero value is ready.
type Joiner struct {
	// tried has an entry for each 2 MB of the process at most.
	tried map[uintptr]bool
}

// Join goes over the ranges that are nearly full and that it has not tried before. It gives run the
// work for each, which can take over 10 ms, and stops if that reports that it has not run it.
func (j *Joiner) Join(run func(work func()) bool) {
	setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if err != nil || bytes.Contains(setting, []byte("[never]")) {
		return
	}
	if j.tried == nil {
		j.tried = map[uintptr]bool{}
	}
	self, _ := procfs.Self()
	mappings, _ := self.ProcMaps() // Without /proc there are none.
	for _, m := range mappings {
		if !m.Perms.Write || !m.Perms.Private || m.Inode != 0 {
			continue
		}
		for at := roundUp(m.StartAddr); at+hugePage <= m.EndAddr; at += hugePage {
			if j.tried[at] || !nearlyFull(at) {
				continue
			}
			if !run(func() { join(at) }) {
				return
			}
			j.tried[at] = true
		}
	}
}

func join(address uintptr) {
	touchSparePage()
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, hugePage, unix.MADV_COLLAPSE) // A refusal costs only speed.
}

func roundUp(address uintptr) uintptr { return (address + hugePage - 1) &^ (hugePage - 1) }

// nearlyFull reports whether no more than an eighth of a huge page at the address would be new memory.
func nearlyFull(address uintptr) bool {
	var room [hugePage / 4096]byte
	present := room[:hugePage/os.Getpagesize()]
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, address, hugePage, uintptr(unsafe.Pointer(&present[0])))
	return errno == 0 && bytes.Count(present, []byte{0}) <= len(present)/8
}

// touchSparePage uses a huge page and frees it, so that the kernel will likely hand it out next.
// In a virtual machine the first touch can take over 10 ms. Here that holds up one CPU,
// and during a join it would hold up every thread that needs the range.
func touchSparePage() {
	mapping, err := unix.Mmap(-1, 0, 2*hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return
	}
	start := uintptr(unsafe.Pointer(&mapping[0]))
	page := mapping[roundUp(start)-start:][:hugePage]
	_ = unix.Madvise(page, unix.MADV_HUGEPAGE)
	_ = unix.Madvise(page, unix.MADV_POPULATE_WRITE)
	_ = unix.Munmap(mapping)
}
