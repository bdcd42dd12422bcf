package admission

import (
	"sync/atomic"
	"time"
)

// A client may get unpaidBurst such replies at once, which is enough for all its calls after a restart, and one in each unpaidGap.
const unpaidBurst, unpaidGap = 256, 10 * time.Millisecond

// Unpaid bounds the replies that no user's rate pays for, and that the copy of a packet gets again: those to probes, to stale stamps and
// to passwords that are gone. Two clients that share an entry share its bound. It is safe for concurrent use, and a lost update does no harm.
type Unpaid [1 << 16]atomic.Int64

// Allows takes a hash of the ticket and of the host to which the reply would go. So copies from elsewhere cost the ticket's holder nothing.
func (u *Unpaid) Allows(client uint32, now time.Duration) bool {
	entry := &u[client%uint32(len(u))]
	spentUntil := max(time.Duration(entry.Load()), now) + unpaidGap
	if spentUntil > now+unpaidBurst*unpaidGap {
		return false
	}
	entry.Store(int64(spentUntil))
	return true
}
