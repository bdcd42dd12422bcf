package scratch

import (
	"math/bits"
	"sync"

	"github.com/regrid/regrid/internal/pool"
)

// Least is the size of the smallest Buffer.
const Least = 4 << 10

// spareBuffers holds the memory of released buffers, by the logarithm of its size.
var spareBuffers [bits.UintSize]sync.Pool

// Buffer is bytes on their way through a node. It passes from one goroutine to the next, and
// the last releases it. So an idle link holds no memory. The zero value is empty.
type Buffer struct {
	Bytes []byte
	// home is what the pool keeps, so that releasing allocates nothing.
	home *[]byte
}

// Append adds the parts, and moves the bytes if they need more room.
func (b *Buffer) Append(parts ...[]byte) {
	need := len(b.Bytes)
	for _, part := range parts {
		need += len(part)
	}
	b.Reserve(need)
	for _, part := range parts {
		b.Bytes = append(b.Bytes, part...)
	}
}

// Reserve makes room for so many bytes in all.
func (b *Buffer) Reserve(need int) {
	if need > cap(b.Bytes) {
		grown := newBuffer(need, cap(b.Bytes))
		grown.Bytes = append(grown.Bytes, b.Bytes...)
		b.Release()
		*b = grown
	}
}

func newBuffer(need, outgrown int) Buffer {
	if need >= pool.Least && !Keeps(need) {
		return Buffer{Bytes: pool.Grow(nil, max(need, outgrown+outgrown/4))}
	}
	class := bits.Len(uint(max(need, Least) - 1))
	if home, ok := spareBuffers[class].Get().(*[]byte); ok {
		return Buffer{*home, home}
	}
	memory := make([]byte, 0, 1<<class)
	return Buffer{memory, &memory}
}

// Release leaves the buffer empty.
func (b *Buffer) Release() {
	if b.home != nil {
		spareBuffers[bits.Len(uint(cap(*b.home)-1))].Put(b.home)
	} else {
		pool.Give(b.Bytes)
	}
	*b = Buffer{}
}

// Cut takes the first bytes away, as a buffer of their own. It copies only the rest.
func (b *Buffer) Cut(size int) Buffer {
	first := *b
	*b = Buffer{}
	b.Append(first.Bytes[size:])
	first.Bytes = first.Bytes[:size]
	return first
}
