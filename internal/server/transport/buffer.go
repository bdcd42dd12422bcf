package transport

import (
	"math/bits"
	"sync"

	"github.com/regrid/regrid/internal/server/scratch"
)

const minBuffer = 4 << 10

// spareBuffers holds the memory of released buffers, by the logarithm of its size.
var spareBuffers [bits.UintSize]sync.Pool

// buffer is bytes on their way between a socket and the engine. It passes from one
// goroutine to the next, and the last releases it. So an idle link holds no memory.
type buffer struct {
	bytes []byte
	// home is what the pool keeps, so that releasing allocates nothing.
	home *[]byte
}

// append adds the parts, and moves the bytes if they need more room.
func (b *buffer) append(parts ...[]byte) {
	need := len(b.bytes)
	for _, part := range parts {
		need += len(part)
	}
	if need > cap(b.bytes) {
		grown := newBuffer(need, cap(b.bytes))
		grown.bytes = append(grown.bytes, b.bytes...)
		b.release()
		*b = grown
	}
	for _, part := range parts {
		b.bytes = append(b.bytes, part...)
	}
}

func newBuffer(need, outgrown int) buffer {
	if !scratch.Keeps(need) { // The eighth is for the frames that follow a huge one.
		return buffer{bytes: make([]byte, 0, max(need+need/8, outgrown+outgrown/2))}
	}
	class := bits.Len(uint(max(need, minBuffer) - 1))
	if home, ok := spareBuffers[class].Get().(*[]byte); ok {
		return buffer{*home, home}
	}
	memory := make([]byte, 0, 1<<class)
	return buffer{memory, &memory}
}

// release leaves the buffer empty.
func (b *buffer) release() {
	if b.home != nil {
		spareBuffers[bits.Len(uint(cap(*b.home)-1))].Put(b.home)
	}
	*b = buffer{}
}

// cut takes the first bytes away, as a buffer of their own. It copies only the rest.
func (b *buffer) cut(size int) buffer {
	first := *b
	*b = buffer{}
	b.append(first.bytes[size:])
	first.bytes = first.bytes[:size]
	return first
}
