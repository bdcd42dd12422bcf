package register

import (
	"time"

	"github.com/zeebo/xxh3"

	"github.com/regrid/regrid/internal/op"
)

// An operation is unfinished if it needs a later step of the owner. It has then been undone, has left no receipt, and is to be
// applied again. That is so while it has a long script (long.go), while a key that a script has named cannot be used yet
// (reach.go), and in the margin of an expiry.
//
// That margin keeps a key for a little longer than PTTL shows. To show it would lengthen each key whose PTTL is set as its next
// expiry, for ever. So an operation that comes in the margin waits for its end, if anyone may have been told of the shown one.

// notYet takes the place of an unfinished operation's reply.
const notYet = "TRYAGAIN the operation needs another step"

// Unfinished reports whether the last operation is so.
func (r *Register) Unfinished() bool { return r.unfinished }

// refuseUndated appends the reason for which an operation has been undone.
func (r *Register) refuseUndated(reply []byte, reason string) []byte {
	r.unfinished = reason == notYet
	return op.AppendText(reply, op.Error, reason)
}

// Told remembers until when the keys last whose time to live has been asked for. Keys share its
// places, so it may name too many, which only costs them time. The zero value is empty.
type Told struct{ ends *[1 << 14]time.Duration }

func (t *Told) place(key []byte) *time.Duration { return &t.ends[xxh3.Hash(key)%uint64(len(t.ends))] }

// noteTold is for a reply that shows the time to live.
func (r *Register) noteTold() {
	t := r.env.Told
	if t == nil || r.expiry.margin == 0 || r.expiry.until() == Never {
		return
	}
	if t.ends == nil {
		t.ends = new([1 << 14]time.Duration)
	}
	end := t.place(r.key)
	*end = max(*end, r.env.Now.Reading+r.expiry.until())
}

// awaitsEnd reports whether the key is in its margin, and someone may expect it to be gone. An earlier owner may have told anyone.
func (r *Register) awaitsEnd() bool {
	t := r.env.Told
	if !r.expiry.closing || t == nil {
		return false
	}
	return r.expiry.term.from.Epoch != r.env.Now.Epoch || t.ends != nil && *t.place(r.key) >= r.env.Now.Reading
}
