package front

import (
	"cmp"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/front/builtin"
)

// DefaultBufferLimit is the limit on BufferedBytes until SetBufferLimit is called.
const DefaultBufferLimit = 512 << 20

// The limit on buffered bytes is shared out. Each constant here divides it, to give one part.
// As a part fills, those who use it most are held back first, which leaves room for the rest.
const (
	// Requests in flight get one half.
	requestsPart = 2
	// Partial commands, open transactions, subscriptions and unsent replies get the other. Beyond half of
	// that, clients with unsent replies wait. Beyond all of it, those that hold most are relieved or closed.
	heldPart = 2
	// Once the replies that are expected come to this part, those who expect much wait.
	expectedPart = 16
	// The values of watched keys may take this part, beyond the limit.
	feedsPart = 4
)

const (
	// stallTime is how long a client must have taken no byte to count as one that does not read.
	stallTime = 5 * time.Second
	// evictionPause is the wait for readers to take their replies, before the limit is enforced again.
	evictionPause = 100 * time.Millisecond
)

// quota is the use of a part of the limit.
type quota struct{ used, limit int64 }

func (q quota) spent() bool     { return q.used >= q.limit }
func (q quota) halfSpent() bool { return 2*q.used >= q.limit }

// atCeiling holds at half as much again. Many connections can take memory faster than evictions free it.
func (q quota) atCeiling() bool { return q.used >= q.limit+q.limit/2 }

// nearCeiling is how much is used beyond the middle between the limit and the ceiling.
func (q quota) nearCeiling() int64 { return q.used - (q.limit + q.limit/4) }

// excess is how much to free of a quota that is spent, so that it is not spent again at once.
func (q quota) excess() int64 { return q.used - (q.limit - q.limit/8) }

func (s *session) expectedQuota() quota {
	return quota{s.server.expectedBytes.Load() + int64(s.worker.expectedBytes), s.server.bufferLimit.Load() / expectedPart}
}

func (s *Server) heldQuota() quota { return quota{s.heldBytes.Load(), s.bufferLimit.Load() / heldPart} }

// BufferedBytes is the memory held for partial commands, requests in flight and unread replies.
func (s *Server) BufferedBytes() int64 { return s.admission.InFlight() + s.heldBytes.Load() }

// SetBufferLimit bounds BufferedBytes. It may be called at any time.
func (s *Server) SetBufferLimit(bytes int64) {
	s.bufferLimit.Store(bytes)
	s.LimitRequests(bytes)
	s.feeds.SetLimit(bytes / feedsPart)
	s.enforceLimit()
}

// LimitRequests bounds the requests in flight to so many bytes, if that is less than their part.
func (s *Server) LimitRequests(bytes int64) {
	s.admission.SetLimit(min(bytes, s.bufferLimit.Load()/requestsPart))
}

// isOverShare reports whether a connection that holds so much has more than an equal share.
func (s *Server) isOverShare(bytes int64) bool { return bytes*s.clients.Load() > s.heldQuota().limit }

// isCramped reports whether half of the held quota is spent, with the replies that this visit has brought.
func (s *session) isCramped() bool {
	q := s.server.heldQuota()
	q.used += s.unsentGrowth()
	return q.halfSpent()
}

// unsentGrowth is the part of the unsent replies that does not count toward the quota yet.
func (s *session) unsentGrowth() int64 { return max(int64(s.unsent)-s.held.Load(), 0) }

// hold sets the session's part of the server's held bytes. At the ceiling it gives up replies, or abandons the session.
func (s *session) hold(bytes int) {
	before, now := s.held.Load(), int64(bytes)
	if before == now {
		return
	}
	if now > before {
		now -= s.stayBelowCeiling(now-before, now)
	}
	// The total never counts more than the sessions show, or the wrong one could be evicted for it.
	s.held.Store(max(before, now))
	s.server.heldBytes.Add(now - before)
	s.held.Store(now)
	if now > before {
		s.holdsMore()
	}
}

// stayBelowCeiling gives up commands and replies if growing to that total would have the session closed, and returns what that has freed.
func (s *session) stayBelowCeiling(growth, total int64) (freed int64) {
	q := s.server.heldQuota()
	q.used += growth
	if !q.atCeiling() || !s.server.isOverShare(total) {
		return 0
	}
	freed = s.refuseReads(q.excess())
	q.used -= freed
	if q.atCeiling() {
		freed += s.refuseUnfinished()
	}
	return freed
}

