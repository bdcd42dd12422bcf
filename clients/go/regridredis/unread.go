package regridredis

import (
	"math"
	"slices"
)

// unreadBatch has what a batch has failed to tell. The rest of its pipeline must not destroy that.
type unreadBatch struct {
	calls likeness
	// end is how many bytes had been written when it was settled. In full duplex, other callers keep writing after that.
	end int64
}

// unreadBatches are in the order of their ends. Each ends at another waiting command, so go-redis's window limits their number.
type unreadBatches []unreadBatch

// advance drops those that do not reach a command at that position. It returns where the next one ends, which a batch must not pass.
func (u *unreadBatches) advance(position int64) (end int64) {
	*u = slices.DeleteFunc(*u, func(b unreadBatch) bool { return b.end <= position })
	if len(*u) == 0 {
		return math.MaxInt64
	}
	return (*u)[0].end
}

func (u *unreadBatches) stopWrites(batch []*call) {
	for _, earlier := range *u {
		for _, c := range batch {
			if c.open() && earlier.calls.differs(c) {
				c.stopBehindUnread()
			}
		}
	}
}

// note takes a settled batch, and how many bytes have been written. Writes that were only stopped set no new end, or a refusal would renew itself.
func (u *unreadBatches) note(batch []*call, written int64) {
	failed := slices.ContainsFunc(batch, func(c *call) bool { return c.unread() && !c.behindUnread })
	if failed && (len(*u) == 0 || (*u)[len(*u)-1].end < written) {
		*u = append(*u, unreadBatch{likeness{}, written})
	}
	if len(*u) == 0 {
		return
	}
	for _, c := range batch {
		(*u)[len(*u)-1].calls.noteUnread(c)
	}
}
