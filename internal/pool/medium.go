package pool

import (
	"math/bits"
	"sync"
)

// This file lends buffers below Least too. There are far more of those, so they go by no lock and no limit, and each collection frees some.

const leastMedium = 2 << 10

// medium has those with room for at least 1<<i bytes at index i.
var medium [bits.UintSize]sync.Pool

// Borrow returns an empty buffer for so many bytes, which is b if that will do or they are few.
func Borrow(b []byte, size int) []byte {
	if size <= cap(b) || size < leastMedium {
		return b[:0]
	}
	return borrow(size)
}

func borrow(size int) []byte {
	if size >= Least {
		return grow(nil, size)
	}
	class := bits.Len(uint(size - 1))
	if spare, ok := medium[class].Get().(*[]byte); ok {
		return *spare
	}
	return make([]byte, 0, 1<<class)
}

// Return takes a buffer to which nothing else refers, and returns nil. One of up to kept bytes it only empties.
func Return(b []byte, kept int) []byte {
	if cap(b) <= kept {
		return b[:0]
	}
	giveAny(b[:0])
	return nil
}

func giveAny(b []byte) {
	if cap(b) > Least {
		Give(b)
	} else if spare := b; cap(b) >= leastMedium {
		medium[bits.Len(uint(cap(b)))-1].Put(&spare)
	}
}
