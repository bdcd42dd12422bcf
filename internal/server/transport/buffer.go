package transport

import (
	"math/bits"
	"sync"
)

const (
	minBuffer = 4 << 10
	// A link keeps a buffer of up to smallBuffer for good, and a larger one only
	// while it makes fair use of it. So a burst leaves no megabytes behind.
	smallBuffer = 16 << 10
	fairUse     = 16
	// maxKeptBuffer is the largest buffer that is used more than once.
	maxKeptBuffer = 4 << 20
)

// spareBuffers holds those that links gave up, by the logarithm of their size.
var spareBuffers [bits.UintSize]sync.Pool

// withRoom returns buf, or a copy in its place, with room for that many more bytes.
func withRoom(buf []byte, room int) []byte {
	need := len(buf) + room
	if need <= cap(buf) {
		return buf
	}
	grown := append(newBuffer(need, cap(buf)), buf...)
	release(buf)
	return grown
}

func newBuffer(need, outgrown int) []byte {
	if need > maxKeptBuffer {
		// The extra is for the frames that follow a huge one.
		return make([]byte, 0, max(need, min(2*outgrown, MaxFrame))+ReadSize)
	}
	class := bits.Len(uint(max(need, minBuffer) - 1))
	if spare, ok := spareBuffers[class].Get().(*[]byte); ok {
		return *spare
	}
	return make([]byte, 0, 1<<class)
}

func release(buf []byte) {
	if cap(buf) > 0 && cap(buf) <= maxKeptBuffer {
		empty := buf[:0]
		spareBuffers[bits.Len(uint(cap(buf)-1))].Put(&empty)
	}
}

// without returns what is to be used in place of a buffer whose first bytes are spent.
func without(buf []byte, spent int) []byte {
	if spent == 0 {
		return buf
	}
	rest := buf[spent:]
	if cap(buf) <= smallBuffer || cap(buf) <= min(fairUse*len(buf), maxKeptBuffer) {
		return append(buf[:0], rest...)
	}
	defer release(buf)
	return append(withRoom(nil, len(rest)), rest...)
}
