package front

import (
	"math"
	"time"
)

const (
	// maxWait is how long a command may be held back and still run. It leaves as
	// long again for the request, within the promised second.
	maxWait = 400 * time.Millisecond
	// dateStep is the precision of arrival times. It bounds the number of dates.
	dateStep = 5 * time.Millisecond
	// A pause in reading counts only if it is longer than maxWait / catchUpPart. That is 50 ms,
	// about what it takes to refuse a full socket buffer.
	catchUpPart = 8
	// Pauses add up until staleBytes more have been read, and the sum then starts afresh.
	// Otherwise a bulk load, which always has megabytes in the kernel, would end up refused.
	staleBytes = 4 * maxReadAhead
)

// arrivals dates a connection's input, so that the time for which a command is held
// back counts toward its deadline. Input that runs at once leaves no trace here.
type arrivals struct {
	received uint64 // bytes in all
	// size is the length of the current command, and rest that of the input behind it.
	size, rest int
	dates      []arrival
	// The kernel does not say how long it has held input. So when reading resumes after a
	// pause, what is read counts as having waited for the whole pause.
	//
	// pausedAt is when the present pause began, or zero. A pause is a time in which nothing is
	// read and no request succeeds. Input that is read before staleUntil is dated staleBy
	// earlier, which is the sum of the recent pauses.
	pausedAt, staleUntil, staleBy time.Duration
	// staleFrom is the value of received at the first of those pauses.
	staleFrom uint64
}

// arrival says when the input up to an offset arrived.
type arrival struct {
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
	switch last := len(a.dates) - 1; {
	case last >= 0 && a.dates[last].end == a.received:
	case last >= 0 && at-a.dates[last].at < dateStep:
		a.dates[last].end = a.received
	default:
		a.dates = append(a.dates, arrival{a.received, at})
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
	for i := range a.dates {
		a.dates[i].at = min(a.dates[i].at+part, now)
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
	for len(a.dates) > 0 && a.dates[0].end < a.received-uint64(a.rest) {
		a.dates = a.dates[:copy(a.dates, a.dates[1:])]
	}
	if len(a.dates) == 0 {
		return 0
	}
	return now - a.dates[0].at
}

// noteWaiting records what the session holds back when its worker leaves it.
func (s *session) noteWaiting() {
	a, now := &s.arrivals, s.worker.now
	var d demand
	switch {
	case s.waitsForItself():
		a.dates, a.pausedAt, a.staleUntil = a.dates[:0], 0, 0
	case s.hasCommand():
		a.date(now)
		d.held = len(s.input) / max(a.size, 1)
		if s.native && !s.reading {
			d.held += s.socket.Unread() / max(a.size, 1)
		}
	default:
		a.dates = a.dates[:0]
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
