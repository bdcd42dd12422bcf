package register

import (
	"sync"

	kept "github.com/regrid/regrid/internal/server/scratch"
)

// An owner has hundreds of working copies. If each kept room for the largest value that
// it had seen, they would take hundreds of megabytes, so they borrow it.

// ownedBytes is the most room for a value that a working copy keeps.
const ownedBytes = 4 << 10

// scratch is the room for work on a large value.
type scratch struct {
	buffer, undo []byte
}

var (
	spareScratch = sync.Pool{New: func() any { return new(scratch) }}
	spareDiffers = sync.Pool{New: func() any { return new(differ) }}
)

// borrow moves the buffer and the checkpoints' values to a scratch, unless they are there.
func (r *Register) borrow() {
	if r.borrowed == nil {
		r.borrowed = spareScratch.Get().(*scratch)
		r.undo = append(r.borrowed.undo[:0], r.undo...)
		r.buffer = append(r.borrowed.buffer[:0], r.buffer...)
		if r.owned {
			r.value = r.buffer[:len(r.value)]
		}
	}
}

// Close ends the work on a register, sealed or not, and lets go of its large value.
// The change that Seal wrote stays valid.
func (r *Register) Close() {
	r.assertAtRest("is closed")
	if r.borrowed != nil {
		r.borrowed.buffer, r.borrowed.undo = kept.Return(r.buffer), kept.Return(r.undo)
		spareScratch.Put(r.borrowed)
		r.borrowed, r.buffer, r.undo, r.value = nil, nil, nil, nil
	}
	if r.members != nil {
		r.members.Close()
		r.members = nil
	}
	if r.pages != nil {
		r.pages.Close()
		r.pages = nil
	}
	if r.sealedValue != nil {
		r.sealedValue, r.value = nil, nil
	}
}
