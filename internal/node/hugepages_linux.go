package node

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const (
	// hugeHeapBytes of address space get huge pages. A heap beyond that goes on in
	// ordinary ones.
	hugeHeapBytes = 8 << 30
	// hugeStepBytes is small enough that no kernel refuses it as an overcommit.
	hugeStepBytes = 256 << 20
)

// useHugePages has the heap grow in huge pages, where the kernel gives them on
// request. Registers are touched at random, so small pages cost a TLB miss each
// time. Worse, a killed process's sockets close only after its memory is freed,
// and for a gigabyte of small pages that delays the failover by over 100 ms.
//
// Go has no switch for this. But it never unmaps its heap, and fills it from the
// lowest address, so advice given to untouched blocks outlasts them.
func useHugePages() {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	var blocks [hugeHeapBytes / hugeStepBytes][]byte
	for i := range blocks {
		blocks[i] = make([]byte, hugeStepBytes)
		_ = unix.Madvise(blocks[i], unix.MADV_HUGEPAGE) // only advice
	}
	runtime.KeepAlive(&blocks)
	debug.FreeOSMemory()
}
