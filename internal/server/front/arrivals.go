package front

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
)

const (
	// maxWait is how long a command may be held back and still run.
	maxWait = engine.LongestQueued
	// dateStep is the precision of arrival times. It bounds the number of dates.
	dateStep = 5 * time.Millisecond
)

// arrivals dates a connection's input, so that the time for which a command is held
// back counts toward its deadline. Input that runs at once leaves no trace here.
//
// A plain Redis command may be part of a bulk load, whose sender will not try again. So its
// wait counts only from its connection's last success: while the load moves, TCP slows it
// and nothing is refused. The same goes for any input that is still in the kernel.
type arrivals struct {
	received uint64 // bytes in all
	// size is the length of the current command, and rest that of the input behind it.
	size, rest int
	dates      []arrival
	// servedAt is when a request last succeeded, and pausedAt when reading stopped, or zero.
	servedAt, pausedAt time.Duration
}

// arrival says when the input up to an offset arrived.
type arrival struct {
	end uint64
	at  time.Duration
}

// date dates the input up to end that has no date yet.
func (a *arrivals) date(end uint64, at time.Duration) {
	switch last := len(a.dates) - 1; {
	case last >= 0 && a.dates[last].end >= end:
	case last >= 0 && at-a.dates[last].at < dateStep:
		a.dates[last].end = end
	default:
		a.dates = append(a.dates, arrival{end, at})
	}
}

// served notes a request that has succeeded. A large reply excuses as much of the
// waits behind it as it may have taken to carry.
func (a *arrivals) served(replySize int, now time.Duration) {
	a.servedAt = now
	for i := len(a.dates) - 1; i >= 0 && a.dates[i].end > a.received; i-- {
		a.dates[i].end = a.received
	}
	if replySize >= largeReply {
		for i := range a.dates {
			a.dates[i].at = min(a.dates[i].at+time.Duration(replySize)*replyByteTime, now)
		}
	}
}

// waited returns how long the current command has been held back.
func (a *arrivals) waited(now time.Duration, native bool) time.Duration {
	for len(a.dates) > 0 && a.dates[0].end < a.received-uint64(a.rest) {
		a.dates = slices.Delete(a.dates, 0, 1)
	}
	switch {
	case len(a.dates) == 0:
		return 0
	case native:
		return now - a.dates[0].at
	default:
		return now - max(a.dates[0].at, a.servedAt)
	}
}

// noteWaiting records what the session holds back when its worker leaves it.
func (s *session) noteWaiting() {
	a, now := &s.arrivals, s.worker.now
	var d demand
	switch {
	case s.waitsForItself():
		a.dates, a.pausedAt = a.dates[:0], 0
	case s.hasCommand():
		a.date(a.received, now)
		d.held = len(s.input) / max(a.size, 1)
		if s.native && !s.reading {
			d.held += s.socket.Unread() / max(a.size, 1)
		}
	case len(a.dates) > 0 && (a.dates[len(a.dates)-1].end <= a.received || s.socket.Unread() == 0):
		a.dates = a.dates[:0]
	}
	switch {
	case s.reading && a.pausedAt != 0:
		// The kernel does not say how long it has held input, so all counts from the start of the pause.
		if a.servedAt < now {
			a.date(a.received+uint64(s.socket.Unread()), max(a.pausedAt, a.servedAt))
		}
		a.pausedAt = 0
	case !s.reading && a.pausedAt == 0 && d.held > 0:
		a.pausedAt = now
	}
	if s.inFlight > 0 {
		d.active = 1
	}
	s.setDemand(d)
}
