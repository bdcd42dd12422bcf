package node

import (
	"runtime"
	"runtime/debug"
	"sync/atomic"
)

// restingHeap is more than a node of a large cluster needs when it holds nothing.
const restingHeap = 20 << 20

// readyBytes is how far keepPagesReady has got.
var readyBytes atomic.Uintptr

func worthTrimming() bool { return heapInUse() > restingHeap || readyBytes.Load() > 0 }

// releaseReadyPages undoes keepPagesReady, if the heap has shrunk below its pages. Go
// does not know that they were touched, so it is lent a block that covers them.
func releaseReadyPages() {
	if heapInUse() > smallHeap {
		return
	}
	if ready := readyBytes.Swap(0); ready > 0 {
		runtime.KeepAlive(untouched(int(ready) + smallHeap))
		debug.FreeOSMemory()
	}
}
