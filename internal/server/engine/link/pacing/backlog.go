package pacing

import (
	"time"

	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file tells how far a peer has come in reading what it was sent. A link keeps its order, so a
// question is not overdue while it, or its answer, is still behind other bytes, however long those take.

// receipts is what a peer's echoes have shown. Its times are by Clock.Awake.
type receipts struct {
	// stamp is the timestamp of the peer's last frame, if hasStamp, and shift its echo less that.
	// The shift changes only when the peer has read another frame.
	stamp, shift uint32
	hasStamp     bool
	// answered is for Answered.
	answered time.Duration
}

// read takes in a frame whose round trip is known, or zero. If its shift is new, the peer has read a frame since
// it sent the one before. What it read had left here at most a round trip before that.
func (r *receipts) read(prefix *frame.Prefix, trip, now time.Duration) {
	shift := prefix.Echo - prefix.Timestamp
	if r.hasStamp && trip > 0 && shift != r.shift {
		gap := time.Duration(prefix.Timestamp-r.stamp) * time.Microsecond
		r.answered = max(r.answered, now-trip-gap)
	}
	r.stamp, r.shift, r.hasStamp = prefix.Timestamp, shift, true
}

// Answered returns a time, by Clock.Awake, before which all that was sent to a peer has been read or lost with a link.
// Whatever the peer said at once in return has arrived. On a free link it trails by a round trip and two heartbeats.
func (pc *Pacer) Answered(p *quorum.Peer) time.Duration { return pc.of(p).receipts.answered }

// Length returns the least round trip that any link to the peer has had. A new one may have a queue from its first frame on.
func (pc *Pacer) Length(p *quorum.Peer) time.Duration { return pc.of(p).length }

// Shortest returns the least round trip that the link has had of late. Unlike RoundTrip, it takes a full queue for
// the path only if that has not drained once in all that time.
func (pc *Pacer) Shortest(p *quorum.Peer) time.Duration {
	lately := &pc.of(p).lately
	return min(lately[0], lately[1])
}
