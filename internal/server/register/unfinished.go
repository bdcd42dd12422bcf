package register

import "github.com/regrid/regrid/internal/op"

// An operation is unfinished if it needs a later step of the owner. It has then been undone, has left no receipt, and is to be
// applied again. That is so while it has a long script (long.go), while a key that a script has named cannot be used yet
// (reach.go), and in the margin of an expiry (told.go).

// notYet takes the place of an unfinished operation's reply.
const notYet = "TRYAGAIN the operation needs another step"

// Unfinished reports whether the last operation is so.
func (r *Register) Unfinished() bool { return r.unfinished }

// refuseUndated appends the reason for which an operation has been undone.
func (r *Register) refuseUndated(reply []byte, reason string) []byte {
	r.unfinished = reason == notYet
	return op.AppendText(reply, op.Error, reason)
}

// whyUndone takes the first of its keys' refusals, and returns the operation's, if any. A long script that has met one
// starts over, since no later step makes its reads again.
func (r *Register) whyUndone(undated string) string {
	switch {
	case undated == "" && r.outgrown:
		return notYet
	case undated != "" && r.long != nil:
		r.long.stale = true
	}
	return undated
}
