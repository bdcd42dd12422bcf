package front

import (
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/front/bar"
)

// This file keeps room for the replies that cannot be had again: those of a stock client's writes that return data, and
// those of reads behind which a write has started. See journal/bugs/node-drops-what-a-pop-has-taken.md.

// room is a session's part in that.
type room struct {
	// returning counts such writes in flight. All but one have op.MaxReply set aside, which reserved sums up.
	returning int
	reserved  int64
	// promised is how much of the unsent replies is such, and so gets no connection closed whose client reads.
	promised int
}

// countReturning adds such a write to those in flight, or takes it off.
func (s *session) countReturning(sign int) {
	if s.room.returning += sign; !s.hasReached(closed) {
		s.reserve(int64(max(s.room.returning-1, 0)) * op.MaxReply)
	}
}

func (s *session) reserve(bytes int64) {
	if bytes != s.room.reserved {
		s.server.reservedBytes.Add(bytes - s.room.reserved)
		s.room.reserved = bytes
	}
}

// lacksRoomForReply reports whether the next command must wait, since it may be another such write.
func (s *session) lacksRoomForReply() bool {
	if s.room.returning == 0 {
		return false
	}
	q := s.server.heldQuota()
	return q.used+s.unsentGrowth()+s.server.reservedBytes.Load()+op.MaxReply > q.limit
}

// promise is for a call that has its reply. Any number of connections may each have one write without room set aside, so
// that gets the promise only if its reply has left the stored data.
func (s *session) promise(c *call) {
	if c.role.Has(bar.Returns) && (c.hasRoom || c.role.Has(bar.Takes)) {
		s.room.promised += c.replySize()
	}
}

// secureReplies comes before a write that destroys. It refuses the reads for which there is no room, while that can still bar the write.
func (s *session) secureReplies() {
	if s.unsent < s.room.promised+largeReply {
		return
	}
	q := s.server.heldQuota()
	if q.used += s.unsentGrowth(); q.nearCeiling() > 0 && s.server.isOverShare(int64(s.unsent)) {
		s.refuseReads(q.excess())
	}
	s.room.promised = s.unsent
}
