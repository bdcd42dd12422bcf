package node

import (
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/regrid/regrid/internal/server/seat"
)

const (
	hugePage = 2 << 20
	// The heap is in huge pages from smallHeap to largestHeap. A node that holds
	// little is better off without their waste.
	smallHeap   = 48 << 20
	largestHeap = 8 << 30
	// readyAhead is kept ready beyond the heap, and looked at about every readyEvery.
	readyAhead = 32 << 20
	readyEvery = 500 * time.Millisecond
	// readyPause follows each page that took longer than presentWithin, so that this
	// work never takes a core for long.
	readyPause    = 4 * time.Millisecond
	presentWithin = 100 * time.Microsecond
)

// growInHugePages has the heap grow in huge pages, where the kernel gives them on
// request. Registers are touched at random, so small pages cost a TLB miss each
// time. Worse, Linux frees a killed process's memory before it closes its sockets,
// and for a gigabyte of small pages that delays the failover by over 100 ms.
//
// Go has no setting for this. But it never unmaps its heap, and fills it from the
// lowest address, so advice about an untouched block outlasts the block.
func growInHugePages(committer *seat.Seat) {
	size := heapRoom()
	if size <= smallHeap {
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	block := untouched(size)
	start := (address(block) + smallHeap) &^ (hugePage - 1)
	advised := advise(start, uintptr(size-smallHeap), unix.MADV_HUGEPAGE)
	runtime.KeepAlive(block)
	if debug.FreeOSMemory(); advised {
		go keepPagesReady(start, uintptr(size-smallHeap), committer)
	}
}

func address(block string) uintptr { return uintptr(unsafe.Pointer(unsafe.StringData(block))) }

// heapRoom is zero if the kernel would refuse the block, which would end the process.
func heapRoom() int {
	var info unix.Sysinfo_t
	if unix.Sysinfo(&info) != nil || strictOvercommit() {
		return 0
	}
	size := int(min(uint64(info.Totalram)*uint64(info.Unit)/2, largestHeap)) //nolint:unconvert // the types differ by platform
	trial, err := unix.Mmap(-1, 0, size+size/4, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil || unix.Munmap(trial) != nil {
		return 0
	}
	return size
}

// strictOvercommit reports whether the kernel counts untouched memory as used. The
// block would then be withheld from other processes for good.
func strictOvercommit() bool {
	mode, _ := os.ReadFile("/proc/sys/vm/overcommit_memory") // if it is hidden, assume the default
	return strings.TrimSpace(string(mode)) == "2"
}

// keepPagesReady touches pages before the heap gets to them. In a virtual machine
// the first touch of one can hold its CPU for over 10 ms. So that is done beside the
// committer, for which a majority need not wait, and not in step with other nodes.
func keepPagesReady(start, size uintptr, committer *seat.Seat) {
	for last := uintptr(0); ; {
		time.Sleep(readyEvery/2 + rand.N(readyEvery))
		used := heapInUse()
		if used <= smallHeap+hugePage || used/hugePage == last/hugePage {
			continue
		}
		ahead := readyAhead + min(used-min(last, used), readyAhead)
		last = used
		committer.Visit(func() { touchPages(start, min(used+ahead-smallHeap, size)) })
	}
}

// touchPages goes over those that it has touched before, since Go may have given
// some back. That takes a microsecond for each that is still there.
func touchPages(start, size uintptr) {
	for end := uintptr(hugePage); end <= size; end += hugePage {
		readyBytes.Store(max(readyBytes.Load(), end))
		began := time.Now()
		if advise(start+end-hugePage, hugePage, unix.MADV_POPULATE_WRITE); time.Since(began) > presentWithin {
			time.Sleep(readyPause)
		}
	}
}

// heapInUse is about how far the heap reaches beyond the ballast.
func heapInUse() uintptr {
	samples := []runtimemetrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
	}
	runtimemetrics.Read(samples)
	var total uint64
	for _, sample := range samples {
		total += sample.Value.Uint64()
	}
	return uintptr(total - min(total, ballastBytes))
}

// advise changes no contents. If the kernel declines, the pages stay as they were.
func advise(start, size, advice uintptr) bool {
	_, _, errno := unix.Syscall(unix.SYS_MADVISE, start, size, advice)
	return errno == 0
}
