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
	// catchUpPart of maxWait, 50 ms, is about what it takes to refuse a full socket buffer.
	catchUpPart = 8
)

// arrivals dates a connection's input, so that the time for which a command is held
// back counts toward its deadline. Input that runs at once leaves no trace here.
type arrivals struct {
	received uint64 // bytes in all
	// The command that runs, or ran last, has size bytes, and rest more follow it.
	size, rest int
	stamps     []stamp
	// pausedAt is since when nothing has been read and no request has succeeded, or
	// zero. After maxWait of that, what the kernel has kept is too old to run, and all
	// that is read until staleUntil is taken for such.
	pausedAt, staleUntil time.Duration
}

// stamp says when the input up to an offset arrived.
type stamp struct {
	end uint64
	at  time.Duration
}

// hold dates the input that has no date yet.
func (a *arrivals) hold(now time.Duration) {
	switch last := len(a.stamps) - 1; {
	case last >= 0 && a.stamps[last].end == a.received:
	case last >= 0 && now-a.stamps[last].at < stampStep:
		a.stamps[last].end = a.received
	default:
		a.stamps = append(a.stamps, stamp{a.received, now})
	}
}

// served notes a request that has succeeded. A large reply excuses as much of the
// waits behind it as it may have taken to carry.
func (a *arrivals) served(replySize int, now time.Duration) {
	if a.pausedAt = 0; replySize < largeReply {
		return
	}
	for i := range a.stamps {
		a.stamps[i].at = min(a.stamps[i].at+time.Duration(replySize)*replyByteTime, now)
	}
}

// excuse forgets the waits so far.
func (a *arrivals) excuse() { a.stamps, a.pausedAt = a.stamps[:0], 0 }

// waited returns the time since the last byte of the current command arrived.
func (a *arrivals) waited(now time.Duration) time.Duration {
	for len(a.stamps) > 0 && a.stamps[0].end < a.received-uint64(a.rest) {
		a.stamps = a.stamps[:copy(a.stamps, a.stamps[1:])]
	}
	switch {
	case now < a.staleUntil:
		return math.MaxInt64
	case len(a.stamps) == 0:
		return 0
	}
	return now - a.stamps[0].at
}

// noteWaiting records what the session holds back at the end of a batch.
func (s *session) noteWaiting() {
	a, now := &s.arrivals, s.loop.now
	var d demand
	switch {
	case s.waitsForItself():
		a.excuse()
	case s.hasCommand():
		a.hold(now)
		d.held = min(len(s.input)/max(a.size, 1), maxPipeline)
	default:
		a.stamps = a.stamps[:0]
	}
	switch {
	case s.reading:
		if a.pausedAt != 0 && now-a.pausedAt > s.loop.server.maxWait {
			a.staleUntil = now + s.loop.server.maxWait/catchUpPart
		}
		a.pausedAt = 0
	case a.pausedAt == 0 && d.held > 0:
		a.pausedAt = now
	}
	if s.inFlight+d.held > busyPipeline {
		d.deep = 1
	}
	s.setDemand(d)
}
