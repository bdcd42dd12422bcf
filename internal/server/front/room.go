package front

import (
	"sync/atomic"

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
	// spare is what their previews have shown that they do not need. awaited asks for a visit at the next. Neither needs the lock.
	spare   atomic.Int64
	awaited atomic.Bool
	// promised is how much of the unsent replies is such, and so gets no connection closed whose client reads.
	promised int
}

// countReturning adds such a write to those in flight, or takes it off.
func (s *session) countReturning(sign int) {
	s.room.returning += sign
	s.reserveForReturning()
}

func (s *session) reserveForReturning() {
	if !s.hasReached(closed) {
		s.reserve(max(int64(s.room.returning-1)*op.MaxReply-s.room.spare.Load(), 0))
	}
}

// Preview makes a call an engine.Previewer. So where this node is the owner, the next write need not wait for a commit.
func (c *call) Preview(reply []byte) {
	if op.IsFault(reply, op.Indexing) { // It will be repeated.
		return
	}
	s := c.session
	c.spare = int32(max(op.MaxReply-len(reply), 0))
	if s.room.spare.Add(int64(c.spare)); s.room.awaited.Swap(false) {
		s.server.poller.Schedule(s.socket)
		s.server.poller.Wake()
	}
}

// endPreview comes before a call is counted off.
func (s *session) endPreview(c *call) {
	if c.spare > 0 {
		s.room.spare.Add(-int64(c.spare))
		c.spare = 0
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
	lacks := q.used+s.unsentGrowth()+s.server.reservedBytes.Load()+op.MaxReply > q.limit
	if lacks {
		s.room.awaited.Store(true)
	}
	return lacks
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