// holdsMore keeps the limit. At the ceiling, a connection that takes more than an equal share, beside what it was promised, is closed at once.
func (s *session) holdsMore() {
	if s.server.heldQuota().atCeiling() && s.server.isOverShare(s.weight()-int64(s.room.promised)) {
		s.evict()
	}
	s.server.enforceLimit()
}

// makeRoom begins a visit. Near the ceiling it refuses the reads that have just been answered, since a reply that is partly sent must be kept.
func (s *session) makeRoom() {
	if s.full && s.worker.now-s.tookAt >= s.server.config.stallTime {
		s.evictIfStalled()
	}
	if s.unsent < largeReply {
		return
	}
	if q := s.server.heldQuota(); q.nearCeiling() > 0 && s.server.isOverShare(int64(s.unsent)) {
		s.refuseReads(s.unsentGrowth())
	}
}

// evictIfStalled closes a client that does not read, if the node needs what it holds.
func (s *session) evictIfStalled() {
	if !s.server.heldQuota().spent() || !s.server.isOverShare(s.weight()) {
		return
	}
	s.Writable() // The kernel reports room only once there is much, which a slow reader takes long for.
	if s.full && s.tookAt != s.worker.now {
		s.evict()
	}
}

// enforceLimit leaves that to a goroutine, since it looks at every connection.
func (s *Server) enforceLimit() {
	if s.heldQuota().spent() && !s.evicting.Swap(true) {
		go func() {
			for s.heldQuota().spent() {
				if !s.relieveLargest() {
					time.Sleep(evictionPause)
				}
			}
			s.evicting.Store(false)
			s.enforceLimit()
		}()
	}
}

// relieveLargest goes through the connections that hold most, and refuses their unsent replies of reads. It spares those
// whose memory is freed as their clients read; the visit that follows finds out whether they do. If the quota would
// be spent without those, it relieves the largest other one, and reports that.
func (s *Server) relieveLargest() (evicted bool) {
	var spared int64
	for _, h := range s.largestHolders() {
		if evicted || !s.heldQuota().spent() {
			break
		}
		h.socket.Do(func() {
			if q := s.heldQuota(); q.spent() && h.refuseReads(q.excess()) > 0 {
				h.account()
			}
			if q := s.heldQuota(); h.awaitsReading() || h.weight() < h.had {
				spared += h.weight()
			} else if q.used-spared >= q.limit {
				h.relieve()
				evicted = true
			}
		})
	}
	return evicted
}

// relieve takes the mildest step that is left. A stock client would send all again that has had no reply, so a close
// waits for those if it can.
func (s *session) relieve() {
	switch {
	case s.refuseUnfinished() > 0:
		s.account()
	case s.stage == running && s.origin != builtin.Own:
		s.noteEviction()
		s.leave()
		s.account()
	default:
		s.evict()
		s.close()
	}
}

// holder is a session, and the weight that it had when it was picked.
type holder struct {
	*session
	had int64
}

// largestHolders returns the sessions that hold an equal share or more, the largest first.
func (s *Server) largestHolders() (holders []holder) {
	for _, session := range s.sessions.list() {
		if weight := session.weight(); s.isOverShare(weight + 1) {
			holders = append(holders, holder{session, weight})
		}
	}
	slices.SortFunc(holders, func(a, b holder) int { return cmp.Compare(b.had, a.had) })
	return holders
}

// awaitsReading reports whether most of what the session holds is unsent replies, and commands that wait behind them.
func (s *session) awaitsReading() bool {
	passing := int64(s.unsent+s.socket.Held()+s.jam.held()) + s.weight() - s.held.Load()
	if s.hasCommand() || len(s.jam.aside) > 0 {
		passing += int64(cap(s.input))
	}
	return 2*passing > s.weight()
}

func (s *session) evict() {
	if !s.hasReached(abandoned) {
		s.noteEviction()
		s.abandon()
	}
}

func (s *session) noteEviction() {
	s.server.config.Log.Warn("closing a client that holds much memory, in half-sent commands or unread replies",
		"client", s.addr, "bytes", s.weight())
	s.server.evicted.Add(1)
}
