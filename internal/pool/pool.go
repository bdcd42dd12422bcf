// Package pool lends large buffers to a whole process.
//
// A large value passes through a dozen buffers on its way. If each were made anew, their garbage would outrun the
// collector, and if each kept its size, they would be over a small budget at rest. The pool holds no more
// idle bytes than its limit, and none for long. A buffer that is not given back is simply collected.
package pool

import (
	"math/bits"
	"slices"
	"sync"
)

const (
	// Least is the size from which Grow lends buffers, and most that up to which they are taken back.
	Least = 32 << 10
	most  = 16 << 20
	// firstLimit holds until SetLimit is called.
	firstLimit = 16 << 20
)

// sizes are those of the classes, each a little over a round number, so that a round value fits with its framing.
var sizes = func() (list []int) {
	for size := Least; size <= most; size *= 2 {
		list = append(list, size+size/32, size+size/2)
	}
	return list
}()

var state = struct {
	sync.Mutex
	// idle has each class's buffers, the last that was given back at the end. The first so many as stale says have been there since Trim.
	idle         [2 * bits.UintSize][][]byte
	stale        [2 * bits.UintSize]int
	bytes, limit int64
	spoil        bool
}{limit: firstLimit}

// Grow is slices.Grow. So it leaves b as it is, for whoever still refers to it.
func Grow(b []byte, more int) []byte {
	if more <= cap(b)-len(b) {
		return b
	}
	return grow(b, more)
}

func grow(b []byte, more int) []byte {
	class, _ := slices.BinarySearch(sizes, len(b)+more)
	if len(b)+more < Least || class == len(sizes) {
		return slices.Grow(b, more)
	}
	grown := take(class)
	if grown == nil {
		grown = make([]byte, 0, sizes[class])
	}
	return append(grown, b...)
}

// Move is Grow for a buffer to which nothing else refers.
func Move(b []byte, more int) []byte {
	if more <= cap(b)-len(b) {
		return b
	}
	return move(b, more)
}

func move(b []byte, more int) []byte {
	defer Give(b)
	return grow(b, more)
}

// take returns an idle buffer of a class or the next, or nil.
func take(class int) []byte {
	state.Lock()
	defer state.Unlock()
	if len(state.idle[class]) == 0 {
		class++
	}
	last := len(state.idle[class]) - 1
	if last < 0 {
		return nil
	}
	b := state.idle[class][last]
	state.idle[class], state.stale[class] = slices.Delete(state.idle[class], last, last+1), min(state.stale[class], last)
	state.bytes -= int64(cap(b))
	return b
}

// Give takes any buffer to which nothing refers any more.
func Give(b []byte) {
	class, _ := slices.BinarySearch(sizes, cap(b)+1)
	if class--; class < 0 || cap(b) > sizes[len(sizes)-1] {
		return
	}
	state.Lock()
	defer state.Unlock()
	if state.spoil {
		clear(b[:cap(b)])
	}
	if state.bytes+int64(cap(b)) <= state.limit {
		state.idle[class], state.bytes = append(state.idle[class], b[:0]), state.bytes+int64(cap(b))
	}
}

// SetLimit bounds the idle bytes from now on.
func SetLimit(bytes int64) {
	state.Lock()
	defer state.Unlock()
	state.limit = bytes
}

// Idle returns the bytes that the pool holds.
func Idle() int64 {
	state.Lock()
	defer state.Unlock()
	return state.bytes
}

// Trim lets go of the buffers that have been idle since the last call.
func Trim() {
	state.Lock()
	defer state.Unlock()
	for class := range sizes {
		for _, b := range state.idle[class][:state.stale[class]] {
			state.bytes -= int64(cap(b))
		}
		state.idle[class] = slices.Delete(state.idle[class], 0, state.stale[class])
		state.stale[class] = len(state.idle[class])
	}
}

// Spoil has each buffer wiped as it is given back, so that a test notices one that is still in use.
func Spoil() {
	state.Lock()
	defer state.Unlock()
	state.spoil = true
}
