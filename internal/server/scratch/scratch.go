// Package scratch decides which buffers are kept for another use.
//
// A large value passes through a dozen buffers in each shard, and more for each peer. If all of them
// kept their size, that alone would be over a small budget. The limit is the process's, as the heap is,
// and affects only speed.
package scratch

import (
	"sync/atomic"

	"github.com/regrid/regrid/internal/pool"
)

// Most is the limit until SetLimit is called.
const Most = 4 << 20

var limit atomic.Int64

func init() { limit.Store(Most) }

// SetLimit sets the size of the largest buffer that is kept. It may be called at any time.
func SetLimit(bytes int64) { limit.Store(bytes) }

// Keeps reports whether a buffer of this size may be kept while it is not in use.
func Keeps(size int) bool { return int64(size) <= limit.Load() }

// Return is Reuse for a buffer to which nothing else refers, so that the pool may lend it at once.
func Return(buffer []byte) []byte {
	if !Keeps(cap(buffer)) {
		pool.Give(buffer)
		return nil
	}
	return buffer[:0]
}

// Reuse empties a buffer, or lets go of it if it is too large to keep.
func Reuse(buffer []byte) []byte {
	if !Keeps(cap(buffer)) {
		return nil
	}
	return buffer[:0]
}
