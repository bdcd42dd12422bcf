package courier

import "time"

// A request that a node held when it was killed does not bounce, and its call would wait for as long as at a frozen node.
// So a first attempt that is late is sent once more, byte for byte. That bounces, or makes up for a lost request. A node
// that has the first drops the copy unanswered, so it is no new attempt, and leaves no doubt.

// copyPart is the part of an attempt's wait after which its copy goes.
const copyPart = 3

// awaitNext waits until another attempt may go, and sends the copy meanwhile. It needs mu.
func (c *Courier) awaitNext(call *Call, now time.Duration) (next step) {
	until := min(call.nextAt, call.giveUpAt)
	switch {
	case call.copy.packet == nil:
	case now < call.copyAt:
		until = min(until, call.copyAt)
	default:
		if call.attempts[0].awaited && now >= c.strainedUntil && c.copies.SpendHedge(now) {
			next.send = call.copy
		}
		call.copy = letter{}
	}
	next.wait = until - now
	return next
}
