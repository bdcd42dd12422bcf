package front

import (
	"math"
	"time"
)

const (
	// maxWait is how long a command may be held back and still run. It leaves as
	// long again for the request, within the promised second.
	maxWait = 400 * time.Millisecond
	// stampStep is the precision of arrival times. It bounds the number of stamps.
	stampStep = 5 * time.Millisecond
	// catchUpPart of maxWait, 50 ms, is about what it takes to refuse a full socket
	// buffer. A shorter pause in reading is not counted.
	catchUpPart = 8
	// Pauses add up over staleBytes of input. A bulk load, which always has megabytes
	// in the kernel, gets that far in about one round.
	staleBytes = 4 * maxReadAhead
)

// arrivals dates a connection's input, so that the time for which a command is held
// back counts toward its deadline. Input that runs at once leaves no trace here.
type arrivals struct {
	received uint64 // bytes in all
	// The command that runs, or ran last, has size bytes, and rest more follow it.
	size, rest int
	stamps     []stamp
	// pausedAt is since when nothing has been read and no request has succeeded, or
	// zero. What the kernel has kept meanwhile may be that old. So after such pauses,
	// all that is read until staleUntil counts as having waited staleBy already.
	pausedAt, staleUntil, staleBy time.Duration
	// staleFrom is what had been received at the first of them.
	staleFrom uint64
}

// stamp says when the input up to an offset arrived.
type stamp struct {
	end uint64
	at  time.Duration
}

// receive counts new input, which needs a date only if it is stale.
func (a *arrivals) receive(size int, now time.Duration) {
	a.received += uint64(size)
	if now < a.staleUntil {
		a.date(now - a.staleBy)
	}
}

// date dates the input that has no date yet.
func (a *arrivals) date(at time.Duration) {
	switch last := len(a.stamps) - 1; {
	case last >= 0 && a.stamps[last].end == a.received:
	case last >= 0 && at-a.stamps[last].at < stampStep:
		a.stamps[last].end = a.received
	default:
		a.stamps = append(a.stamps, stamp{a.received, at})
	}
}

// endPause is called when reading resumes or a request succeeds.
func (a *arrivals) endPause(now, catchUp time.Duration) {
	if pause := now - a.pausedAt; a.pausedAt != 0 && pause > catchUp {
		if a.pausedAt >= a.staleUntil || a.received-a.staleFrom >= staleBytes {
			a.staleBy, a.staleFrom = 0, a.received
		}
		a.staleUntil, a.staleBy = math.MaxInt64, a.staleBy+pause
	}
	a.pausedAt = 0
}

// excuse takes some time off the waits so far.
func (a *arrivals) excuse(part, now time.Duration) {
	a.staleBy = max(a.staleBy-part, 0)
	for i := range a.stamps {
		a.stamps[i].at = min(a.stamps[i].at+part, now)
	}
}

// noteServed notes a request that has succeeded. A large reply excuses as much of the
// waits behind it as it may have taken to carry.
func (s *session) noteServed(replySize int) {
	a, now := &s.arrivals, s.worker.now
	a.endPause(now, s.server.maxWait/catchUpPart)
	if replySize >= largeReply {
		a.excuse(time.Duration(replySize)*replyByteTime, now)
	}
}

// waited returns the time since the last byte of the current command arrived.
func (a *arrivals) waited(now time.Duration) time.Duration {
	for len(a.stamps) > 0 && a.stamps[0].end < a.received-uint64(a.rest) {
		a.stamps = a.stamps[:copy(a.stamps, a.stamps[1:])]
	}
	if len(a.stamps) == 0 {
		return 0
	}
	return now - a.stamps[0].at
}

// noteWaiting records what the session holds back when its worker leaves it.
func (s *session) noteWaiting() {
	a, now := &s.arrivals, s.worker.now
	var d demand
	switch {
	case s.waitsForItself():
		a.stamps, a.pausedAt, a.staleUntil = a.stamps[:0], 0, 0
	case s.hasCommand():
		a.date(now)
		d.held = len(s.input) / max(a.size, 1)
		if s.native && !s.reading {
			d.held += s.socket.Unread() / max(a.size, 1)
		}
	default:
		a.stamps = a.stamps[:0]
	}
	switch {
	case s.reading:
		catchUp := s.server.maxWait / catchUpPart
		a.endPause(now, catchUp)
		a.staleUntil = min(a.staleUntil, now+catchUp)
	case a.pausedAt == 0 && d.held > 0:
		a.pausedAt = now
	}
	if s.inFlight > 0 {
		d.active = 1
	}
	s.setDemand(d)
}
