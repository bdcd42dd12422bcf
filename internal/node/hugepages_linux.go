package node

import (
	"bytes"
	"fmt"
	"os"
	runtimemetrics "runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
)

const (
	hugePage = 2 << 20
	// hugeFrom is the heap from which huge pages are worth their waste.
	hugeFrom = 128 << 20
	// hugePoll is how often the heap is checked for growth.
	hugePoll = time.Second
)

// useHugePages moves a large heap, which contains the address inHeap, into huge
// pages as it grows. It is for failover: Linux frees a killed process's memory
// before it closes its sockets, so until then the peers hear nothing, and that
// takes 100 ms for 600 MB in small pages. Go offers no setting for this.
func useHugePages(inHeap uintptr) {
	var advised uintptr
	var seen uint64
	for range time.Tick(hugePoll) {
		size := heapSize()
		if size < hugeFrom || size < seen+hugePage {
			continue
		}
		maps, err := os.ReadFile("/proc/self/maps")
		if err != nil {
			return
		}
		start, end := mappedAround(maps, inHeap)
		start, end = max(advised, (start+hugePage-1)&^(hugePage-1)), end&^(hugePage-1)
		// One page at a time, because a thread that needs the page waits meanwhile.
		for page := start; page < end; page += hugePage {
			advise(page, unix.MADV_HUGEPAGE)
			advise(page, unix.MADV_COLLAPSE)
		}
		advised, seen = end, size
	}
}

// advise changes no contents. If the kernel declines, the page stays as it was.
func advise(page, advice uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, page, hugePage, advice)
}

// heapSize is all that the runtime has mapped, which only ever grows by much
// when the heap does.
func heapSize() uint64 {
	sample := []runtimemetrics.Sample{{Name: "/memory/classes/total:bytes"}}
	runtimemetrics.Read(sample)
	return sample[0].Value.Uint64()
}

// mappedAround returns the unbroken run of writable mappings, in the text of
// /proc/self/maps, that contains addr.
func mappedAround(maps []byte, addr uintptr) (start, end uintptr) {
	for line := range bytes.Lines(maps) {
		var from, to uintptr
		if _, err := fmt.Sscanf(string(line), "%x-%x rw-p", &from, &to); err != nil {
			continue
		}
		if from != end {
			if from > addr {
				break
			}
			start = from
		}
		end = to
	}
	if addr < start || addr >= end {
		return 0, 0
	}
	return start, end
}
