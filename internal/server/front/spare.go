package front

import (
	"math/bits"
	"sync"

	"github.com/regrid/regrid/internal/pool"
	"github.com/regrid/regrid/internal/server/scratch"
)

// Large commands borrow their buffers. Otherwise each leaves twice its size in garbage, and the
// collections hold up all other commands.
const smallestSpare, largestSpare = 4 << 10, 2 << 20

// spareBuffers has those with room for at least 1<<i bytes at index i.
var spareBuffers [bits.UintSize]sync.Pool

// borrow returns an empty buffer with room for size bytes, which is b if that will do.
func borrow(b []byte, size int) []byte {
	if size <= cap(b) || size < smallestSpare {
		return b[:0]
	} else if size > largestSpare || !scratch.Keeps(size) {
		return pool.Grow(nil, size)
	}
	class := bits.Len(uint(size - 1))
	if spare, ok := spareBuffers[class].Get().(*[]byte); ok {
		return *spare
	}
	return make([]byte, 0, 1<<class)
}

// giveBack is reuse for a buffer that may have been borrowed.
func giveBack(b []byte, limit int) []byte {
	if size := cap(b); size > limit && size >= smallestSpare && size <= largestSpare && scratch.Keeps(size) {
		spare := b[:0]
		spareBuffers[bits.Len(uint(size))-1].Put(&spare)
	} else if size > limit {
		pool.Give(b)
	}
	return reuse(b, limit)
}
